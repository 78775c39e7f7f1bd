package outfile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
)

// Host is what an outbox needs of its store to read its files.
type Host struct {
	Dir     framed.Dir
	Channel wire.ChannelID
	Codec   wire.Codec
	// FellShort reports whether the log certainly ends before a position.
	FellShort func(logfile.Position) (bool, error)
	// Lacks reports whether the log lacks an ID, or ifUnsure where damage hides that.
	Lacks func(id wire.ID, ifUnsure bool) (bool, error)
	// Expect takes the list of the key tables that should exist.
	Expect func(wire.Reader)
}

// Scanner replays one of the outbox's files.
type Scanner struct {
	*framed.Window
	host   Host
	outbox *Outbox
	// Exists is true if there is a file, and marked if that has a header. synced is the serial number in it.
	Exists, marked bool
	Synced         uint64
	// SyncedSize is where the last frame under the mark ends.
	SyncedSize int64
	// seen counts the good copies of the last entry, and wanted how many the file should have.
	seen, wanted int
	// NeedsRewrite is true if an entry past the mark has lost a copy, since no commit has then put it in the spare for certain.
	// It is also true if part of such an entry does not count.
	NeedsRewrite bool
	// Known holds the messages that the file accounts for, in the outbox or confirmed.
	Known map[wire.ID]bool
	// erased gives the heights of the entries of that kind, by their serial numbers.
	erased map[uint64]uint64
	// lastGap is the last synced entry that is missing, or 0.
	lastGap uint64
	// Added is true if the outbox has more than the file does.
	Added bool
}

// whole reports whether the file has all that it ever had synced.
func (c *Scanner) whole() bool { return c.marked && c.lastGap == 0 }

// Scan fills o from a file, which it leaves open as o.log unless it is too short for a header.
func (o *Outbox) Scan(host Host, name string) (*Scanner, error) {
	d := host.Dir
	scan := &Scanner{host: host, outbox: o, Known: map[wire.ID]bool{}, erased: map[uint64]uint64{}, seen: framed.Copies, wanted: framed.Copies}
	if name == SpareName {
		scan.wanted = 1
	}
	file, err := d.FS.Open(d.Join(name))
	if errors.Is(err, fs.ErrNotExist) {
		return scan, nil
	} else if err != nil {
		return nil, err
	}
	o.Log.File, scan.Window, scan.Exists = file, framed.NewWindow(file), true
	mark := [MarkValues]uint64{math.MaxUint64}
	if err := scan.Header(d.Join(name), mark[:]); err != nil {
		return nil, err
	}
	if scan.marked = mark[0] != math.MaxUint64; scan.marked {
		o.confirmedThrough, scan.Synced = mark[0]>>serialBits, mark[0]&(1<<serialBits-1)
	}
	if o.Log.Size = scan.run(); scan.Err != nil {
		return nil, scan.Err
	}
	if n := len(o.Bundles); n > 0 && !host.Codec.Verify(o.Bundles[n-1]) {
		return nil, fmt.Errorf("%s: %w", d.Join(name), framed.ErrForeign)
	}
	for len(o.Notes) > 0 && o.Notes[0].Serial <= o.confirmedThrough {
		o.Cancel(0, KindConfirmed)
		o.Stale = true
	}
	scan.endEntry()
	o.Stale = o.Stale || scan.seen < scan.wanted
	if scan.skipTo(scan.Synced); o.Log.Size > file.Size() {
		o.Log.Close()
	}
	return scan, nil
}

// run returns the end of the last frame that counts.
func (c *Scanner) run() (size int64) {
	size = framed.HeaderSize(MarkValues)
	for from := size; ; {
		f, offset := c.Next(from, c.Size)
		if offset == c.Size {
			return size
		}
		from = min(f.Body.End(), c.Size)
		h, ok := ParseEntryHead(f.Meta)
		body, intact := c.Body(f.Body)
		if !ok || !intact {
			continue
		}
		if !c.replay(h, body) {
			return size
		}
		c.outbox.Stale = c.outbox.Stale || offset != size
		if size = from; c.outbox.Serial <= c.Synced {
			c.SyncedSize = size
		}
	}
}

