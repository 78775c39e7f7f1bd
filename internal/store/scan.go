package store

import (
	"errors"
	"fmt"
	"io/fs"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

// recordVisitor is shown a record's number and bundle, and which of its messages it skips.
type recordVisitor func(record int, b *wire.Bundle, skipped *logfile.Skips)

// scanner fills a segment's table from its log.
type scanner struct {
	*framed.Window
	store   *Store
	segment *segment
	// synced is how much of the file was synced, and syncedLink what a record there would follow.
	synced        int64
	syncedLink    logfile.Link
	syncedArrival int64
	// live is true if the segment is the store's last, so that its records change the heads.
	live    bool
	damaged []damage
	// visit, unless nil, is shown each good bundle.
	visit recordVisitor
}

// run stops at a torn tail, or at damage that leaves too little to ask for the bundle again.
func (c *scanner) run() error {
	g := c.segment
	for offset := max(g.Size, framed.HeaderSize(logfile.LogMarkValues)); g.Records < logfile.SegmentRecords; offset = g.Size {
		h, body, b, ok := c.record(offset)
		if !ok || c.Err != nil {
			break
		}
		if b == nil {
			c.damaged = append(c.damaged, damage{recordRef{g, g.Records}, h.ID})
		} else if c.visit != nil {
			c.visit(g.Records, b, h.Skips)
		}
		g.add(&h, body, b)
		if c.live {
			if b != nil {
				c.store.heads = uncovered(c.store.heads, b, h.Skips)
				c.store.noteOvertakers(&h, b)
			}
			c.store.addHead(h.ID)
		}
	}
	return c.Err
}

// record reads the record at offset. Its bundle is nil if that is damaged.
func (c *scanner) record(offset int64) (h logfile.RecordHead, body framed.Extent, b *wire.Bundle, ok bool) {
	f, ok := c.Frame(offset)
	if !ok {
		return c.salvage(offset)
	}
	h, ok = logfile.ParseRecordHead(f.Meta)
	if !ok || h.Before != c.segment.End.Link() || f.Body.Length > wire.MaxBundle || f.Body.End() > c.Size {
		return h, f.Body, nil, false
	}
	raw, summed := c.Body(f.Body)
	if b = c.store.parse(raw, h.ID, summed); b == nil && summed && c.live {
		c.Err = fmt.Errorf("%s: %w", c.store.name(c.segment.Number, logfile.LogSuffix), ErrForeign)
	}
	return h, f.Body, b, b != nil || f.Body.End() <= c.synced
}

// salvage rebuilds a synced record whose head is damaged: its bundle lies before the next head, which
// also says what the record added to the log.
func (c *scanner) salvage(offset int64) (h logfile.RecordHead, body framed.Extent, b *wire.Bundle, ok bool) {
	if offset >= c.synced {
		return h, body, nil, false
	}
	after, arrived := c.syncedLink, c.syncedArrival
	f, end := c.Next(offset+1, c.synced)
	if end < c.synced {
		next, _ := logfile.ParseRecordHead(f.Meta)
		after, arrived = next.Before, next.Previous
	}
	if b = c.bundleBefore(offset+framed.Fixed, end); b == nil {
		return h, body, nil, false
	}
	before := c.segment.End.Link()
	h = logfile.RecordHead{Solo: b.Solo(), ID: b.ID, Entries: len(b.Messages)}
	if after.Index-before.Index != uint64(h.Entries) && c.live {
		h, c.Err = c.store.headFor(b)
		if errors.Is(c.Err, ErrDamaged) {
			h.Entries, c.Err = -1, nil
		}
	}
	h.Before, h.Chain, h.Arrived, h.Previous = before, after.Chain, arrived, c.segment.Arrived
	h.Posts = logfile.HintsOf(b, h.Skips)
	head := h.Append(framed.Begin(nil))
	if body = framed.End(head, offset, b.Raw); after.Index-before.Index != uint64(h.Entries) || body.End() != end {
		return h, body, nil, false
	}
	_, _ = c.File.WriteAt(head, offset) // if this is lost, the next scan does the same again
	return h, body, b, true
}

// bundleBefore returns the good bundle that ends at end and starts within a meta's length of from.
func (c *scanner) bundleBefore(from, end int64) *wire.Bundle {
	if end-from > wire.MaxBundle+framed.MaxMeta {
		return nil
	}
	o := &c.store.options
	data := c.At(from, end-from)
	for start := range min(len(data), framed.MaxMeta) {
		if b, err := o.Codec.Parse(o.Channel, data[start:]); err == nil && o.Codec.Verify(b) {
			return b
		}
	}
	return nil
}

// rebuild gives a sealed segment whose index is bad a table again. The next commit writes a new index.
func (s *Store) rebuild(g *segment) error {
	if !g.lost {
		s.dropReadCache()
		found, err := s.rescan(&g.Summary, nil)
		if err != nil {
			return s.scanFailed(g, err)
		}
		if g.lost = !found.whole; !g.lost {
			g.table, s.maintenanceDue, s.indexDue = found.table, true, true
			g.table.Evict(0)
			for _, d := range found.damaged {
				s.noteDamage(recordRef{g, d.at.record}, d.id)
			}
			return nil
		}
		s.lost = true
	}
	return fmt.Errorf("%w: neither %s nor its index can be read", ErrDamaged, s.name(g.Number, logfile.LogSuffix))
}

// scanFailed notes that g's log could not be read to its end, and has the record at fault found so that it can be mended.
func (s *Store) scanFailed(g *segment, err error) error {
	s.checkSegment(g)
	return s.noteRead(paged.Range{File: paged.FileKey{Number: g.Number, Suffix: logfile.LogSuffix}, Offset: 0, Length: g.Size}, err)
}

// scanResult is what the log of a segment turned out to hold.
type scanResult struct {
	table   *logfile.Table
	damaged []damage
	// whole is true if every record is there, damaged or not.
	whole bool
	// blind is above every bundle that could not be read, or 0.
	blind uint64
}

// rescan reads the durable records that g sums up. It changes nothing in the store.
func (s *Store) rescan(g *logfile.Summary, visit recordVisitor) (scanResult, error) {
	scan := s.rescanner(g)
	scan.visit = visit
	if err := scan.scanFile(); err != nil {
		return scanResult{}, err
	}
	return scan.scanResult(g), nil
}

func (s *Store) rescanner(g *logfile.Summary) *scanner {
	return &scanner{store: s, segment: newSegment(g.Number, g.Start), synced: g.Size, syncedLink: g.End.Link()}
}

// scanFile opens the log and scans it. A missing file has no records.
func (c *scanner) scanFile() error {
	name := c.store.name(c.segment.Number, logfile.LogSuffix)
	file, err := c.store.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer framed.Release(file)
	c.Window = framed.NewWindow(file)
	var mark [logfile.LogMarkValues]uint64
	if err := c.Header(name, mark[:]); err != nil {
		return err
	}
	if mark[0] > 0 && (logfile.Link{Index: mark[1], Chain: mark[2]}) == c.syncedLink { // a redaction may have changed its size since the manifest
		c.synced = int64(mark[0])
	}
	c.Size = min(c.Size, c.synced)
	_, c.syncedArrival = logfile.ParseNewest(mark[4])
	return c.run()
}

func (c *scanner) scanResult(g *logfile.Summary) scanResult {
	found := scanResult{table: c.segment.table, damaged: c.damaged, whole: c.segment.End == g.End && c.segment.Records == g.Records}
	for _, d := range found.damaged {
		found.blind = max(found.blind, d.id.Height+1)
	}
	if !found.whole {
		found.blind = g.High + 1
	}
	return found
}
