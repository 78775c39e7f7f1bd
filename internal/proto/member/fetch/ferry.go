package fetch

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A member may be unable to link to the only holder of what it lacks. The members on the way then ferry that bundle, and
// whatever it leads to, without logging any. They have no timers for it: each request that comes is passed on once.

const (
	// maxParcels bounds the bundles that are on their way, or are kept in case an answer is lost.
	maxParcels = 32
	// trailLife is how long a parcel is kept, and the way that it came is remembered.
	trailLife = time.Minute
)

// trail says which neighbour is nearer to the holder of an ID. That one holds its ancestors too.
type trail struct {
	id    wire.ID
	via   *mesh.Peer
	until mono.Time
}

// parcel is a bundle that is fetched for a neighbour.
type parcel struct {
	trail
	asker    *mesh.Peer
	want     frame.Want
	assembly *piece.Assembly
	bundle   *wire.Bundle
}

type ferry struct {
	parcels []*parcel // oldest first
	// trails holds, for each neighbour, the highest ID that was lately fetched for it.
	trails mesh.Table[trail]
}

func (f *ferry) parcelOf(id wire.ID) *parcel {
	if at := slices.IndexFunc(f.parcels, func(p *parcel) bool { return p.id == id }); at >= 0 {
		return f.parcels[at]
	}
	return nil
}

func (f *ferry) forget(gone *mesh.Peer) {
	f.trails.Reset(gone)
	for i, t := range f.trails.Rows() {
		if t.via == gone {
			f.trails.Rows()[i] = trail{}
		}
	}
	f.parcels = slices.DeleteFunc(f.parcels, func(p *parcel) bool { return p.via == gone || p.asker == gone })
}

func (f *ferry) expire(now mono.Time) {
	f.parcels = slices.DeleteFunc(f.parcels, func(p *parcel) bool { return p.until < now })
}

// towards returns the neighbour through which id can be had, or nil.
func (s *Server) towards(now mono.Time, asker *mesh.Peer, id wire.ID) *mesh.Peer {
	if via := s.Towards(now, id); via != nil {
		return via
	}
	if t := s.trails.InSlot(asker.Slot); t != nil && now < t.until && id.Height < t.id.Height {
		return t.via
	}
	return nil
}

// ferries takes a request for what the member does not hold, and reports whether it fetches that for the asker.
func (s *Server) ferries(now mono.Time, from *mesh.Peer, want frame.Want) bool {
	if s.Towards == nil {
		return false
	}
	s.expire(now)
	p := s.parcelOf(want.ID)
	if p != nil && p.bundle != nil {
		s.answer(now, from, want, p.bundle, pace.History)
		return true
	}
	via := s.towards(now, from, want.ID)
	if via == nil || via == from {
		return false
	}
	if p == nil {
		p = &parcel{trail: trail{id: want.ID, until: now.Add(trailLife)}}
		s.parcels = append(slices.Delete(s.parcels, 0, max(0, len(s.parcels)+1-maxParcels)), p)
	} else if p.want.Stamp == want.Stamp { // it has come round in a circle, or by two ways
		return true
	}
	p.via, p.asker, p.want = via, from, want
	s.askOnward(now, p)
	return true
}

// askOnward sends the request twice, since it has to get through on every link of the way.
func (s *Server) askOnward(now mono.Time, p *parcel) {
	want := p.want
	want.Flags, want.Have, want.Spare = frame.WantHistory|frame.WantAlone, piece.Held{}, max(want.Spare, 1)
	if p.assembly != nil {
		want.Have = p.assembly.Have()
	}
	s.scratch = want.Append(s.scratch[:0])
	for i := range 2 {
		s.out.Send(now, p.via, pace.Terms{Class: pace.History, Life: want.Patience + p.via.RTT(), Apart: i > 0, Key: keyOf(frame.KindWant, p.id, i)}, s.scratch)
	}
}

// Answer takes a piece that a neighbour has sent, in case it is of a parcel.
func (s *Server) Answer(now mono.Time, from *mesh.Peer, got frame.Piece) {
	p := s.parcelOf(got.ID)
	if p == nil || p.via != from || p.bundle != nil {
		return
	}
	if p.assembly == nil || p.assembly.Shape() != got.Shape {
		p.assembly = piece.NewAssembly(got.Shape)
	}
	if p.assembly.Add(got.Index, got.Data); p.assembly.Short() > 0 {
		return
	}
	b, err := s.Fetcher.Codec.Parse(s.Fetcher.Channel, p.assembly.Bytes())
	if p.assembly = nil; err != nil || b.ID != p.id || !s.Fetcher.Codec.Verify(b) {
		return
	}
	t := s.trails.At(p.asker)
	if t.until <= now || t.via != from || t.id.Height < b.ID.Height {
		t.id, t.via = b.ID, from
	}
	t.until = now.Add(trailLife)
	p.bundle = b
	s.answer(now, p.asker, p.want, b, pace.History)
}