// replay applies a frame. It returns false for an unsynced entry that follows something lost, which ends the file.
// In a file that has lost its header, any entry may have been synced.
func (c *Scanner) replay(h EntryHead, body []byte) bool {
	o := c.outbox
	switch {
	case h.Kind == KindConfirmed || h.Kind == KindDiscarded:
		c.cancel(h.Serial, h.Kind)
		return true
	case h.Kind == KindThrough:
		o.Through, _ = binary.Uvarint(body)
		return true
	case h.Kind == kindWrapper:
		if b, err := c.host.parse(body); err == nil {
			o.Wrappers.Add(b)
		}
		return true
	case h.Serial <= o.Serial:
		c.seen++
		return true
	case c.marked && h.Serial > o.Serial+1 && h.Serial > c.Synced+1:
		return false
	}
	c.endEntry()
	c.skipTo(h.Serial - 1)
	switch h.Kind {
	case kindKeys:
		o.ReplayKeys(body)
	case KindKeyRows:
		o.ReplayKeyRows(body)
	case kindOldStrays:
		o.ReplayKeyRows(body)
		o.Strays |= RowsByNonce
	case KindStrays:
		c.replayStrays(h, body)
		o.Strays |= RowsByTag
	case kindErased:
		c.replayErased(h.Serial, body)
	case kindSince:
		r := wire.NewReader(body)
		o.Since, o.Through, o.Strays = r.Uvarint(), r.Uvarint(), strayRows(r.Byte())
		if c.wanted == framed.Copies { // the spare may be older
			c.host.Expect(r)
		}
	default:
		if !c.save(h, body) {
			return false
		}
	}
	o.Serial, c.seen = h.Serial, 1
	return true
}

// replayStrays leaves out the rows past the mark whose messages the log lacks. A retry would be told that those are saved.
func (c *Scanner) replayStrays(h EntryHead, body []byte) {
	for row := range slices.Chunk(body, keyring.RowSize) {
		if len(row) < keyring.RowSize {
			return
		}
		if _, u := keyring.ParseRow(row); h.Serial > c.Synced && c.lacks(u.ID, false) {
			c.NeedsRewrite = true
		} else {
			c.outbox.ReplayKeyRows(row)
		}
	}
}

// endEntry follows the last copy of an entry.
func (c *Scanner) endEntry() {
	c.NeedsRewrite = c.NeedsRewrite || c.seen < c.wanted && c.outbox.Serial > c.Synced
}

// skipTo counts the entries through serial that were synced and are not there.
func (c *Scanner) skipTo(serial uint64) {
	if o := c.outbox; serial > o.Serial {
		o.Lost, o.Serial, o.Stale = o.Lost+int(serial-o.Serial), serial, true
		c.lastGap = serial
	}
}

func (c *Scanner) cancel(serial uint64, kind byte) {
	o := c.outbox
	if i, found := slices.BinarySearchFunc(o.Notes, serial, func(n Note, serial uint64) int { return cmp.Compare(n.Serial, serial) }); found {
		o.Cancel(i, kind)
		return
	}
	if height, erased := c.erased[serial]; erased {
		o.dropWrappers(height)
	} else if serial <= c.Synced {
		c.skipTo(serial)
		o.Lost = max(o.Lost-1, 0) // it was confirmed, so it is not lost
	}
}

func (c *Scanner) save(h EntryHead, body []byte) bool {
	b, err := c.host.parse(body)
	if err != nil {
		c.skipTo(h.Serial)
		return true
	}
	if c.torn(h, b) {
		return false
	}
	c.outbox.Add(b, Note{h.Serial, h.Key})
	c.Known[b.ID] = true
	return true
}

