package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// chainsName is the small file that holds the cut of the log through some sealed segment:
	//
	//	number | chain[8] | cut
	//
	// The log can always make it again.
	chainsName = "chains"
	// foldBytes is how much sealed log it takes to write that file anew, and about the most that one
	// commit reads for it.
	foldBytes = segmentBytes / 2
)

// Present returns the cut of all that is forgotten or durable, and the durable heads. It reads the table
// of chains and the log after it, which is at most 12 MB once commits have caught up.
func (s *Store) Present() (cut.Cut, []wire.ID, error) {
	durable := s.summaries(len(s.segments) - 1 - int(s.active().number-s.durable.number))
	c, rest, err := s.readChains(append(durable, s.durable))
	if err != nil {
		return cut.Cut{}, nil, err
	}
	for i := range rest {
		found, err := s.survey(&rest[i], c.AddBundle)
		if err != nil {
			return cut.Cut{}, nil, err
		}
		c.Blind(found.blind)
		for _, d := range found.damaged {
			s.noteDamage(spot{s.segments[rest[i].number-s.segments[0].number], d.at.record}, d.id)
		}
	}
	s.noteUnfolded(rest[:max(0, len(rest)-(len(durable)+1-s.sealed))])
	c.Merge(s.past.forgotten)
	return c, slices.Clone(s.durableHeads), nil
}

// summaries returns copies of those of the first count segments.
func (s *Store) summaries(count int) []summary {
	all := make([]summary, count, count+1)
	for i := range all {
		all[i] = s.segments[i].summary
	}
	return all
}

// readChains returns the table of chains and the segments that it leaves out. A table that matches none
// of them is from before a trim or a repair, and counts as empty.
func (s *Store) readChains(segments []summary) (cut.Cut, []summary, error) {
	good, err := readCopies(s.fs, s.path(chainsName))
	if len(good) == 0 {
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		return cut.Cut{}, segments, err
	}
	r := wire.NewReader(good[0])
	number, chain, c := r.Uvarint(), r.Uint64(), cut.Read(&r)
	i := slices.IndexFunc(segments, func(g summary) bool { return g.number == number && g.end.chain == chain })
	if i < 0 || r.Err() != nil {
		return cut.Cut{}, segments, nil
	}
	return c, segments[i+1:], nil
}

func logBytes(segments []summary) (total int64) {
	for i := range segments {
		total += segments[i].size
	}
	return total
}

// noteUnfolded asks for another commit if the sealed segments that the table leaves out are worth one.
func (s *Store) noteUnfolded(rest []summary) {
	if s.unfolded = logBytes(rest); s.unfolded >= foldBytes {
		s.choresDue = true
	}
}

// fold brings the table of chains some way further through sealed segments, and returns those that remain.
// It reads only what no longer changes, so it may run on any goroutine. It goes no further than damage,
// which Present will have mended.
func (s *Store) fold(sealed []summary) (rest []summary, err error) {
	c, rest, err := s.readChains(sealed)
	if err != nil || logBytes(rest) < foldBytes {
		return rest, err
	}
	var last *summary
	for read := int64(0); read < foldBytes; read += last.size {
		last, rest = &rest[0], rest[1:]
		found, err := s.survey(last, c.AddBundle)
		if err != nil || found.blind > 0 {
			return nil, err
		}
	}
	data := binary.BigEndian.AppendUint64(binary.AppendUvarint(nil, last.number), last.end.chain)
	return rest, WriteFile(s.fs, s.path(chainsName), c.Append(data))
}
