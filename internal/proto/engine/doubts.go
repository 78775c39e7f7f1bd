package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/fetch"
	"kestrel.example/skein/internal/proto/pace"
)

// A member that trimmed in format 1 cannot tell an old message that it has had from one that was still unsent at the
// upgrade. It asks its neighbours, who can tell by the order of their logs. What none vouches for is reported as a gap.

const (
	// doubtWait is how long a neighbour gets to link, to fetch the bundle too, and to answer.
	doubtWait = 10 * time.Second
	// maxDoubts bounds the bundles that wait for that. Further ones are fetched again.
	maxDoubts = 16
)

// doubt is a bundle that waits for the neighbours' answers.
type doubt struct {
	arrival  fetch.Arrival
	until    mono.Time
	answered []*mesh.Peer
	// settled is true while the bundle is taken in.
	settled bool
}

func (c *Channel) findDoubt(id wire.ID) int {
	return slices.IndexFunc(c.doubted, func(d doubt) bool { return d.arrival.Bundle.ID == id })
}

// putsInDoubt reports whether an arrival has to wait.
func (c *Channel) putsInDoubt(a *fetch.Arrival) bool {
	heads := c.settings.Format1Heads
	if len(heads) == 0 || len(heads) > frame.MaxSummaryHeads || !c.store.Doubts(a.Bundle) {
		return false
	}
	if i := c.findDoubt(a.Bundle.ID); i >= 0 {
		return !c.doubted[i].settled
	}
	if len(c.doubted) == maxDoubts {
		c.planReview()
		return true
	}
	held := *a
	held.Holders = nil
	c.doubted = append(c.doubted, doubt{arrival: held, until: c.now().Add(doubtWait)})
	c.planUpkeep(0)
	return true
}

// reviewDoubts asks the neighbours that have not answered, and takes in the bundles whose wait has ended.
func (c *Channel) reviewDoubts() {
	for i := range c.doubted {
		d := &c.doubted[i]
		silent := slices.DeleteFunc(slices.Clone(c.peers()), func(p *mesh.Peer) bool { return slices.Contains(d.answered, p) })
		switch b := d.arrival.Bundle; {
		case len(c.peers()) == 0:
			d.settled = true
			c.planReview()
		case len(silent) == 0 && !c.unreached() || d.until <= c.now() || !c.store.Doubts(b):
			if d.settled = true; !slices.Contains(c.peers(), d.arrival.From) {
				d.arrival.From = c.peers()[0]
			}
			c.arrived(&d.arrival)
		default:
			for _, p := range silent {
				c.queue.Send(c.now(), p, pace.Terms{Class: pace.Relay, Life: statusEvery}, frame.Doubt{ID: b.ID, Heads: c.settings.Format1Heads}.Append(nil))
			}
			c.planUpkeep(statusEvery)
		}
	}
	c.doubted = slices.DeleteFunc(c.doubted, func(d doubt) bool { return d.settled })
}

// receiveDoubting handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveDoubting(kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	switch kind {
	case frame.KindDoubt:
		if f := frame.ReadDoubt(r); r.Err() == nil {
			c.answerDoubt(from, f)
		}
	case frame.KindVouch:
		f := frame.ReadVouch(r)
		if i := c.findDoubt(f.ID); r.Err() == nil && i >= 0 && !slices.Contains(c.doubted[i].answered, from) {
			d := &c.doubted[i]
			for j, m := range d.arrival.Bundle.Messages {
				if f.Later[j/8]>>(j%8)&1 != 0 {
					c.store.Vouch(m.ID)
				}
			}
			d.answered = append(d.answered, from)
			c.planUpkeep(0)
		}
	default:
		return false
	}
	return true
}

// answerDoubt says nothing while this member may yet get the bundle.
func (c *Channel) answerDoubt(to *mesh.Peer, f frame.Doubt) {
	answer := frame.Vouch{ID: f.ID}
	if _, known := c.store.LoggedAfter(f.ID, nil); !known {
		return
	}
	if b := c.store.Get(f.ID); b != nil {
		for i, m := range b.Messages {
			if after, _ := c.store.LoggedAfter(m.ID, f.Heads); after {
				answer.Later[i/8] |= 1 << (i % 8)
			}
		}
	}
	c.queue.Send(c.now(), to, pace.Terms{Class: pace.Relay, Life: time.Second}, answer.Append(nil))
}
