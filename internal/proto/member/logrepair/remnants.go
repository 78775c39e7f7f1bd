package logrepair

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// TakeRemnants delivers again the whole bundles of the files that were set aside, as far as their cites are in the log.
// Skipped history may have been logged without its cites, so it does not wait for them now.
func (m *Mender) TakeRemnants() {
	taken := 0
	stalled, more, err := m.Store.Refill(func(b *wire.Bundle) bool {
		if !m.Held.Holds(b.ID) && (m.Store.InSkipped(b) || !slices.ContainsFunc(b.Cites, m.Held.Lacks)) {
			m.Member.KeepOwn(b)
			taken++
		}
		return m.Store.Has(b.ID)
	})
	m.Member.RetryLaterIf(err)
	if taken > 0 || more || stalled != m.stalled {
		m.Member.ReviewIn(mendBatch)
	}
	if stalled != m.stalled || more != m.unoffered {
		m.Member.WatchGaps()
	}
	m.stalled, m.refilling, m.unoffered = stalled, taken > 0 || more || err != nil, more
}

// SetAside reports whether id is, or may be, whole in the files that were set aside, so that it is no gap. What the first
// bundle there waits for is one all the same: any copy of it comes later, and waits too.
func (m *Mender) SetAside(id wire.ID) bool {
	return m.stalled != nil && !slices.Contains(m.stalled.Cites, id) && m.Store.InRemnant(id)
}

// Refilling reports whether those files may have more that can be delivered at once.
func (m *Mender) Refilling() bool { return m.refilling }

// Unread reports whether a part of them has yet to be read.
func (m *Mender) Unread() bool { return m.unoffered }

// Mending reports whether a record is damaged, or one that was set aside has yet to be delivered.
func (m *Mender) Mending() bool { return m.refilling || m.stalled != nil || len(m.Store.Damaged()) > 0 }
