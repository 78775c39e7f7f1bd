package engine

import (
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/retain"
	"kestrel.example/skein/internal/store"
)

const (
	// recentIDs is how many of the last IDs travel with a cut: about two seconds of the busiest channel.
	recentIDs = 512
	// busyMeeting is how long a member that is itself behind leaves a newcomer to find a better source.
	busyMeeting = 6 * time.Second
)

// meeting is when a link came up, and where the log ended then.
type meeting struct {
	at  mono.Time
	end store.Position
}

// cuts is the state of the cuts that a member serves, and of the one that it fetches.
type cuts struct {
	shelf    retain.Shelf
	meetings mesh.Table[meeting]
	download *retain.Download
	// startAt is when a member that joins from now next looks for its start, and starts counts its tries.
	startAt mono.Time
	starts  int
	// ceiling is the greatest height that its start may cover.
	ceiling uint64
}

func (s *cuts) cutsDeadline() mono.Time {
	due := min(s.shelf.Deadline(), s.startAt)
	if s.download != nil {
		due = min(due, s.download.Deadline())
	}
	return due
}

func (c *Channel) meet(p *mesh.Peer) { *c.meetings.At(p) = meeting{c.now(), c.store.End()} }

func (c *Channel) tickCuts() {
	now := c.now()
	c.shelf.Tick(now)
	if c.download != nil && c.download.Stalled(now) {
		c.downloadFailed()
	}
	if c.startAt <= now {
		c.startAt = mono.Never
		c.chooseStart()
	}
	if c.download != nil {
		c.download.Tick(now)
	}
}

// serveCut answers a request for a page. A newcomer is owed all that came after it linked, so its cut ends there.
func (c *Channel) serveCut(to *mesh.Peer, ask frame.AskCut) {
	now, met, upTo := c.now(), *c.meetings.At(to), c.store.First().Index+c.store.Skipped()
	if ask.Kind == frame.CutAtMeeting {
		if upTo = met.end.Index; (c.catchingUp() || c.choosingStart() && len(c.peers()) > 1) && now.Sub(met.at) < busyMeeting {
			return
		}
	}
	if c.shelf.Lacks(now, ask, upTo) {
		h, err := retain.History{Cut: c.store.Forgotten()}, error(nil)
		if ask.Kind == frame.CutAtMeeting {
			h.Cut, h.Recent, err = c.store.Present(met.end, recentIDs)
		}
		if err != nil {
			return // the asker turns to another neighbour
		}
		c.shelf.Stock(now, ask.Kind, upTo, h)
	}
	c.shelf.Serve(now, c.out(), to, ask, upTo)
}

// fetchCut starts a download, unless one is running.
func (c *Channel) fetchCut(from *mesh.Peer, kind frame.CutKind) {
	if c.download == nil {
		c.download = retain.NewDownload(c.now(), c.out(), from, kind)
	}
}

func (c *Channel) takeCutPage(from *mesh.Peer, page frame.CutPage) {
	if c.download == nil {
		return
	}
	h, done := c.download.Page(c.now(), from, page)
	if !done {
		return
	}
	if c.download = nil; page.Kind == frame.CutAtMeeting {
		c.start(h)
	} else {
		c.cutFetched(from, &h.Cut)
	}
}

func (c *Channel) downloadFailed() {
	from := c.download.From()
	if c.download = nil; c.choosingStart() {
		c.starts++
		c.startAt = c.now()
	} else {
		c.cutFetched(from, nil)
	}
}
