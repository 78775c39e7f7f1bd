package history

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A cut moves between members as numbered pages of one edition, a window at a time. The edition is a checksum of the whole.

const (
	// maxEditions is how many cuts a member keeps ready to serve, and editionLife for how long after the last request.
	maxEditions = 3
	editionLife = 30 * time.Second
	// buildEvery is the least time between building two cuts of one kind, each of which reads a segment of the log.
	buildEvery = 500 * time.Millisecond
	// window is how many pages are asked for at once: about 2.5 Mbit/s at a phone's round trip.
	window = 32
	// patience is how long a source may send nothing before another is tried.
	patience = 4 * time.Second
)

// Past sums up a stretch of a member's history.
//
//	cut | late under | count, recent IDs | count, heads
type Past struct {
	Cut cut.Cut
	// LateUnder is the height under which the stretch may have messages that the cut does not cover.
	LateUnder uint64
	// Recent holds its last IDs. Those are cited for a while yet, and need not be fetched to be recognised.
	Recent []wire.ID
	// Heads holds up to MaxSideHeads of its IDs that nothing later is known to cite, ascending.
	Heads []wire.ID
}

func (p Past) encode() []byte {
	recent := slices.Clone(p.Recent)
	slices.SortFunc(recent, wire.ID.Compare)
	return wire.AppendIDs(wire.AppendIDs(binary.AppendUvarint(p.Cut.Append(nil), p.LateUnder), slices.Compact(recent)), p.Heads)
}

func parsePast(data []byte) (Past, error) {
	r := wire.NewReader(data)
	p := Past{Cut: cut.Read(&r), LateUnder: r.Height()}
	p.Recent = r.IDs(nil, r.Len())
	p.Heads = r.IDs(nil, MaxSideHeads)
	if r.Len() > 0 {
		r.Fail()
	}
	return p, r.Err()
}

func editionOf(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

type edition struct {
	kind            frame.CutKind
	name            uint64
	upTo            uint64
	data            []byte
	builtAt, usedAt mono.Time
}

// CutCache holds the cuts that a member is serving in one channel. The zero value is ready.
//
// Its methods take upTo, which says how far the cut that an asker is due would reach, on any scale that
// only grows. An edition that reaches further would skip what the asker is owed. One that reaches a little
// less far only costs a newcomer some history, so those that arrive together share one.
type CutCache struct{ editions []edition }

func (s *CutCache) find(now mono.Time, ask frame.AskCut, upTo uint64) *edition {
	for i := range slices.Backward(s.editions) {
		e := &s.editions[i]
		fits := e.upTo == upTo || e.kind == frame.CutAtMeeting && 0 < e.upTo && e.upTo < upTo && now.Sub(e.builtAt) < patience/2
		if e.kind == ask.Kind && (e.name == ask.Edition || ask.Edition == 0 && fits) {
			return e
		}
	}
	return nil
}

// Lacks reports whether the member should build a cut for a request, and Stock it.
func (s *CutCache) Lacks(now mono.Time, ask frame.AskCut, upTo uint64) bool {
	return ask.Edition == 0 && s.find(now, ask, upTo) == nil &&
		!slices.ContainsFunc(s.editions, func(e edition) bool { return e.kind == ask.Kind && now.Sub(e.builtAt) < buildEvery })
}

// Stock adds an edition, in place of the one that has gone unused for longest if there is no room.
func (s *CutCache) Stock(now mono.Time, kind frame.CutKind, upTo uint64, past Past) {
	slices.SortStableFunc(s.editions, func(a, b edition) int { return cmp.Compare(a.usedAt, b.usedAt) })
	data := past.encode()
	s.editions = append(s.editions[max(0, len(s.editions)+1-maxEditions):], edition{kind, editionOf(data), upTo, data, now, now})
}

// Serve answers a request, if the cut cache can.
func (s *CutCache) Serve(now mono.Time, out pace.Sender, to *mesh.Peer, ask frame.AskCut, upTo uint64) {
	e, from := s.find(now, ask, upTo), ask.Page*frame.CutPageLen
	if e == nil || from >= len(e.data) {
		return
	}
	e.usedAt = now
	page := frame.CutPage{
		Kind: e.kind, Edition: e.name, Pages: (len(e.data) + frame.CutPageLen - 1) / frame.CutPageLen, Page: ask.Page,
		Data: e.data[from:min(len(e.data), from+frame.CutPageLen)],
	}
	out.Send(now, to, terms(frame.KindCutPage, pace.History, ask.Page), page.Append(nil))
}

// Whole returns all the pages of the edition that fits a request, or nil.
func (s *CutCache) Whole(now mono.Time, ask frame.AskCut, upTo uint64) []byte {
	e := s.find(now, ask, upTo)
	if e == nil {
		return nil
	}
	e.usedAt = now
	return e.data
}

func terms(kind frame.Kind, class pace.Class, page int) pace.Terms {
	return pace.Terms{Class: class, Life: patience, Key: pace.Key(kind, uint64(page))}
}

// Deadline returns when Tick is next due.
func (s *CutCache) Deadline() mono.Time {
	due := mono.Never
	for _, e := range s.editions {
		due = min(due, e.usedAt.Add(editionLife))
	}
	return due
}

// Tick frees the editions that nobody asks for any more.
func (s *CutCache) Tick(now mono.Time) {
	s.editions = slices.DeleteFunc(s.editions, func(e edition) bool { return now.Sub(e.usedAt) >= editionLife })
}
