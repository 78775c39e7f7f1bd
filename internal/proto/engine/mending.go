package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
)

func (c *Channel) cutDeadline() mono.Time {
	if c.cutPlanned {
		return mono.Never
	}
	return c.mender.CutAt()
}

// planCut has a commit end the log where it is no longer whole.
func (c *Channel) planCut() {
	c.cutPlanned = true
	c.node.commits.Enqueue(c.beginCut)
}

// beginCut closes the store, and returns the task that cuts the log and opens the store again, or nil. Meanwhile
// the channel drops packets, runs no timers and refuses sends.
func (c *Channel) beginCut() *commits.Task {
	c.cutPlanned = false
	c.touch()
	defer c.node.settle()
	if c.left || c.cutDeadline() > c.now() || c.writer.SettingsErr() != nil { // the settings must note the cut
		return nil
	}
	cut := c.store.BeginCutBack(c.mender.Condemned())
	if cut == nil {
		return nil
	}
	c.cutting = true
	c.failSends(diskError(store.ErrDamaged))
	return &commits.Task{Run: cut.Run, Finish: func(err error) {
		c.store.FinishCutBack(cut, err)
		c.finishCut(err)
	}}
}

func (c *Channel) finishCut(err error) {
	c.cutting = false
	c.touch()
	c.graph.Reset()
	c.commitFailed(store.ErrDamaged)
	if err == nil {
		c.trimming = trimming{}
		c.amend(func(s *Settings) { s.Proven = 0 })
		c.outbox.Rewind(c.now())
		c.memberList.SetLeaving(c.now(), c.settings.Departing)
		c.mender.FindOrphans(c.keepOwn)
		c.noteLosses()
		c.mender.TakeRemnants()
		c.planUpkeep(0)
	}
	c.emit(Event{Kind: Readable}) // a reader must learn that its position is stale
	c.emit(Event{Kind: StatusChanged})
}

func (s *services) Need(id wire.ID) { (*Channel)(s).need(id) }

func (s *services) KeepOwn(b *wire.Bundle) { (*Channel)(s).keepOwn(b) }

func (s *services) IsFormerHead(id wire.ID) bool { return s.recovery.IsFormerHead(id) }

func (s *services) Mended() {
	s.upkeep.recheck = true
	s.Readable()
}