// torn reports whether a message must go because its commit never ended, and took one of its cites along. A commit syncs the log and the
// outbox side by side, and may leave the mark unsynced. So only a log that ends too early shows that. A cite that the log lacks shows
// nothing by itself, since an answer to a preview has those. Formats 1 and 2 had no previews, and stored no position.
func (c *Scanner) torn(h EntryHead, b *wire.Bundle) bool {
	if h.Kind == KindSaved || h.Serial <= c.Synced {
		return false
	}
	positioned := h.Kind == KindFollows
	if positioned {
		short, err := c.host.FellShort(h.Follows)
		if c.Err = cmp.Or(err, c.Err); !short {
			return false
		}
	}
	return slices.ContainsFunc(b.Cites, func(cite wire.ID) bool { return c.lacks(cite, positioned) })
}

// lacks reports whether a cite is in neither the log nor the outbox.
func (c *Scanner) lacks(id wire.ID, ifUnsure bool) bool {
	for _, b := range slices.Backward(c.outbox.Bundles) {
		if b.ID == id {
			return false
		}
	}
	lacks, err := c.host.Lacks(id, ifUnsure)
	c.Err = cmp.Or(err, c.Err)
	return lacks
}

func (o *Outbox) ReplayKeys(body []byte) {
	for r := wire.NewReader(body); r.Len() > 0; {
		var key keyring.Key
		r.Fill(key[:])
		if id := r.ID(); r.Err() == nil {
			o.Remember(key, keyring.Use{ID: id})
			o.Retired = append(o.Retired, key)
		}
	}
}

func (o *Outbox) ReplayKeyRows(body []byte) {
	for ; len(body) >= keyring.RowSize; body = body[keyring.RowSize:] {
		key, u := keyring.ParseRow(body)
		o.Remember(key, u)
		o.Retired = append(o.Retired, key)
	}
}

func (o *Outbox) HighestConfirmed(scan *Scanner) wire.ID {
	confirmed := maps.Clone(scan.Known)
	for _, b := range o.Bundles {
		delete(confirmed, b.ID)
	}
	for _, key := range o.Retired {
		confirmed[o.Uses[key].ID] = true
	}
	return slices.MaxFunc(slices.AppendSeq([]wire.ID{{}}, maps.Keys(confirmed)), wire.ID.Compare)
}

// take adds what only the other file has.
func (c *Scanner) take(other *Scanner) {
	o := c.outbox
	o.Since, o.Strays = max(o.Since, other.outbox.Since), o.Strays|other.outbox.Strays
	for i, b := range other.outbox.Bundles {
		c.Restore(b, other.outbox.Notes[i].Key)
	}
	for _, b := range other.outbox.Wrappers.Bundles {
		o.Wrappers.Add(b)
	}
	for id := range other.Known {
		c.Known[id] = true
	}
	for _, key := range other.outbox.Retired {
		if _, has := o.Uses[key]; !has {
			o.Remember(key, other.outbox.Uses[key])
			o.Retired, c.Added = append(o.Retired, key), true
		}
	}
}

// Restore adds a message as durable, unless a file has accounted for it.
func (c *Scanner) Restore(b *wire.Bundle, key keyring.Key) {
	if !c.Known[b.ID] {
		c.Known[b.ID], c.Added = true, true
		c.outbox.Add(b, Note{Key: key})
	}
}

// Merge fills in from the spare what damage has taken from the log, and reports whether either file is whole.
func (c *Scanner) Merge(second *Scanner) bool {
	o, spare := c.outbox, second.outbox
	// The spare is appended to only if it matches the outbox, and has no torn tail.
	if !second.whole() || spare.Stale || spare.Serial != o.Serial || len(spare.Bundles) != len(o.Bundles) || o.Spare.Size != o.Spare.File.Size() {
		o.Spare.Close()
		o.Stale = true
	}
	o.noteOnlyIn(spare)
	o.Durable = o.Point()
	count, whole := len(o.Bundles), c.whole()
	if !whole {
		c.take(second)
		o.Stale = true
		if whole = second.whole() && spare.Serial >= max(c.Synced, c.lastGap); whole {
			o.Lost, o.Through = 0, spare.Through
		} else if !c.Exists || !c.marked {
			o.Lost = spare.Lost + int(c.lastGap-min(c.lastGap, spare.Serial))
		} else { // each file's count includes what the other had
			o.Lost = max(0, o.Lost-(len(o.Bundles)-count), min(o.Lost, spare.Lost))
		}
	}
	return whole
}
