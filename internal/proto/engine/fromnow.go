package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/retain"
	"kestrel.example/skein/internal/store"
)

// A member that starts from now adopts one neighbour's cut of what that had when they met. A message's height
// says how far its author had come, not when it was written. So only its author's height in the cut can tell
// history from what is written later by one who is behind.

const (
	// The cut may reach no higher than most of startVoters neighbours say the channel has come, so that one
	// liar cannot hide the future. Fewer do once startPoll has passed.
	startVoters = 3
	startPoll   = 500 * time.Millisecond
)

// Start is where the app's log begins for a member that joined from now.
type Start struct {
	// Height is the least height above the history that it skipped.
	Height uint64 `json:"height"`
	// Index and Hash are the position before the app's first entry. Only a folder of format 1 has entries before it.
	Index uint64 `json:"index"`
	Hash  uint64 `json:"hash"`
}

// choosingStart reports whether the member is to start from now, and does not yet know where that is.
func (c *Channel) choosingStart() bool {
	return c.settings.FromNow && c.settings.Start == nil && c.store.WholeFrom() == 0
}

// chooseStart fetches the cut, from the oldest link first, once the neighbours have said how far they are.
func (c *Channel) chooseStart() {
	if !c.choosingStart() || c.download != nil {
		return
	}
	tops, peers := c.syncer.Tops(), c.peers()
	switch {
	case c.syncer.Synced(): // the neighbours have nothing to skip
		c.start(retain.History{})
	case len(tops) == 0:
	case len(tops) < startVoters && c.now().Sub(c.meetings.At(peers[0]).at) < startPoll:
		c.startAt = c.meetings.At(peers[0]).at.Add(startPoll)
	default:
		// Of two, the higher is believed: the other is more likely a newcomer than this one a liar.
		c.ceiling = min(tops[len(tops)/2], wire.MaxHeight/4)
		c.fetchCut(peers[c.starts%len(peers)], frame.CutAtMeeting)
	}
}

func (c *Channel) start(h retain.History) {
	if !c.choosingStart() {
		return
	}
	recent := slices.DeleteFunc(h.Recent, func(id wire.ID) bool { return id.Height > c.ceiling })
	err := c.store.Adopt(h.Cut.Capped(c.ceiling), recent[max(0, len(recent)-2*recentIDs):])
	if err == nil {
		c.amend(func(s *Settings) { s.Start = &Start{Height: c.store.WholeFrom()} })
	}
	if c.retryLaterIf(err); c.choosingStart() {
		c.startAt = c.now().Add(diskRetry)
		return
	}
	// What neighbours have said so far was not acted on.
	c.syncer.LostTouch(c.now())
	c.historyGivenUp()
}

// First returns the position before the oldest message that the app can read.
func (c *Channel) First() store.Position {
	first := c.store.First()
	if s := c.settings.Start; s != nil && s.Index > first.Index {
		return store.Position{Index: s.Index, Hash: s.Hash}
	}
	return first
}

// End returns the position of the newest message.
func (c *Channel) End() store.Position {
	return c.store.End()
}

// visible returns the position that one from the app stands for.
func (c *Channel) visible(p store.Position) store.Position {
	if s := c.settings.Start; s != nil && p == (store.Position{}) {
		return store.Position{Index: s.Index, Hash: s.Hash}
	}
	return p
}
