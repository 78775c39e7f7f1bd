package store

import (
	"errors"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
)

// A commit that only appends can leave its syncs to the node's journal. Any other syncs the store's files.

// Batch returns what a journal must make durable to stand in for Run, or nil if it cannot. RunChores and
// Journaled do the rest.
func (c *Commit) Batch() *disk.Batch {
	if !c.onlyAppends {
		return nil
	}
	return &c.batch
}

// planBatch works out whether a journal can stand in.
func (s *Store) planBatch(c *Commit) {
	jobs := len(c.mend.files)+len(c.renew.files)+len(c.stubs.files) > 0 || c.keys != nil || c.trim != nil || c.skip != nil ||
		c.overtakers != nil || c.rewrite != nil || c.erase != nil || c.redact != nil || c.seal != nil && !c.seal.step
	troubled := c.err != nil || s.fault != nil || c.probeName != "" || s.outbox.Stale
	if c.onlyAppends = c.onlyAppends && !jobs && !troubled && !c.scrubs && len(c.batch.Appends) > 0; !c.onlyAppends {
		return
	}
	if o := &s.outbox; c.outbox.Serial != o.Durable.Serial { // past its mark, damage to the log could make a message pass for torn
		mark := framed.EncodeHeader(nil, []uint64{o.MarkValue(c.outbox.Serial)})
		c.batch.Appends = append(c.batch.Appends, disk.Append{Name: s.outboxPath(), Parts: [][]byte{mark}})
	}
}

// Present fails if a file of the batch was deleted or moved, since no replay would find it.
func (c *Commit) Present() (err error) {
	for _, file := range c.files {
		err = errors.Join(err, file.Present())
	}
	return err
}

// RunChores does the part of Run that may go on beside the journal's sync.
func (c *Commit) RunChores() error {
	c.deleteObsolete()
	return c.fs.SyncAll(c.syncs[len(c.files):])
}

// HasChores reports whether there is any such part.
func (c *Commit) HasChores() bool { return len(c.obsolete) > 0 || len(c.syncs) > len(c.files) }

// Journaled follows the journal's sync. A mark that cannot be written loses nothing, since a replay writes those records again.
func (c *Commit) Journaled() { c.sideErr = errors.Join(c.sideErr, c.writeMarks()) }

// Synced returns the names of the files that Run syncs, and that a journal may still have.
func (c *Commit) Synced() (names []string) {
	for _, a := range c.batch.Appends {
		names = append(names, a.Name)
	}
	return names
}
