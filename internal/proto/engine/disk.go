package engine

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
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
	}
	if unreadable {
		c.trimming.Unreadable(c.now())
		c.trim()
		c.planUpkeep(0) // a neighbour may be able to mend it
	}
}

// noticeReadFault makes a Tick due at once if a read has failed in a call that runs no timers.
func (c *Channel) noticeReadFault() {
	if c.store.ReadFault() != nil && c.disk.told == nil {
		c.node.deadlines.Advance(&c.due, c.now())
	}
}

// ReadFault returns an error while the disk fails reads. Meanwhile an Unknown state, or any other "no", may be wrong.
func (c *Channel) ReadFault() error { return c.store.ReadFault() }
