package fleetclient

import (
	"cmp"
	"crypto/ed25519"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/member/outbox"
)

// A record that the app has had signed is owed until two keepers have it on disk. Where there are none, or they do not
// answer, neighbours that are staying will do: as many as confirm a message, or after holdersWait just one.

const holdersWait = 2 * time.Second

// Signed counts records as owed. An Invite is not, since the invite's text carries it.
func (g *Client) Signed(records []*record.Record) {
	for _, r := range records {
		if r.Kind != record.Invite && !g.closed {
			g.settlesAt = 0
			g.config.Writer.Amend(func(s *folder.Settings) { s.OwedRecords++ })
		}
	}
}

// Moderate is [acl.Guard.Moderate], and also waits until that count is stored.
func (g *Client) Moderate(owner ed25519.PrivateKey, draft func(policy.Signer) ([]record.Draft, error), done func(error)) {
	g.member.Touch()
	err := g.config.Guard.Moderate(owner, draft, func(err error) {
		if err != nil || g.config.Settings.OwedRecords == 0 || g.closed {
			done(err)
			return
		}
		g.config.Writer.After(func(error) { done(nil) }) // the records are stored, and the node keeps trying to store the count
	})
	if err != nil {
		done(err)
	}
}

// Owed counts those records, and a subscription, its pause or its end that the keepers have yet to take.
// ExpectsFleet says that the member may yet hear of some.
func (g *Client) Owed(expectsFleet bool) int {
	s := g.config.Settings
	if g.owesWord() || g.awaitsKeepers() || expectsFleet && g.wantsPushes() {
		return s.OwedRecords + 1
	}
	return s.OwedRecords
}

// holders counts the neighbours that are staying, and those of them that have all the member's records on disk.
func (g *Client) holders() (holders, staying int) {
	return g.config.Guard.RecordSync().Holders(g.member.Stays)
}

// MayHoldLastRecords reports whether a leaver has any that no member which stays is known to have, whoever signed them.
// Absent says that such a member may be out of reach.
func (g *Client) MayHoldLastRecords(absent bool) bool {
	owes := g.config.Settings.OwedRecords > 0
	if g.config.Guard == nil || !owes && g.config.Guard.Role() == record.None {
		return false
	}
	holders, staying := g.holders()
	return owes && g.member.Client() != nil || (absent || staying > 0) && (owes || holders == 0)
}

// paidAt returns when the owed records count as with others, as things stand. It is 0 if that has yet to be decided.
func (g *Client) paidAt() mono.Time {
	v := g.member.Client()
	switch holders, staying := g.holders(); {
	case v != nil && v.RecordsKept():
	case v != nil && !v.LooksInVain() || holders == 0:
		return mono.Never
	case holders < min(staying, outbox.Quorum):
		return g.settlesAt
	}
	return mono.LongAgo
}

// presses reports whether the member needs to know who has its records.
func (g *Client) presses() bool {
	return g.config.Guard != nil && (g.config.Settings.OwedRecords > 0 || g.config.Settings.Departing)
}

func (g *Client) owedDeadline() mono.Time {
	switch {
	case g.presses() != g.pressing:
		return g.member.Now()
	case g.config.Settings.OwedRecords > 0:
		return max(g.paidAt(), g.member.Now())
	}
	return mono.Never
}

func (g *Client) tickOwed() {
	if now := g.member.Now(); g.config.Settings.OwedRecords > 0 && g.paidAt() != mono.Never {
		if g.settlesAt = cmp.Or(g.settlesAt, now.Add(holdersWait)); g.paidAt() <= now {
			g.config.Writer.Amend(func(s *folder.Settings) { s.OwedRecords = 0 })
			g.member.StatusChanged()
		}
	}
	if g.presses() != g.pressing {
		g.pressing = !g.pressing
		g.config.Guard.RecordSync().Press(g.member.Now(), g.pressing)
		if v := g.member.Client(); v != nil {
			v.Changed(g.member.Now())
		}
	}
}
