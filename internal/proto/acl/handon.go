package acl

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// A keeper that was taken off its fleet's list has no role, so it gets no link. It hands its records on in calls instead.

// StandingRecords returns the encodings of all records that stand, the owner's first and the joins last.
func (g *Guard) StandingRecords() (raws [][]byte) {
	for tier := range record.Tiers {
		for _, id := range g.aclLog.Standing(tier) {
			raws = append(raws, g.aclLog.Record(id).Raw)
		}
	}
	return raws
}

// Passes returns the encodings of the records that let a key's messages be delivered, even if only as void ones.
func (g *Guard) Passes(author wire.Key) (raws [][]byte) {
	for _, r := range g.aclLog.Credentials(author) {
		if r.Kind != record.Lower {
			raws = append(raws, r.Raw)
		}
	}
	return raws
}

// TakeRecords stores the good ones of some records, which may come in any order. It takes void records only if one of the
// bundles that have come with them lacks its pass.
func (g *Guard) TakeRecords(raws [][]byte, bundles []*wire.Bundle) {
	needed := slices.ContainsFunc(bundles, g.lacksPass)
	var pending, taken []*record.Record
	for _, raw := range raws {
		r, err := record.Parse(g.config.Channel, raw)
		if err == nil {
			pending = append(pending, r)
		}
	}
	// A record is refused until its signer's grant is known, so each round may make more of them good.
	for before := -1; before < len(taken); {
		before = len(taken)
		pending = slices.DeleteFunc(pending, func(r *record.Record) bool {
			good := g.Take(r, needed)
			if good {
				taken = append(taken, r)
			}
			return good
		})
	}
	if len(taken) > 0 {
		g.exchange.Added(g.now(), taken)
		g.member.Touch()
	}
}

func (g *Guard) lacksPass(b *wire.Bundle) bool {
	return slices.ContainsFunc(b.Messages, func(m wire.Message) bool { return !g.aclLog.HasPass(policy.HeaderOf(&m).Seat) })
}
