package store

import (
	"encoding/binary"
	"errors"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
)

// manifestName is the small file that lists the sealed segments, and the heads after them.
//
//	manifest  count, IDs (heads) | first segment's number | state before it | segments
//	segment   state after it | log's size | records + 2^32*posts | packed entries
//	          | least height | least bundle height | greatest height | last date
const manifestName = "manifest"

func encodeManifest(segments []*segment, heads []wire.ID) []byte {
	b := segments[0].Origin().Append(wire.AppendIDs(nil, heads))
	for _, g := range segments {
		b = g.End.Append(b)
		for _, v := range [...]uint64{
			uint64(g.Size), paged.TwoCounts(g.Records, g.Posts), uint64(g.Messages), g.Low, g.LowBundle, g.High, uint64(g.Newest),
		} {
			b = binary.AppendUvarint(b, v)
		}
	}
	return b
}

func parseManifest(data []byte) (segments []*segment, heads []wire.ID, ok bool) {
	r := wire.NewReader(data)
	heads = r.IDs(nil, r.Len())
	for at := logfile.ReadOrigin(&r); r.Len() > 0; {
		g := &segment{Summary: logfile.Summary{Number: at.Number, Start: at.Start, End: logfile.ReadState(&r), Size: int64(r.Count(2 * logfile.SegmentBytes))}}
		g.Records, g.Posts = paged.ReadTwoCounts(&r, logfile.SegmentRecords, logfile.SegmentBytes)
		g.Messages, g.Low, g.LowBundle, g.High, g.Newest = r.Count(logfile.SegmentBytes), r.Uvarint(), r.Uvarint(), r.Uvarint(), int64(r.Uvarint())
		segments, at = append(segments, g), g.Next()
	}
	return segments, heads, r.Err() == nil && len(segments) > 0
}

// floorIsLost reports whether the folder has a file of trimmed IDs, and no floor file that lists any.
func (s *Store) floorIsLost(names []string) bool {
	return len(s.past.Ledgers) == 0 && slices.ContainsFunc(names, func(name string) bool { return path.Ext(name) == past.LedgerSuffix })
}

// loadSealed reads the past and the manifest, and returns where the unsealed segments start.
func (s *Store) loadSealed(names []string) (logfile.Origin, error) {
	var pastErr error
	s.past, pastErr = past.Load(s.files(), names)
	first := s.past.First
	manifestData, manifestErr := smallfile.ReadOptional(s.files(), names, manifestName)
	trimmed, stubErr := s.readStubs(names)
	if err := errors.Join(pastErr, manifestErr, stubErr); err != nil {
		return logfile.Origin{}, err
	}
	first, s.manifest = s.adoptStubs(trimmed, first), manifestData
	segments, heads, ok := parseManifest(manifestData)
	if !ok || len(s.past.Stubs.Numbers) > 0 && first.Number > segments[len(segments)-1].Number+1 { // stubs have passed the manifest
		s.heads = slices.Clone(s.past.Stubs.Heads)
		return first, nil
	}
	gone := func(g *segment) bool {
		return !s.listed(names, g, logfile.LogSuffix) && !s.listed(names, g, logfile.IndexSuffix)
	}
	// The manifest may list segments that have been trimmed since, which only the floor file would have said.
	if s.floorIsLost(names) && len(s.past.Stubs.Numbers) == 0 && gone(segments[0]) {
		for len(segments) > 0 && gone(segments[0]) {
			first, segments = segments[0].Next(), segments[1:]
		}
		s.past.Lose(first.Start.Top + 1)
		_ = s.failed(s.past.Write(s.files(), cut.Cut{}, first)) // a full disk must not keep the node from starting
	}
	if len(segments) == 0 {
		s.heads = heads
		return first, nil
	}
	if g := segments[0]; g.Number > first.Number || g.Start.Last.Index > 0 && s.past.Floor == 0 {
		s.past.Lose(g.Start.Top + 1)
		first = g.Origin()
	}
	segments = segments[min(first.Number-segments[0].Number, uint64(len(segments))):]
	if slices.ContainsFunc(segments, gone) {
		// A scan from the start finds where the log stops being whole.
		s.manifest = nil
		return first, s.files().RemoveDurably(s.path(manifestName))
	}
	if s.segments, s.sealed, s.heads = segments, len(segments), heads; s.sealed > 0 {
		s.active().heads = slices.Clone(heads)
		return s.active().Next(), nil
	}
	return first, nil
}
