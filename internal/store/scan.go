package store

import (
	"errors"
	"fmt"
	"io/fs"

	"kestrel.example/skein/internal/format/wire"
)

// visitor is shown a record's number and bundle, and which of its messages it skips.
type visitor func(record int, b *wire.Bundle, skipped *skips)

// scanner fills a segment's table from its log.
type scanner struct {
	*window
	store   *Store
	segment *segment
	// synced is how much of the file was synced, and syncedLink what a record there would follow.
	synced        int64
	syncedLink    link
	syncedArrival int64
	// live is true if the segment is the store's last, so that its records change the heads.
	live    bool
	damaged []damage
	// visit, unless nil, is shown each good bundle.
	visit visitor
}

// run stops at a torn tail, or at damage that leaves too little to ask for the bundle again.
func (c *scanner) run() error {
	g := c.segment
	for offset := max(g.size, headerSize(logMarkValues)); g.records < segmentRecords; offset = g.size {
		h, body, b, ok := c.record(offset)
		if !ok || c.err != nil {
			break
		}
		if b == nil {
			c.damaged = append(c.damaged, damage{recordRef{g, g.records}, h.id})
		} else if c.visit != nil {
			c.visit(g.records, b, h.skips)
		}
		g.add(&h, body, b)
		if c.live {
			if b != nil {
				c.store.heads = uncovered(c.store.heads, b, h.skips)
			}
			c.store.addHead(h.id)
		}
	}
	return c.err
}

// record reads the record at offset. Its bundle is nil if that is damaged.
func (c *scanner) record(offset int64) (h recordHead, body extent, b *wire.Bundle, ok bool) {
	f, ok := c.frame(offset)
	if !ok {
		return c.salvage(offset)
	}
	h, ok = parseRecordHead(f.meta)
	if !ok || h.before != c.segment.end.link() || f.body.length > wire.MaxBundle || f.body.end() > c.size {
		return h, f.body, nil, false
	}
	raw, summed := c.body(f.body)
	if b = c.store.parse(raw, h.id, summed); b == nil && summed && c.live {
		c.err = fmt.Errorf("%s: %w", c.store.name(c.segment.number, logSuffix), ErrForeign)
	}
	return h, f.body, b, b != nil || f.body.end() <= c.synced
}

// salvage rebuilds a synced record whose head is damaged: its bundle lies before the next head, which
// also says what the record added to the log.
func (c *scanner) salvage(offset int64) (h recordHead, body extent, b *wire.Bundle, ok bool) {
	if offset >= c.synced {
		return h, body, nil, false
	}
	after, arrived := c.syncedLink, c.syncedArrival
	f, end := c.seek(offset+1, c.synced)
	if end < c.synced {
		next, _ := parseRecordHead(f.meta)
		after, arrived = next.before, next.previous
	}
	if b = c.bundleBefore(offset+frameFixed, end); b == nil {
		return h, body, nil, false
	}
	before := c.segment.end.link()
	h = recordHead{solo: b.Solo(), id: b.ID, entries: len(b.Messages)}
	if after.index-before.index != uint64(h.entries) && c.live {
		h, c.err = c.store.headFor(b)
		if errors.Is(c.err, ErrDamaged) {
			h.entries, c.err = -1, nil
		}
	}
	h.before, h.chain, h.arrived, h.previous = before, after.chain, arrived, c.segment.arrived
	h.posts = hintsOf(b, h.skips)
	head := h.append(beginFrame(nil))
	if body = endFrame(head, offset, b.Raw); after.index-before.index != uint64(h.entries) || body.end() != end {
		return h, body, nil, false
	}
	_, _ = c.file.WriteAt(head, offset) // if this is lost, the next scan does the same again
	return h, body, b, true
}

// bundleBefore returns the good bundle that ends at end and starts within a meta's length of from.
func (c *scanner) bundleBefore(from, end int64) *wire.Bundle {
	if end-from > wire.MaxBundle+maxMeta {
		return nil
	}
	o := &c.store.options
	data := c.at(from, end-from)
	for start := range min(len(data), maxMeta) {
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
		found, err := s.rescan(&g.summary, nil)
		if err != nil {
			return s.scanFailed(g, err)
		}
		if g.lost = !found.whole; !g.lost {
			g.table, s.maintenanceDue, s.indexDue = found.table, true, true
			g.table.evict(0)
			for _, d := range found.damaged {
				s.noteDamage(recordRef{g, d.at.record}, d.id)
			}
			return nil
		}
		s.lost = true
	}
	return fmt.Errorf("%w: neither %s nor its index can be read", ErrDamaged, s.name(g.number, logSuffix))
}

// scanFailed notes that g's log could not be read to its end, and has the record at fault found so that it can be mended.
func (s *Store) scanFailed(g *segment, err error) error {
	s.checkSegment(g)
	return s.noteRead(fileRange{fileKey{g.number, logSuffix}, 0, g.size}, err)
}

// scanResult is what the log of a segment turned out to hold.
type scanResult struct {
	table   *table
	damaged []damage
	// whole is true if every record is there, damaged or not.
	whole bool
	// blind is above every bundle that could not be read, or 0.
	blind uint64
}

// rescan reads the durable records that g sums up. It changes nothing in the store.
func (s *Store) rescan(g *summary, visit visitor) (scanResult, error) {
	scan := s.rescanner(g)
	scan.visit = visit
	if err := scan.scanFile(); err != nil {
		return scanResult{}, err
	}
	return scan.scanResult(g), nil
}

func (s *Store) rescanner(g *summary) *scanner {
	return &scanner{store: s, segment: newSegment(g.number, g.start), synced: g.size, syncedLink: g.end.link()}
}

// scanFile opens the log and scans it. A missing file has no records.
func (c *scanner) scanFile() error {
	name := c.store.name(c.segment.number, logSuffix)
	file, err := c.store.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer release(file)
	c.window = newWindow(file)
	var mark [logMarkValues]uint64
	if err := c.header(name, mark[:]); err != nil {
		return err
	}
	if mark[0] > 0 && (link{mark[1], mark[2]}) == c.syncedLink { // a redaction may have changed its size since the manifest
		c.synced = int64(mark[0])
	}
	c.size = min(c.size, c.synced)
	_, c.syncedArrival = parseNewest(mark[4])
	return c.run()
}

func (c *scanner) scanResult(g *summary) scanResult {
	found := scanResult{table: c.segment.table, damaged: c.damaged, whole: c.segment.end == g.end && c.segment.records == g.records}
	for _, d := range found.damaged {
		found.blind = max(found.blind, d.id.Height+1)
	}
	if !found.whole {
		found.blind = g.high + 1
	}
	return found
}
