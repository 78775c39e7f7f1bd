// Package answers decides whether a member has had the messages that a new message replies to. The new message's deps
// cover the whole log, so it then follows them. An author runs it in Send.
package answers

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/store"
)

// Verdict is what is known of that.
type Verdict uint8

const (
	// Had means that it has had all, and Unknown that it has not found one.
	Had Verdict = iota
	Unknown
	// The rest concern messages that are older than its record of trimmed IDs. Only neighbours can tell, and it is
	// Unlinked, has yet to compare with them, or is Asking.
	Unlinked
	Unsynced
	Asking
	// Forgotten means that they cannot tell either, and TooMany that there are over history.MaxInquiries.
	Forgotten
	TooMany
)

// Member is what that goes by.
type Member struct {
	Store   *store.Store
	Graph   *causal.Graph
	Outbox  *outbox.Outbox
	History *history.History
	// Bypassed holds the saved messages that later ones do not depend on.
	Bypassed []wire.ID
	// OnlyVisits is true while keepers alone keep it up to date, and Synced once it has compared with neighbours.
	OnlyVisits, Synced bool
}

// Check returns the verdict on some IDs, and the one that has decided it, if any.
func (m Member) Check(now mono.Time, ids []wire.ID) (verdict Verdict, _ wire.ID) {
	inquiries := 0
	for _, id := range ids {
		switch own, _ := m.Outbox.Find(id); {
		case m.Store.Logged(id) || m.Store.Had(id) || own != nil && !slices.Contains(m.Bypassed, id):
			continue
		case m.OnlyVisits && m.Store.MayHaveTrimmed(id):
			return Unlinked, id
		case !m.Store.MayHaveTrimmed(id) || m.Graph.Holds(id) || m.Graph.Awaits(id):
			return Unknown, id
		case !m.Synced: // a restored folder may lack a message that low
			return Unsynced, id
		}
		if inquiries++; inquiries > history.MaxInquiries {
			return TooMany, id
		}
		switch m.History.Inquire(now, id, m.Store.Watermark()) {
		case history.Denied:
			return Unknown, id
		case history.Forgotten:
			return Forgotten, id
		case history.Asking:
			verdict = Asking
		}
	}
	return verdict, wire.ID{}
}
