package store

import (
	"fmt"

	"kestrel.example/skein/internal/format/wire"
)

// loadedBundles holds the bundles last read from disk, for readers that stop in the middle of one.
type loadedBundles struct {
	spots   [4]spot
	bundles [4]*wire.Bundle
	next    int
	raw     []byte
}

// load returns a record's bundle, or notes that it is damaged.
func (s *Store) load(at spot) (*wire.Bundle, error) {
	if t := at.segment.table; t != nil && t.records[at.record].bundle != nil {
		return t.records[at.record].bundle, nil
	}
	p, err := s.place(at.segment, at.record)
	if err != nil {
		return nil, err
	}
	l := &s.archive().loaded
	for i, other := range l.spots {
		if other == at {
			return l.bundles[i], nil
		}
	}
	b := s.readBody(at.segment, &p)
	if b == nil {
		if s.damageAt(at) < 0 {
			s.noteDamage(at, p.id)
			s.suspect(at.segment)
			s.inspect()
		}
		return nil, fmt.Errorf("%w: bundle %v in %s must be fetched again", ErrDamaged, p.id, s.name(at.segment.number, logSuffix))
	}
	s.clearDamage(at, b)
	l.spots[l.next], l.bundles[l.next], l.next = at, b, (l.next+1)%len(l.spots)
	return b, nil
}

// readBody returns nil if the bundle is bad or cannot be read. Writing it again is the cure for both.
func (s *Store) readBody(g *segment, p *place) *wire.Bundle {
	a := s.archive()
	raw := resize(a.loaded.raw, int(p.body.length))
	a.loaded.raw = raw
	var err error
	if g.log.file != nil {
		err = readFull(g.log.file, raw, int64(p.body.offset))
	} else if err = s.hold(&a.log, fileKey{g.number, logSuffix}); err == nil {
		err = readFull(a.log.file, raw, int64(p.body.offset))
	}
	if err != nil {
		return nil
	}
	return s.parse(raw, p.id, checksum(0, raw) == p.body.sum)
}

// parse returns the bundle with that ID, or nil. The ID covers all but the last signature, and the
// checksum vouches for that. Mend may have written another good signature, so verifying will do too.
func (s *Store) parse(raw []byte, id wire.ID, summed bool) *wire.Bundle {
	b, err := s.options.Codec.Parse(s.options.Channel, raw)
	if err != nil || b.ID != id || !summed && !s.options.Codec.Verify(b) {
		return nil
	}
	return b
}
