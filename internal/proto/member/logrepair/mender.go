// Package logrepair gets back the records that damage to the disk has taken from a log. Every member and keeper runs it.
//
// Damage has two remedies. A record whose ID is known is fetched again and mended in place. Anything worse ends the
// log at the damage: the rest is set aside as remnants and delivered again, and the member recovers as from a restore.
package logrepair

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/member/holdings"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/store"
)

const (
	// mendAgainAfter is how long a record that was mended in vain is not fetched.
	mendAgainAfter = time.Minute
	// mendBatch gathers mended records, so that the list of the others is not gone through for each.
	mendBatch = 20 * time.Millisecond
	// retryAfter is how soon a write that failed is tried again.
	retryAfter = 250 * time.Millisecond
)

// Member is what a Mender needs of its channel.
type Member interface {
	// ReviewIn has Review called within that time.
	ReviewIn(time.Duration)
	// Need has id fetched, and WatchGaps says that something which is wanted may have to be searched for.
	Need(id wire.ID)
	WatchGaps()
	// KeepOwn delivers or parks a bundle from the member's own files. RetryLaterIf takes the result of reading them.
	KeepOwn(*wire.Bundle)
	RetryLaterIf(error)
	// Mended says that a record can be read again.
	Mended()
	// IsFormerHead reports whether the member had id before it last left.
	IsFormerHead(id wire.ID) bool
}

// Config is what a Mender works with.
type Config struct {
	Store    *store.Store
	Graph    *causal.Graph
	Outbox   *outbox.Outbox
	Held     *holdings.Holdings
	Settings *folder.Settings
	Member   Member
}

// Mender is one member's repair of its log.
type Mender struct {
	Config
	// condemned is a damaged record that was given up. The log is cut before it at cutAt, unless it is mended.
	condemned wire.ID
	cutAt     mono.Time
	// inVain holds the damaged records that are not fetched again until mendAgainAt.
	inVain      []wire.ID
	mendAgainAt mono.Time
	// refilling is true while the remnants may have more that can be delivered at once, and unoffered while a part of them
	// has yet to be read.
	refilling, unoffered bool
	// stalled is the lowest bundle in them that waits for something, or nil.
	stalled *wire.Bundle
	// orphans holds the saved messages that wait for something that the log has lost, lowest first.
	orphans []*wire.Bundle
}

// New returns a mender that has yet to look at the store.
func New(config Config) *Mender { return &Mender{Config: config} }

// Wanted returns the IDs that damage or a restore has taken, and that must be found although no parked message
// need cite them.
func (m *Mender) Wanted() []wire.ID {
	due := slices.DeleteFunc(m.Store.Damaged(), func(id wire.ID) bool { return slices.Contains(m.inVain, id) })
	return append(due, m.lacking()...)
}

// Wants reports whether id is among Wanted.
func (m *Mender) Wants(id wire.ID) bool {
	return m.Store.IsDamaged(id) || slices.Contains(m.lacking(), id)
}

// lacking returns the wanted IDs that the log has no record of.
func (m *Mender) lacking() (ids []wire.ID) {
	if m.Settings.Recovery.Running() {
		ids = append(ids, m.Settings.Recovery.Awaited...)
	}
	if m.stalled != nil && !m.refilling {
		ids = append(ids, m.stalled.Cites...)
	}
	return slices.DeleteFunc(ids, func(id wire.ID) bool { return m.Held.Holds(id) || m.Store.GivenUp(id) })
}

// Review mends the records that the outbox has a copy of, and asks the neighbours for the rest.
func (m *Mender) Review(now mono.Time) {
	if wait := m.mendAgainAt.Sub(now); len(m.inVain) > 0 && wait > 0 {
		m.Member.ReviewIn(wait)
	} else {
		m.inVain = nil
	}
	for _, id := range m.Wanted() {
		if b, saved := m.Outbox.Find(id); saved && m.Store.IsDamaged(id) {
			m.Mend(now, b)
			continue
		}
		// It was given up before a crash, or before it came late. In that case a neighbour can mend it.
		if m.Store.GivenUp(id) && !m.Store.IsDamaged(m.condemned) {
			m.condemned, m.cutAt = id, now.Add(history.MissingAfter)
		}
		m.Member.WatchGaps()
		m.Member.Need(id)
	}
	m.TakeRemnants()
	m.parkOrphans()
	m.restoreWrappers(now)
}

// Mend writes a bundle over its damaged record.
func (m *Mender) Mend(now mono.Time, b *wire.Bundle) {
	if err := m.Store.Mend(m.Graph.Gate.Redacted(b)); err != nil {
		if errors.Is(err, store.ErrMendedInVain) && !slices.Contains(m.inVain, b.ID) {
			if len(m.inVain) == 0 {
				m.mendAgainAt = now.Add(mendAgainAfter)
			}
			m.inVain = append(m.inVain, b.ID)
		}
		m.Member.ReviewIn(retryAfter)
		return
	}
	if m.Member.ReviewIn(mendBatch); !m.Store.IsDamaged(b.ID) { // one of another length waits for a commit to copy its segment
		m.Member.Mended()
	}
}

// UnconfirmedIsDamaged reports whether a damaged record is recent enough to hold an unconfirmed message of this
// member's. Then it may be the only copy, and a new message that followed it would reach nobody.
func (m *Mender) UnconfirmedIsDamaged() bool {
	damaged := m.Store.Damaged()
	if len(damaged) == 0 {
		return false
	}
	oldest := m.Outbox.List(outbox.OnlyUnconfirmed, wire.ID{}, 1)
	return len(oldest) > 0 && slices.MaxFunc(damaged, wire.ID.Compare).Height >= oldest[0].ID.Height
}

// GaveUp is called once id is given up, before what waited for it is delivered.
func (m *Mender) GaveUp(now mono.Time, id wire.ID) {
	if m.Store.IsDamaged(id) {
		if !m.Store.IsDamaged(m.condemned) || id.Compare(m.condemned) < 0 {
			m.condemned = id
		}
		m.cutAt = now
	}
	m.Member.ReviewIn(0)
}

// CutAt returns when the log is to be cut back.
func (m *Mender) CutAt() mono.Time {
	switch {
	case m.Store.Lost():
		return mono.LongAgo
	case m.Store.IsDamaged(m.condemned):
		return m.cutAt
	}
	return mono.Never
}

// Condemned returns the record before which that is, unless the store has lost more.
func (m *Mender) Condemned() wire.ID { return m.condemned }
