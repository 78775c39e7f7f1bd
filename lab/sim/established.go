package sim

import (
	"crypto/ed25519"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// Without chaos an owned channel is older than the run: those that are in it from the start hold each other's joins. They
// share one copy, since 20,000 of their own would take over 200 GB. A newcomer, a wiped phone and a keeper fetch their own.

// establish returns those records, or nil.
func (r *run) establish(room *room) *policy.Shared {
	ownership := room.settings.Owned
	if ownership == nil || r.chaos != (Chaos{}) {
		return nil
	}
	state := policy.New(ownership.Owner)
	for _, grant := range ownership.Records(room.id) {
		state.Add(grant)
	}
	for _, phone := range room.members {
		if seed := r.plan.KeySeed(int(phone)); !r.schedule.Joiner(int(phone)) {
			state.Add(ownership.Join(room.id, ed25519.NewKeyFromSeed(seed[:])))
		}
	}
	return state.Shared()
}

// established is the member's engine.Config.Established.
func (m *member) established(channel wire.ChannelID) *policy.Shared {
	state := m.seat(channel).established
	if state == nil || m.run.schedule.Joiner(m.index) || slices.ContainsFunc(m.run.schedule.Hits, func(hit plan.Hit) bool {
		return hit.Node == m.index && hit.Kind == scenario.Wipe && hit.At <= m.clock
	}) {
		return nil
	}
	return state
}
