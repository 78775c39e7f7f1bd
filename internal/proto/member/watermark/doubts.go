package watermark

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/store"
)

// A member that trimmed in format 1 cannot tell an old message that it has had from one that was still unsent at the
// upgrade. It asks its neighbours, who can tell by the order of their logs. What none vouches for is reported as a gap.

const (
	// doubtWait is how long a neighbour gets to link, to fetch the bundle too, and to answer. It is asked every askEvery.
	doubtWait, askEvery = 10 * time.Second, 250 * time.Millisecond
	// maxDoubts bounds the bundles that wait for that. Further ones are fetched again.
	maxDoubts = 16
)

// Doubter is what Doubts needs of its channel.
type Doubter interface {
	Peers() []*mesh.Peer
	// Unreached reports whether a known member is not linked.
	Unreached() bool
	// ReviewIn has Review called within that time, and ReviewGaps has bundles that were dropped fetched again.
	ReviewIn(time.Duration)
	ReviewGaps()
	// Arrived takes a bundle whose wait has ended, as if it had just come.
	Arrived(*fetch.Arrival)
}

// Doubts holds the bundles that wait for the neighbours' answers, and answers their questions in turn.
type Doubts struct {
	out      pace.Sender
	member   Doubter
	store    *store.Store
	settings *folder.Settings
	waiting  []doubt
}

type doubt struct {
	arrival  fetch.Arrival
	until    mono.Time
	answered []*mesh.Peer
	// settled is true while the bundle is taken in.
	settled bool
}

// NewDoubts returns those of a member that has none yet.
func NewDoubts(out pace.Sender, member Doubter, s *store.Store, settings *folder.Settings) *Doubts {
	return &Doubts{out: out, member: member, store: s, settings: settings}
}

func (all *Doubts) find(id wire.ID) int {
	return slices.IndexFunc(all.waiting, func(d doubt) bool { return d.arrival.Bundle.ID == id })
}

// Holds reports whether an arrival has to wait.
func (all *Doubts) Holds(now mono.Time, a *fetch.Arrival) bool {
	heads := all.settings.Format1Heads
	if len(heads) == 0 || len(heads) > frame.MaxSummaryHeads || !all.store.Doubts(a.Bundle) {
		return false
	}
	if i := all.find(a.Bundle.ID); i >= 0 {
		return !all.waiting[i].settled
	}
	if len(all.waiting) == maxDoubts {
		all.member.ReviewGaps()
		return true
	}
	held := *a
	held.Holders = nil
	all.waiting = append(all.waiting, doubt{arrival: held, until: now.Add(doubtWait)})
	all.member.ReviewIn(0)
	return true
}

// Review asks the neighbours that have not answered, and takes in the bundles whose wait has ended.
func (all *Doubts) Review(now mono.Time) {
	for i := range all.waiting {
		d := &all.waiting[i]
		silent := slices.DeleteFunc(slices.Clone(all.member.Peers()), func(p *mesh.Peer) bool { return slices.Contains(d.answered, p) })
		switch b := d.arrival.Bundle; {
		case len(all.member.Peers()) == 0:
			d.settled = true
			all.member.ReviewGaps()
		case len(silent) == 0 && !all.member.Unreached() || d.until <= now || !all.store.Doubts(b):
			if d.settled = true; !slices.Contains(all.member.Peers(), d.arrival.From) {
				d.arrival.From = all.member.Peers()[0]
			}
			all.member.Arrived(&d.arrival)
		default:
			for _, p := range silent {
				all.out.Send(now, p, pace.Terms{Class: pace.Relay, Life: askEvery}, frame.Doubt{ID: b.ID, Heads: all.settings.Format1Heads}.Append(nil))
			}
			all.member.ReviewIn(askEvery)
		}
	}
	all.waiting = slices.DeleteFunc(all.waiting, func(d doubt) bool { return d.settled })
}

// Receive handles a frame, and reports whether its kind is one of these.
func (all *Doubts) Receive(now mono.Time, kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	switch kind {
	case frame.KindDoubt:
		if f := frame.ReadDoubt(r); r.Err() == nil {
			all.answer(now, from, f)
		}
	case frame.KindVouch:
		f := frame.ReadVouch(r)
		if i := all.find(f.ID); r.Err() == nil && i >= 0 && !slices.Contains(all.waiting[i].answered, from) {
			d := &all.waiting[i]
			for j, m := range d.arrival.Bundle.Messages {
				if f.Later[j/8]>>(j%8)&1 != 0 {
					all.store.Vouch(m.ID)
				}
			}
			d.answered = append(d.answered, from)
			all.member.ReviewIn(0)
		}
	default:
		return false
	}
	return true
}

// answer says nothing while this member may yet get the bundle.
func (all *Doubts) answer(now mono.Time, to *mesh.Peer, f frame.Doubt) {
	answer := frame.Vouch{ID: f.ID}
	if _, known := all.store.LoggedAfter(f.ID, nil); !known {
		return
	}
	if b := all.store.Get(f.ID); b != nil {
		for i, m := range b.Messages {
			if after, _ := all.store.LoggedAfter(m.ID, f.Heads); after {
				answer.Later[i/8] |= 1 << (i % 8)
			}
		}
	}
	all.out.Send(now, to, pace.Terms{Class: pace.Relay, Life: time.Second}, answer.Append(nil))
}
