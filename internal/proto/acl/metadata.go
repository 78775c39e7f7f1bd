package acl

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/proto/shared/metadata"
)

// Parts returns the standing records of each tier, as keepers copy them. In an open channel each is nil.
func (g *Guard) Parts() metadata.Metadata {
	parts := make(metadata.Metadata, record.Tiers)
	for tier := range record.Tiers {
		if g != nil {
			parts[tier] = &tierPart{guard: g, tier: tier}
		}
	}
	return parts
}

type tierPart struct {
	guard *Guard
	tier  record.Tier
	// sum is the digest, as of when the exchange had that digest and there were so many joins.
	sum, digest uint64
	joins       int
}

func (t *tierPart) Digest() uint64 {
	digest, joins := t.guard.exchange.Digest(), t.guard.aclLog.Joins()
	if digest != t.digest || t.tier == record.OfJoins && joins != t.joins {
		hashes, _ := t.Items()
		t.sum, t.digest, t.joins = metadata.Sum(hashes), digest, joins
	}
	return t.sum
}

func (t *tierPart) Items() ([]uint64, func(int) []byte) {
	ids := t.guard.aclLog.Standing(t.tier)
	hashes := make([]uint64, len(ids))
	for i := range ids {
		hashes[i] = binary.BigEndian.Uint64(ids[i][:])
	}
	return hashes, func(i int) []byte { return t.guard.aclLog.Record(ids[i]).Raw }
}

func (t *tierPart) Take(items [][]byte) {
	g := t.guard
	var taken []*record.Record
	for _, raw := range items {
		if r, err := record.Parse(g.config.Channel, raw); err == nil && g.Take(r, false) {
			taken = append(taken, r)
		}
	}
	if len(taken) > 0 {
		g.exchange.Added(g.now(), taken)
		g.member.Touch()
	}
}

func (t *tierPart) Storing() bool { return t.guard.aclLog.Unsaved() }
