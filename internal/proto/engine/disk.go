package engine

import (
	"cmp"
	"fmt"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/commits"
	"kestrel.example/skein/internal/store"
)

// probeEvery is how often a disk that has failed is tried again.
const probeEvery = time.Second

// diskWatch is what a channel has noticed of its store's troubles.
type diskWatch struct {
	// told is the fault that the app has been told of, or nil.
	told    error
	retryAt mono.Time
	// unread is why a backup cannot read the settings or the neighbours, or nil.
	unread error
}

// DiskStatus is the part of a channel's status that its store gives.
type DiskStatus struct {
	// DiskError is why the channel cannot use its disk, until it can again.
	DiskError error
	// DiskBytes is about how much its history, outbox and keys take.
	DiskBytes int64
	// Shelved counts the files that could not be opened when the channel was joined again. They stay in its
	// folder, as NAME.aside, and what they hold is not sent or read.
	Shelved int
	// Recovering says what the member has lost, while it refuses new messages for that reason.
	Recovering string
}

// diskFault returns the first error of the disk's present trouble, or nil if there is none.
func (c *Channel) diskFault() error {
	if fault := cmp.Or(c.store.Fault(), c.writer.SettingsErr(), c.owned.Fault(), c.node.commits.Hung(), c.disk.unread, c.node.folder.Unread()); fault != nil {
		return cmp.Or(c.disk.told, fault)
	}
	return nil
}

// diskTrouble is diskFault for the status, which also shows a sector that is still bad.
func (c *Channel) diskTrouble() error { return cmp.Or(c.diskFault(), c.store.SectorFault()) }

func (c *Channel) diskDeadline() mono.Time {
	switch faulty := c.diskFault() != nil; {
	case faulty != (c.disk.told != nil):
		return c.now()
	case faulty:
		return c.disk.retryAt
	}
	return min(c.writer.PutOffUntil(c.now(), len(c.confirming)), max(c.disk.retryAt, c.cutDeadline()))
}

// tickDisk tells the app when the disk fails or works again, and tries what may cure the store.
func (c *Channel) tickDisk() {
	if c.diskDeadline() > c.now() {
		return
	}
	if c.disk.retryAt <= c.now() {
		c.disk.retryAt = c.now().Add(probeEvery)
		c.writer.RetrySettings()
		c.probe()
		if c.disk.unread != nil {
			c.disk.unread = folder.NewCopy(c.node.config.FS).AddChannel(c.id, nil)
		}
		c.node.folder.Probe(c.now())
		if c.cutDeadline() <= c.now() {
			c.planCut()
		}
	}
	if fault := c.diskFault(); (fault != nil) != (c.disk.told != nil) {
		c.disk.told = fault
		c.emit(Event{Kind: DiskChanged, Err: fault})
		c.emit(Event{Kind: StatusChanged})
	}
}

// probe tries the disk. Once it can be read again, all that a failed lookup may have held up is looked at anew.
func (c *Channel) probe() {
	unreadable := c.store.ReadFault() != nil
	if c.store.Probe(); unreadable && c.store.ReadFault() == nil {
		c.planRecheck()
		c.settled()
		c.emit(Event{Kind: Readable})
	} else if unreadable {
		c.planUpkeep(0) // a neighbour may be able to mend it
	}
}

// noticeReadFault makes a Tick due at once if a read has failed in a call that runs no timers.
func (c *Channel) noticeReadFault() {
	if c.store.ReadFault() != nil && c.disk.told == nil {
		c.node.deadlines.Advance(&c.due, c.now())
	}
}

// unknownAnswer returns the error for an answer to a message that was not found, which a failing disk or a
// closed store does not prove absent.
func (c *Channel) unknownAnswer(id wire.ID) error {
	if c.cutting {
		return c.checkLosses()
	}
	if fault := c.store.ReadFault(); fault != nil {
		c.noticeReadFault()
		return fmt.Errorf("%w: cannot look up %v: %w", ErrBusy, id, fault)
	}
	return fmt.Errorf("%w: %v", ErrUnknownAnswer, id)
}

// ReadFault returns an error while the disk fails reads. Meanwhile an Unknown state, or any other "no", may be wrong.
func (c *Channel) ReadFault() error { return c.store.ReadFault() }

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
		c.roll.SetLeaving(c.now(), c.settings.Departing)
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
