package store

import (
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// A packed bundle may repeat messages that are older than its record, and that retention so removes first. A store therefore keeps
// each text only in the record that logs it, also with no limit, since one may be set later. It serves the bundle whole for as
// long as it has those texts.

// abridge returns what to store for b, given the head that it would have whole.
func (s *Store) abridge(b *wire.Bundle, h logfile.RecordHead) (*wire.Bundle, logfile.RecordHead, error) {
	if h.Skips == nil {
		return b, h, nil
	}
	b = b.Without(s.options.Channel, func(m *wire.Message) bool { return h.Skips.Has(slices.Index(b.Contents.Messages, m.ID)) })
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

// partial is a damaged record whose bundle has come without some texts that the record had. Those messages are then
// what must be found: a member that has the bundle only abridged is no holder of them.
type partial struct {
	at      recordRef
	bundle  *wire.Bundle
	lacking []wire.ID
}

// partialOf returns the partial copy for a record, which is usually the zero one.
func (s *Store) partialOf(d damage) partial {
	if s.partial.at == d.at {
		return s.partial
	}
	return partial{}
}

// errOtherLength comes with a form of a bundle that can stand for its record, but does not fit its place.
var errOtherLength = errors.New("texts of the bundle have been erased")

// asStored returns the bundle of a damaged record in the form in which the record had it, given a copy of it or one of the
// messages that its partial copy lacks. It fails with ErrDamaged while something else must come first.
func (s *Store) asStored(d damage, b *wire.Bundle) (*wire.Bundle, error) {
	at := d.at
	if known := s.partialOf(d).bundle; known != nil {
		b = known.Restored(s.options.Channel, b.Find)
	}
	p, err := s.place(at.segment, at.record)
	switch {
	case err != nil:
		return nil, err
	case b.Solo() && len(b.Raw) != int(p.Body.Length):
		if erased := b.Erase(s.options.Channel, func(*wire.Message) bool { return true }); framed.Checksum(0, erased.Raw) == p.Body.Sum {
			return erased, nil
		}
		return b, errOtherLength
	case b.Solo():
		return b, nil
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
		if len(form.Raw) == int(p.Body.Length) && framed.Checksum(0, form.Raw) == p.Body.Sum {
			return form, nil
		}
	}
	if slices.ContainsFunc(s.damaged, func(d damage) bool { return d.at.precedes(at) }) {
		return nil, fmt.Errorf("%w: an earlier record, which may hold what bundle %v leaves out, must be mended first", ErrDamaged, b.ID)
	}
	// The publisher may have signed it twice.
	for _, form := range []*wire.Bundle{whole, abridged, shortest} {
		if len(form.Raw) == int(p.Body.Length) && len(form.Messages) >= int(p.Through-p.After) {
			return form, nil
		}
	}
	if abridged.HasErased && len(abridged.Messages) == int(p.Through-p.After) {
		return abridged, errOtherLength
	}
	if whole.Abridged() {
		lacking := slices.DeleteFunc(slices.Clone(whole.Omitted), func(m wire.Message) bool { return elsewhere(&m) })
		if len(lacking) == 0 { // an earlier format has stored it whole
			lacking = whole.Omitted
		}
		s.partial = partial{at: at, bundle: whole}
		for i := range lacking {
			s.partial.lacking = append(s.partial.lacking, lacking[i].ID)
		}
		return nil, fmt.Errorf("%w: bundle %v came without %d of its texts", ErrDamaged, b.ID, len(lacking))
	}
	s.partial = partial{}
	return nil, fmt.Errorf("bundle %v came in another form than it was stored in: %w", b.ID, ErrMendedInVain)
}
