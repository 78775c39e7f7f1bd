package store

// prefixTop remembers the greatest height among a segment's first records, so that a growing log is scanned only once.
type prefixTop struct {
	// chain is that of the last of those records. It shows whether the log still has them.
	segment, chain uint64
	records        int
	top            uint64
}

// FitsSince reports whether the log has grown by at most so many bytes since it first reached a height.
func (s *Store) FitsSince(height uint64, bytes int64) bool {
	first := len(s.segments) - len(s.reaching(height))
	if first == len(s.segments) {
		return bytes >= 0
	}
	g, whole := s.segments[first], s.segmentsBytes(first)
	if whole <= bytes {
		return true
	}
	own := whole - s.segmentsBytes(first+1) // its index counts in proportion
	if excess := whole - bytes; excess <= own {
		return s.topBefore(g, int64(float64(g.Size)*float64(excess)/float64(own))) < height
	}
	return false
}

// segmentsBytes returns the size of the segments from that index on.
func (s *Store) segmentsBytes(first int) (total int64) {
	for i := first; i < len(s.segments); i++ {
		if g := s.segments[i]; i < s.sealed {
			total += g.Bytes()
		} else {
			total += g.Size
		}
	}
	return total
}

// topBefore returns the greatest height that the log had reached with the records of g that begin before an offset.
func (s *Store) topBefore(g *segment, offset int64) uint64 {
	known := &s.scanned
	if !s.stillPrecedes(*known, g, offset) {
		*known = prefixTop{segment: g.Number, top: g.Start.Top}
	}
	for known.records < g.Records {
		p, err := s.place(g, known.records)
		if err != nil {
			return g.End.Top
		}
		if int64(p.Body.Offset) >= offset {
			break
		}
		known.records, known.chain, known.top = known.records+1, p.Chain, max(known.top, p.ID.Height)
	}
	return known.top
}

func (s *Store) stillPrecedes(known prefixTop, g *segment, offset int64) bool {
	if known.segment != g.Number || known.records == 0 || known.records > g.Records {
		return false
	}
	p, err := s.place(g, known.records-1)
	return err == nil && p.Chain == known.chain && int64(p.Body.Offset) < offset
}
