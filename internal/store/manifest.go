package store

import (
	"encoding/binary"
	"errors"
	"math"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

// manifestName is the small file that lists the sealed segments, and the heads after them.
const manifestName = "manifest"

// origin is where a log starts.
type origin struct {
	number uint64
	start  state
}

func (o origin) append(b []byte) []byte { return o.start.append(binary.AppendUvarint(b, o.number)) }

func readOrigin(r *wire.Reader) origin { return origin{r.Uvarint(), readState(r)} }

func (g *summary) origin() origin { return origin{g.number, g.start} }

func (g *summary) next() origin { return origin{g.number + 1, g.end} }

// twoCounts puts the count of a file's posts above that of its other rows. So a file from before format 5 has none.
func twoCounts(rows, posts int) uint64 { return uint64(posts)<<32 | uint64(rows) }

func readTwoCounts(r *wire.Reader, maxRows, maxPosts uint64) (rows, posts int) {
	both := r.Uvarint()
	if both&math.MaxUint32 > maxRows || both>>32 > maxPosts {
		r.Fail()
		return 0, 0
	}
	return int(both & math.MaxUint32), int(both >> 32)
}

func encodeManifest(segments []*segment, heads []wire.ID) []byte {
	b := segments[0].origin().append(wire.AppendIDs(nil, heads))
	for _, g := range segments {
		b = g.end.append(b)
		for _, v := range [...]uint64{
			uint64(g.size), twoCounts(g.records, g.posts), uint64(g.messages), g.low, g.lowBundle, g.high, uint64(g.newest),
		} {
			b = binary.AppendUvarint(b, v)
		}
	}
	return b
}

func parseManifest(data []byte) (segments []*segment, heads []wire.ID, ok bool) {
	r := wire.NewReader(data)
	heads = r.IDs(nil, r.Len())
	for at := readOrigin(&r); r.Len() > 0; {
		g := &segment{summary: summary{number: at.number, start: at.start, end: readState(&r), size: int64(r.Count(2 * segmentBytes))}}
		g.records, g.posts = readTwoCounts(&r, segmentRecords, segmentBytes)
		g.messages, g.low, g.lowBundle, g.high, g.newest = r.Count(segmentBytes), r.Uvarint(), r.Uvarint(), r.Uvarint(), int64(r.Uvarint())
		segments, at = append(segments, g), g.next()
	}
	return segments, heads, r.Err() == nil && len(segments) > 0
}

// readOptional returns nil for a small file that is absent or beyond repair: the other files stand in.
func (s *Store) readOptional(names []string, name string) ([]byte, error) {
	if !slices.Contains(names, name) {
		return nil, nil
	}
	data, err := ReadFile(s.fs, s.path(name))
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return data, err
}

// floorIsLost reports whether the folder has a file of trimmed IDs, and no floor file that lists any.
func (s *Store) floorIsLost(names []string) bool {
	return len(s.past.ledgers) == 0 && slices.ContainsFunc(names, func(name string) bool { return path.Ext(name) == ledgerSuffix })
}

// loadSealed reads the past and the manifest, and returns where the unsealed segments start.
func (s *Store) loadSealed(names []string) (origin, error) {
	first, pastErr := s.loadPast(names)
	manifestData, manifestErr := s.readOptional(names, manifestName)
	trimmed, stubErr := s.readStubs(names)
	if err := errors.Join(pastErr, manifestErr, stubErr); err != nil {
		return origin{}, err
	}
	first, s.manifest = s.adoptStubs(trimmed, first), manifestData
	segments, heads, ok := parseManifest(manifestData)
	if !ok || len(s.past.stubs.numbers) > 0 && first.number > segments[len(segments)-1].number+1 { // stubs have passed the manifest
		s.heads = slices.Clone(s.past.stubs.heads)
		return first, nil
	}
	gone := func(g *segment) bool { return !s.listed(names, g, logSuffix) && !s.listed(names, g, indexSuffix) }
	// The manifest may list segments that have been trimmed since, which only the floor file would have said.
	if s.floorIsLost(names) && len(s.past.stubs.numbers) == 0 && gone(segments[0]) {
		for len(segments) > 0 && gone(segments[0]) {
			first, segments = segments[0].next(), segments[1:]
		}
		s.past.lose(first.start.top + 1)
		_ = s.failed(s.writePast(&s.past, cut.Cut{}, first)) // a full disk must not keep the node from starting
	}
	if len(segments) == 0 {
		s.heads = heads
		return first, nil
	}
	if g := segments[0]; g.number > first.number || g.start.last.Index > 0 && s.past.floor == 0 {
		s.past.lose(g.start.top + 1)
		first = g.origin()
	}
	segments = segments[min(first.number-segments[0].number, uint64(len(segments))):]
	if slices.ContainsFunc(segments, gone) {
		// A scan from the start finds where the log stops being whole.
		s.manifest = nil
		return first, s.removeDurably(s.path(manifestName))
	}
	if s.segments, s.sealed, s.heads = segments, len(segments), heads; s.sealed > 0 {
		s.active().heads = slices.Clone(heads)
		return s.active().next(), nil
	}
	return first, nil
}
