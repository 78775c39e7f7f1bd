package store

import (
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

// Append delivers b, and logs its messages, but for those that it Has or may have trimmed. The
// caller has checked that all b.Cites are delivered. After an error nothing has changed.
func (s *Store) Append(b *wire.Bundle) error {
	switch has, err := s.has(b.ID); {
	// A damaged packed record hides the IDs of its messages, but no bundle's.
	case err != nil && (b.Solo() || !errors.Is(err, errUnsure)):
		return err
	case has || s.Old(b):
		return ErrDelivered
	}
	h, err := s.headFor(b)
	if err != nil {
		return err
	}
	if s.lost {
		return errLost
	}
	whole := b
	if b, h, err = s.abridge(b, h); err != nil {
		return err
	}
	strays, err := s.planStrays(b, h.Skips)
	if err != nil {
		return s.failed(err)
	}
	if err := s.writeInRoom(int64(len(b.Raw)), s.backlogIn(b, h.Skips), func() error { return s.writeRecord(&h, b) }); err != nil {
		return s.failed(err)
	}
	s.heads = uncovered(s.heads, b, h.Skips)
	s.addHead(b.ID)
	s.keepWrapper(whole)
	s.noteStrays(strays)
	s.noteOvertakers(&h, b)
	// Own messages in a log with no outbox file would look like a lost outbox, so the next commit writes one.
	if o := &s.outbox; o.Log.Size == 0 && s.holdsOwn(whole) {
		o.Stale = true
	}
	return nil
}

// AppendExactly is Append, but marks no message late for being packed with one that is.
//
// A record marks all its messages up to a height. If that would take in a new one, those up to there are first logged
// alone. They may stay in the log after an error.
func (s *Store) AppendExactly(b *wire.Bundle) error {
	late, err := s.lateApart(b)
	if err != nil {
		return err
	}
	for _, m := range late {
		if err := s.Append(m.Alone()); err != nil {
			return err
		}
	}
	return s.Append(b)
}

// AppendAncestor is Append for a bundle that a logged one is proven to follow. It does not become a head.
func (s *Store) AppendAncestor(b *wire.Bundle) error {
	err := s.Append(b)
	if err == nil {
		s.heads = without(s.heads, []wire.ID{b.ID})
		s.skipMarkers.Fill(b)
	}
	return err
}

// writeRecord adds b to the active segment, or nothing.
func (s *Store) writeRecord(h *logfile.RecordHead, b *wire.Bundle) error {
	g, err := s.writable()
	if err != nil {
		return err
	}
	h.Arrived, h.Previous = logfile.ArrivalOf(s.clock.NowMilli(), s.lateCount(b, h.Skips)), g.Arrived
	h.Before, h.Chain, h.Posts = g.End.Link(), s.nextChain(g.End.Chain, b.ID), logfile.HintsOf(b, h.Skips)
	body, err := g.log.AppendFrame(h.Append(framed.Begin(g.log.Scratch)), b.Raw)
	if err != nil {
		return err
	}
	g.add(h, body, b)
	return nil
}

// headFor works out which of b's messages are new.
func (s *Store) headFor(b *wire.Bundle) (logfile.RecordHead, error) {
	h := logfile.RecordHead{Solo: b.Solo(), ID: b.ID}
	ids := b.Contents.Messages
	for i, id := range ids {
		has, err := s.skips(&b.Messages[i])
		if err != nil {
			return h, err
		}
		if has || b.Contents.Repeats && slices.Contains(ids[:i], id) {
			h.Skips = h.Skips.With(i)
		}
	}
	h.Entries = len(b.Messages) - h.Skips.Count()
	return h, nil
}

// writable returns the active segment, with a file.
func (s *Store) writable() (*segment, error) {
	if err := s.clock.Look((*datedLog)(s)); err != nil {
		return nil, err
	}
	if g := s.active(); g.Size >= s.segmentBytes || g.Full() || s.closesEarly(g) {
		if err := s.rotate(); err != nil {
			return nil, err
		}
	}
	g := s.active()
	if g.log.File != nil {
		return g, nil
	}
	return g, s.createTail(&g.log, s.name(g.Number, logfile.LogSuffix), logfile.LogMarkValues)
}

// closesEarly reports whether a segment of packed bundles has reached this store's own share of its limits, which is from three quarters
// up. Sealing holds up a commit for about 0.1 s, and all keepers and members of a busy channel would otherwise do that at the same bundle.
func (s *Store) closesEarly(g *segment) bool {
	const steps = 256
	return g.Messages > 0 && g.NearlyFull(1-float64(framed.Mix(s.options.Salt, 2)%steps)/(4*steps))
}

// createTail makes the file, with a mark of that many zeros.
func (s *Store) createTail(t *framed.Tail, name string, values int) error {
	file, err := s.fs.Create(name)
	if err != nil {
		return err
	}
	*t = framed.Tail{File: file}
	if err := t.AppendHeader(make([]uint64, values)...); err != nil {
		t.Close()
		return err
	}
	s.tailCreated, t.Fresh.Creates = true, true
	return nil
}
