package store

import (
	"math"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/remnant"
)

// Trimmed text must leave the remnants and the shelved files too. Their other bundles may be the only copies, so the
// files stay, and a trim writes zeros over the bundles that it removes from the log. Frames keep their offsets.

// sideFile is a remnant or a shelved file.
type sideFile struct {
	name    string
	remnant bool
	heights remnant.Heights
}

// sideFiles lists them, with the heights that earlier trims have found in each.
func (s *Store) sideFiles() (files []sideFile) {
	for _, r := range s.remnants {
		files = append(files, sideFile{name: s.name(r.Number, remnant.Suffix), remnant: true})
	}
	for _, name := range s.shelved {
		files = append(files, sideFile{name: s.path(name)})
	}
	for i := range files {
		heights, known := s.retention.sideHeights[files[i].name]
		if !known {
			heights = remnant.Heights{High: math.MaxUint64}
		}
		files[i].heights = heights
	}
	return files
}

// erase durably zeroes the bundles of f whose IDs are among trimmed, which ascend. In a remnant it also zeroes what
// is damaged, since that may hold the same text and will never be delivered. It may run on any goroutine.
func (s *Store) erase(f *sideFile, trimmed []logfile.Listed) error {
	if len(trimmed) == 0 || trimmed[0].ID.Height > f.heights.High || trimmed[len(trimmed)-1].ID.Height < f.heights.Low {
		return nil
	}
	file, err := s.fs.Open(f.name)
	if framed.Permanent(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer framed.Release(file)
	w, left := framed.NewWindow(file), remnant.Heights{Low: math.MaxUint64}
	for offset := int64(0); offset < w.Size && w.Err == nil; {
		next, start := w.Next(offset, w.Size)
		if f.remnant {
			w.Zero(offset, start)
		}
		if start == w.Size {
			break
		}
		offset = next.Body.End()
		b := s.bundleIn(w, next)
		if b != nil && among(trimmed, b.ID) || b == nil && f.remnant {
			w.Zero(int64(next.Body.Offset), offset)
		} else if b != nil {
			left = remnant.Heights{Low: min(left.Low, b.ID.Height), High: max(left.High, b.ID.Height)}
		}
	}
	if w.Err != nil {
		return w.Err
	}
	f.heights = left
	return file.Sync()
}

func among(trimmed []logfile.Listed, id wire.ID) bool {
	_, found := slices.BinarySearchFunc(trimmed, id, func(t logfile.Listed, id wire.ID) int { return t.ID.Compare(id) })
	return found
}

// bundleIn returns the good bundle that is the body of a frame, or nil.
func (s *Store) bundleIn(w *framed.Window, f framed.Frame) *wire.Bundle {
	raw, summed := w.Body(f.Body)
	b, err := s.options.Codec.Parse(s.options.Channel, raw)
	if err != nil || !summed && !s.options.Codec.Verify(b) {
		return nil
	}
	return b
}
