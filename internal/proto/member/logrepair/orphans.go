package logrepair

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/history"
)

// An orphan is a saved message that depends on something which the log has lost. It is parked, so that what it
// lacks is fetched or found missing like any other gap. If that is given up, the orphan is delivered and sent: it was saved.

// FindOrphans parks the orphans, and calls send for each other saved message that the log lacks.
func (m *Mender) FindOrphans(send func(*wire.Bundle)) {
	m.orphans = nil
	sendable := map[wire.ID]bool{}
	lost := func(dep wire.ID) bool { return !sendable[dep] && m.lost(dep) }
	for _, b := range m.Held.Saved() {
		switch {
		case m.Held.Settled(b.ID):
		case !m.Store.Has(b.ID) && slices.ContainsFunc(b.Cites, lost):
			m.orphans = append(m.orphans, b)
		default:
			sendable[b.ID] = true
			send(b)
		}
	}
	m.parkOrphans()
}

// lost reports whether the log lacks a cite of a saved message, and should have it. It never had a previewed head or a former one.
// Format 1 trimmed what unconfirmed messages cite, and kept no record of it.
func (m *Mender) lost(dep wire.ID) bool {
	return m.Held.Lacks(dep) && !m.Store.MayHaveTrimmed(dep) && !m.Member.IsFormerHead(dep) && !slices.Contains(m.Settings.Previewed, dep)
}

// parkOrphans parks them, or again if they were evicted. It does the same for the messages of a member that
// has no start yet, which nothing else would bring back after a failed sync.
func (m *Mender) parkOrphans() {
	if m.Held.ChoosingStart() {
		for b := range m.Outbox.Unlogged {
			if !m.Store.Durable(b.ID) {
				m.Member.KeepOwn(b)
				m.Member.ReviewIn(retryAfter)
			}
		}
	}
	m.orphans = slices.DeleteFunc(m.orphans, func(b *wire.Bundle) bool { return m.Held.Settled(b.ID) })
	for _, b := range m.orphans {
		if !m.Held.Holds(b.ID) {
			m.Member.KeepOwn(b)
		}
		m.Member.ReviewIn(history.MissingAfter)
	}
}

// Orphaned reports whether the next message would depend on an orphan. One that has got back all that was lost does not count,
// though it may still wait for the catch-up to a preview.
func (m *Mender) Orphaned() bool {
	lost := func(dep wire.ID) bool { return m.Held.InOutbox(dep) == nil && m.lost(dep) }
	return slices.ContainsFunc(m.orphans, func(b *wire.Bundle) bool {
		return !m.Store.Has(b.ID) && !slices.Contains(m.Settings.Bypassed, b.ID) && slices.ContainsFunc(b.Cites, lost)
	})
}

// restoreWrappers gives the log back the bundles that this member made, from their copies in the outbox.
func (m *Mender) restoreWrappers(now mono.Time) {
	wanted := m.Wanted()
	if len(wanted)+len(m.orphans) == 0 {
		return
	}
	// The newest comes first, since parking it shows which older ones are waited for.
	for _, b := range slices.Backward(slices.Clone(m.Store.Wrappers())) {
		switch {
		case m.Store.IsDamaged(b.ID):
			m.Mend(now, b)
		case !m.Held.Holds(b.ID) && (m.Graph.Awaits(b.ID) || slices.Contains(wanted, b.ID)):
			m.Member.KeepOwn(b)
		}
	}
}

// LogOwnGaps delivers the saved messages up to the last that is a gap here, so that no member waits for what is in its own
// outbox. Whoever cites or names one has had them all, and the bundles that carried them may be trimmed everywhere.
func (m *Mender) LogOwnGaps(gaps []wire.ID) {
	for _, last := range slices.Backward(gaps) {
		if m.Held.InOutbox(last) == nil {
			continue
		}
		for b := range m.Outbox.Unlogged {
			if b.ID.Compare(last) > 0 {
				break
			}
			if !m.Held.Holds(b.ID) {
				m.Member.KeepOwn(b)
			}
		}
		return
	}
}
