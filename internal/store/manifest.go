package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// manifestName is the small file that lists the sealed segments, and the heads after them.
	manifestName = "manifest"
	// floorName is the small file that holds the floor, and says where the log starts. The caller's
	// goroutine writes it, and commits write the manifest.
	floorName = "floor"
)

// origin is where a log starts.
type origin struct {
	number uint64
	start  state
}

func (o origin) append(b []byte) []byte { return o.start.append(binary.AppendUvarint(b, o.number)) }

func readOrigin(r *wire.Reader) origin { return origin{r.Uvarint(), readState(r)} }

func (g *summary) origin() origin { return origin{g.number, g.start} }

func (g *summary) next() origin { return origin{g.number + 1, g.end} }

func encodeManifest(segments []*segment, heads []wire.ID) []byte {
	b := segments[0].origin().append(wire.AppendIDs(nil, heads))
	for _, g := range segments {
		b = g.end.append(b)
		for _, v := range [...]uint64{
			uint64(g.size), uint64(g.records), uint64(g.messages), g.low, g.lowBundle, g.high, uint64(g.newest),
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
		g := &segment{summary: summary{
			number: at.number, start: at.start, end: readState(&r),
			size: int64(r.Count(2 * segmentBytes)), records: r.Count(segmentRecords), messages: r.Count(segmentBytes),
			low: r.Uvarint(), lowBundle: r.Uvarint(), high: r.Uvarint(), newest: int64(r.Uvarint()),
		}}
		segments, at = append(segments, g), g.next()
	}
	return segments, heads, r.Err() == nil && len(segments) > 0
}

func (s *Store) writeFloor(floor uint64, first origin) error {
	return WriteFile(s.fs, path.Join(s.dir, floorName), first.append(binary.AppendUvarint(nil, floor)))
}

// readOptional returns nil for a small file that is absent or beyond repair: the other files stand in.
func (s *Store) readOptional(name string) ([]byte, error) {
	data, err := ReadFile(s.fs, path.Join(s.dir, name))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return data, err
}

// loadSealed reads the floor and the manifest, and returns where the unsealed segments start.
func (s *Store) loadSealed() (origin, error) {
	floorData, floorErr := s.readOptional(floorName)
	manifestData, manifestErr := s.readOptional(manifestName)
	if err := errors.Join(floorErr, manifestErr); err != nil {
		return origin{}, err
	}
	r := wire.NewReader(floorData)
	floor, first := r.Uvarint(), readOrigin(&r)
	if r.Err() != nil {
		floor, first = 0, origin{number: 1}
	}
	s.floor = floor
	segments, heads, ok := parseManifest(manifestData)
	if !ok {
		return first, nil
	}
	if g := segments[0]; g.number > first.number {
		s.floor, first = max(s.floor, g.start.top+1), g.origin()
	}
	s.heads = heads
	if trimmed := first.number - segments[0].number; trimmed < uint64(len(segments)) {
		s.segments = segments[trimmed:]
		s.sealed = len(s.segments)
		return s.active().next(), nil
	}
	return first, nil
}
