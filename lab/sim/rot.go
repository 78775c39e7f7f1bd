package sim

import (
	"bytes"
	"math"
	"path"
	"slices"
	"strings"

	"kestrel.example/skein/internal/disk/memdisk"
	"kestrel.example/skein/internal/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/wire"
	"kestrel.example/skein/lab/scenario"
)

const (
	// rottingPhone is the only one whose disk rots, so that others keep sound copies.
	rottingPhone = 0
	// logHeaderBytes covers a log's header, which holds the mark of how far it is synced.
	logHeaderBytes = 64
	// maxRecords is more bundles than a log of a drawn run has.
	maxRecords = 1 << 17
)

// rotting is the damage done to a disk. It tells whether that is of the few kinds which may cut a log
// short, and so rightly make the app's position stale.
type rotting struct {
	rotten []rottenByte
	// syncedAt holds each log's size at its last three syncs. Its durable mark is at least the oldest.
	syncedAt map[string][3]int64
	mayBeCut bool
}

type rottenByte struct {
	file   string
	offset int64
	record int
}

// rot damages a byte of the phone's disk, if other members hold all that is in the channel's log.
func (c *chaos) rot() error {
	m := c.m
	if len(m.seats) == 0 {
		return nil
	}
	room := m.seats[c.rng.IntN(len(m.seats))].room
	log, err := engine.OnDisk(m.disk.Clone(), m.world.codec, room.id)
	if err != nil {
		return err
	}
	onlyHere := func(id wire.ID) bool { return !m.run.heldByAnother(room, id, m.index, (*member).holds) }
	if slices.ContainsFunc(log.Heads(), onlyHere) {
		return nil
	}
	files := logFiles(m.disk, room.id)
	if len(c.rotten) == 0 && c.rng.IntN(2) == 0 {
		files = m.disk.Files() // what no peer can give back is kept twice, so it may be hit only once
	}
	if len(files) == 0 {
		return nil
	}
	name := files[c.rng.IntN(len(files))]
	content := fileContent(m.disk, name)
	if len(content) == 0 {
		return nil
	}
	b := rottenByte{file: name, offset: c.rng.Int64N(int64(len(content)))}
	b.record = bundlesIn(log, content[:b.offset])
	c.mayBeCut = c.mayBeCut || slices.ContainsFunc(c.rotten, b.cutsWith)
	c.rotten = append(c.rotten, b)
	return m.disk.Corrupt(name, b.offset)
}

// cutsWith reports whether two bytes lie in the same or adjacent records, or one of them in the mark.
// A record that is already damaged is not counted, so the numbers of adjacent ones may differ by two.
func (b rottenByte) cutsWith(other rottenByte) bool {
	return b.file == other.file && (min(b.offset, other.offset) < logHeaderBytes || max(b.record-other.record, other.record-b.record) <= 2)
}

// watch follows the syncs of logs. A byte past the durable mark looks like a torn write when the log is
// opened after a power loss.
func (c *chaos) watch(op memdisk.Op, name string) {
	if path.Ext(name) != logExt {
		return
	}
	sizes := c.syncedAt[name]
	switch {
	case op == memdisk.OpSync:
		if c.syncedAt == nil {
			c.syncedAt = map[string][3]int64{}
		}
		c.syncedAt[name] = [3]int64{sizes[1], sizes[2], fileSize(c.m.disk, name)}
	case op == memdisk.OpOpen && c.m.node == nil && hasFault(c.m.run.scenario, scenario.PowerLoss):
		c.mayBeCut = c.mayBeCut || slices.ContainsFunc(c.rotten, func(b rottenByte) bool { return b.file == name && b.offset >= sizes[0] })
	}
}

// bundlesIn counts the sound bundles of a log that lie wholly within some of its bytes.
func bundlesIn(log *store.Store, content []byte) (count int) {
	for _, ref := range log.List(wire.Ref{}, math.MaxUint64, make([]wire.Ref, 0, maxRecords)) {
		if b := log.Get(ref); b != nil && bytes.Contains(content, b.Raw) {
			count++
		}
	}
	return count
}

const logExt = ".log"

// logFiles returns the names of the segments of a channel's log, oldest first.
func logFiles(d *memdisk.Disk, channel wire.ChannelID) []string {
	return slices.DeleteFunc(d.Files(), func(name string) bool {
		return path.Ext(name) != logExt || !strings.Contains(name, channel.String())
	})
}

// fileContent returns nil for a file that cannot be read. It does not wake the disk's hook.
func fileContent(d *memdisk.Disk, name string) []byte {
	file, err := d.Clone().Open(name)
	if err != nil {
		return nil
	}
	content := make([]byte, file.Size())
	n, _ := file.ReadAt(content, 0)
	return content[:n]
}

func fileSize(d *memdisk.Disk, name string) int64 { return int64(len(fileContent(d, name))) }
