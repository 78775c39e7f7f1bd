package store

import (
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A packed bundle may repeat messages that are older than its record, and that retention so removes first. A store therefore keeps
// each text only in the record that logs it, also with no limit, since one may be set later. It serves the bundle whole for as
// long as it has those texts.

// abridge returns what to store for b, given the head that it would have whole.
func (s *Store) abridge(b *wire.Bundle, h recordHead) (*wire.Bundle, recordHead, error) {
	if h.skips == nil {
		return b, h, nil
	}
	b = b.Without(s.options.Channel, func(m *wire.Message) bool { return h.skips.has(slices.Index(b.Contents.Messages, m.ID)) })
	b, err := s.options.Codec.Parse(s.options.Channel, b.Raw) // so that simulated members share one copy
	if err == nil {
		h, err = s.headFor(b)
	}
	return b, h, err
}

// restored returns b with those of its omitted messages that the log holds.
func (s *Store) restored(b *wire.Bundle) *wire.Bundle {
	return b.Restored(s.options.Channel, func(id wire.ID) *wire.Message {
		if alone := s.Get(id); alone != nil {
			return alone.Find(id)
		}
		return nil
	})
}

// RecogniseOmitted counts as Forgotten, for a while, the messages that b omits and that the cut would keep out of the log.
// So the member waits for no more than it would if b were whole.
func (s *Store) RecogniseOmitted(b *wire.Bundle) {
	if b.Abridged() {
		s.recognise(b.Omitted)
	}
}

// asStored returns b in the form in which its damaged record had it. It fails with ErrMendedInVain if b
// omits a message that the log lacks and the record had.
func (s *Store) asStored(at recordRef, b *wire.Bundle) (*wire.Bundle, error) {
	if b.Solo() {
		return b, nil
	}
	p, err := s.place(at.segment, at.record)
	if err != nil {
		return nil, err
	}
	whole := s.restored(b)
	elsewhere := func(m *wire.Message) bool {
		if logged, _ := s.find(&m.ID); logged.segment != nil {
			return logged != at
		}
		return s.Has(m.ID) || s.covered(m)
	}
	abridged := whole.Without(s.options.Channel, elsewhere)
	// A message that was given up has either been left out, or come late in this very record.
	shortest := abridged.Without(s.options.Channel, func(m *wire.Message) bool { return s.GivenUp(m.ID) && !s.Has(m.ID) })
	for _, form := range []*wire.Bundle{abridged, shortest, b, whole} {
		if len(form.Raw) == int(p.body.length) && checksum(0, form.Raw) == p.body.sum {
			return form, nil
		}
	}
	if slices.ContainsFunc(s.damaged, func(d damage) bool { return d.at.precedes(at) }) {
		return nil, fmt.Errorf("%w: an earlier record, which may hold what bundle %v leaves out, must be mended first", ErrDamaged, b.ID)
	}
	// The publisher may have signed it twice.
	for _, form := range []*wire.Bundle{whole, abridged, shortest} {
		if len(form.Raw) == int(p.body.length) && len(form.Messages) >= int(p.through-p.after) {
			return form, nil
		}
	}
	return nil, fmt.Errorf("bundle %v came in another form than it was stored in: %w", b.ID, ErrMendedInVain)
}
