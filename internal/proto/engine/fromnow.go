package engine

import (
	"time"

	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/store"
)

// A member that starts from now cannot simply put its floor at the channel's top. A message's height
// says how far its author had come, not when it was written, so all that is written later by authors who
// are behind would fall under the floor. It fetches the last startMargin heights like any other member,
// and its app's log begins at a stored position after them.

const (
	// startMargin is over a minute and a few MB of the busiest channel, and 4,096 messages of a quiet one.
	startMargin = 4096
	// The top is taken from startVoters neighbours, so that one liar cannot set it, or from those that
	// have spoken within startPoll of the first.
	startVoters = 3
	startPoll   = 500 * time.Millisecond
)

// Start is where the app's log begins for a member that joined from now.
type Start struct {
	// Height was the channel's top, and Index and Hash are the position before the first entry that high.
	Height uint64 `json:"height"`
	Index  uint64 `json:"index"`
	Hash   uint64 `json:"hash"`
}

// starting is the state of a member that is to start from now, until it has.
type starting struct {
	firstSummary mono.Time
	polled       bool
	top          uint64
}

// hidesLog reports whether the app's log has yet to begin.
func (c *Channel) hidesLog() bool { return c.settings.FromNow && c.settings.Start == nil }

// choosingStart reports whether the member is to start from now, and does not yet know where that is.
func (c *Channel) choosingStart() bool { return c.hidesLog() && !c.starting.polled }

// chooseStart takes the steps towards a start from now that are due.
func (c *Channel) chooseStart() {
	if c.choosingStart() {
		c.pollTop()
	}
	if !c.hidesLog() || !c.starting.polled {
		return
	}
	var top uint64
	if heads := c.store.DurableHeads(); len(heads) > 0 {
		top = heads[len(heads)-1].Height
	}
	// The neighbours that were polled may have gone, with what only they had.
	if top >= c.starting.top || c.informed() && top > 0 && top >= c.links.UsualTop() && !c.catchingUp() {
		c.retryLaterIf(c.beginLog(min(top, c.starting.top)))
	}
}

func (c *Channel) pollTop() {
	tops := c.links.Tops(nil)
	if len(tops) == 0 {
		return
	}
	s := &c.starting
	s.firstSummary = min(s.firstSummary, c.links.Now)
	if wait := s.firstSummary.Add(startPoll).Sub(c.links.Now); wait > 0 && len(tops) < startVoters {
		c.planUpkeep(wait)
		return
	}
	s.top = tops[(len(tops)-1)/2]
	if s.polled = s.top <= startMargin || c.raiseFloor(s.top-startMargin); !s.polled {
		c.planUpkeep(diskRetry)
	}
}

// beginLog stores the position before the first entry of at least that height.
func (c *Channel) beginLog(height uint64) error {
	before, page := c.store.First(), make([]store.Entry, 0, 256)
	for found := false; !found && before != c.store.End(); {
		entries, err := c.store.Read(before, page)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if found = e.Message.ID.Height >= height; found {
				break
			}
			before = e.Position
		}
	}
	settings := c.settings
	settings.Start = &Start{height, before.Index, before.Hash}
	if err := saveSettings(c.node.config.FS, settings); err != nil {
		return err
	}
	c.settings = settings
	c.emit(Event{Kind: Readable})
	c.emit(Event{Kind: StatusChanged})
	return nil
}

// First returns the position before the oldest message that the app can read.
func (c *Channel) First() store.Position {
	if c.hidesLog() {
		return store.Position{}
	}
	first := c.store.First()
	if s := c.settings.Start; s != nil && s.Index > first.Index {
		return store.Position{Index: s.Index, Hash: s.Hash}
	}
	return first
}

// End returns the position of the newest message.
func (c *Channel) End() store.Position {
	if c.hidesLog() {
		return store.Position{}
	}
	return c.store.End()
}

// visible returns the position that one from the app stands for, and false if nothing follows it yet.
func (c *Channel) visible(p store.Position) (store.Position, bool) {
	if s := c.settings.Start; s != nil && p == (store.Position{}) {
		return store.Position{Index: s.Index, Hash: s.Hash}, true
	}
	return p, !c.hidesLog() || p != store.Position{}
}
