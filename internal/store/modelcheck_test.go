package store

import (
	"bytes"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// mend asks for every bundle, and gives back those that have rotted.
func (m *model) mend() {
	if !m.rots {
		return
	}
	m.disk.SetFull(false)
	for _, r := range m.twin.records {
		if m.store.Get(r.bundle.ID) == nil || slices.Contains(m.store.Damaged(), r.bundle.ID) {
			must(m.t, m.store.Mend(r.bundle))
			m.mended = append(m.mended, r)
		}
	}
}

func (m *model) check() {
	m.calm = true
	defer func() { m.calm = false }()
	s := m.store
	m.checkRepeats(false)
	if m.mend(); s.ReadFault() != nil { // a record that could not be read counts as damaged until a probe has read it
		s.readAgain()
	}
	same(m.t, "heads", s.Heads(), headsOf(m.twin.records))
	same(m.t, "durable heads", s.DurableHeads(), headsOf(m.twin.records[:m.twin.durable]))
	m.checkLog()
	m.checkRepeats(true)
	m.checkLookups()
	same(m.t, "damaged", s.Damaged(), nil)
	same(m.t, "outbox", idsOf(s.Outbox()), idsOf(m.saved))
	for key, want := range m.keys {
		if id, _, _ := s.Recall(key, want.Messages[0].Payload); id != want.ID {
			m.t.Fatalf("key %s gives %v", key, id)
		}
	}
	if s.Losses().Messages > 0 {
		m.t.Fatal("a crash was taken for damage to the outbox")
	}
}

func (m *model) checkLog() {
	all := readAll(m.t, m.store)
	var ids []wire.ID
	for _, l := range all {
		ids = append(ids, l.id)
		if grow := int(l.position.Index) + 1 - len(m.positions); grow > 0 {
			m.positions = append(m.positions, make([]Position, grow)...)
		}
		if shown := &m.positions[l.position.Index]; *shown == (Position{}) {
			*shown = l.position
		} else if *shown != l.position {
			m.t.Fatalf("position %v became %v", *shown, l.position)
		}
	}
	same(m.t, "log", ids, m.twin.log()[m.twin.trimmed:])
	if len(all) > 0 {
		i, limit := m.rng.IntN(len(all)), 1+m.rng.IntN(30)
		entries, err := m.store.ReadBefore(all[i].position, make([]Entry, 0, limit))
		must(m.t, err)
		same(m.t, "page", lines(entries), all[max(0, i-limit):i])
	}
}

// checkRepeats asks for each entry. Before mending a read may fail, but its answer may not be wrong.
func (m *model) checkRepeats(mended bool) {
	if !m.retries {
		return
	}
	repeats := m.twin.repeats()
	for _, id := range m.twin.log()[m.twin.trimmed:] {
		if e, err := m.store.Entry(id); err == nil && e.Repeat != repeats[id] || err != nil && mended {
			m.t.Fatalf("Repeat of %v is %v: %v", id, e.Repeat, err)
		}
	}
}

func (m *model) checkLookups() {
	s, probes := m.store, slices.Clone(m.messages)
	for _, r := range m.twin.records {
		probes = append(probes, r.bundle)
	}
	for _, b := range probes {
		id, has := b.ID, m.twin.has(b.ID)
		kept, twisted := holds(m.twin.records, id) && (id.Height >= m.twin.floor || s.Lookup(id) == Held), id
		twisted.Hash[wire.HashSize-1]++
		synced := holds(m.twin.records[:m.twin.durable], id) && !holds(m.mended, id)
		got := fmt.Sprint(s.Has(id), s.Had(id), s.Lookup(twisted), s.Durable(id))
		want := fmt.Sprint(has, synced, Absent, kept && synced)
		if got != want {
			m.t.Fatalf("%v: Has, Had, Lookup of a near miss and Durable are %s, want %s", id, got, want)
		}
		if outer, inside := s.Enclosing(id); kept && inside != (outer != id) || inside && s.Get(outer).Find(id) == nil {
			m.t.Fatalf("Enclosing(%v) = %v, %v", id, outer, inside)
		}
		// A bundle lacks exactly the texts that have been trimmed since.
		abridged := b.Without(testChannel, func(m *wire.Message) bool { return s.Lookup(m.ID) != Held })
		if found := s.Get(id); found == nil && kept || found != nil && (!has || !bytes.Equal(found.Raw, b.Raw) && !bytes.Equal(found.Raw, abridged.Raw)) {
			m.t.Fatalf("Get(%v) = %v", id, found)
		}
	}
	from := wire.ID{Height: m.twin.floor + m.rng.Uint64N(s.Top()+1), Hash: [wire.HashSize]byte{byte(m.rng.Uint64())}}
	below, limit := from.Height+m.rng.Uint64N(60), m.rng.IntN(40)
	listed, err := s.List(from, below, make([]wire.ID, 0, limit))
	must(m.t, err)
	same(m.t, "list", listed, m.twin.list(from, below, limit))
}
