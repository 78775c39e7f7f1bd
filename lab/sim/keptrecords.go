package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
)

// A record is kept like a message: once two keepers have it on disk under one view. It then outlasts one lost folder at
// a time. No keeper acts against it once it has the record, or from heedWithin on.

const heedWithin = 5 * time.Second

type keptRecord struct {
	*record.Record
	at mono.Time
}

// holding is one running keeper's part in an owned channel.
type holding struct {
	*keeperHost
	channel *engine.Channel
	state   *policy.State
	view    fleet.View
}

// lacks is false for a record that the keeper's others have voided.
func (h holding) lacks(r keptRecord) bool {
	prospect, ok := h.state.Consider(r.Record)
	return ok && prospect.Stands
}

func (f *keeperFleet) holdings(room *keptRoom) (all []holding) {
	for _, k := range f.keepers {
		if !k.steps() || room.moderated == nil {
			continue
		}
		if c, view, refusal := k.inner.Seat(room.id); refusal == 0 {
			state, _ := c.Policy()
			all = append(all, holding{k, c, state, view})
		}
	}
	return all
}

// reviewRecords follows each stride.
func (f *keeperFleet) reviewRecords() error {
	for i := range len(f.rooms) {
		room := f.rooms[f.run.rooms[i].id]
		all := f.holdings(room)
		for j, h := range all {
			for _, other := range all[:j] {
				if err := f.compareRecords(room, h, other); err != nil {
					return err
				}
			}
			if err := f.checkServed(room, h); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *keeperFleet) compareRecords(room *keptRoom, a, b holding) error {
	if f.forfeit || !a.view.Agrees(b.view) {
		return nil
	}
	for _, r := range room.records {
		if a.lacks(r) && b.lacks(r) {
			return fmt.Errorf("at %v keepers %d and %d agree without a record of channel %d that was kept at %v", f.run.now, a.index, b.index, room.index, r.at)
		}
	}
	if a.channel.Hosted().Parts().Storing() || b.channel.Hosted().Parts().Storing() {
		return nil
	}
	for tier := range record.OfJoins {
		for _, id := range a.state.Standing(tier) {
			if b.state.Has(id) && !slices.ContainsFunc(room.records, func(r keptRecord) bool { return r.ID == id }) {
				room.records = append(room.records, keptRecord{a.state.Record(id), f.run.now})
				f.run.reached["a record was kept"]++
			}
		}
	}
	return nil
}

// unheeded reports whether a keeper lacks a ban of a key, or a redaction, that it must heed by some time.
func (h holding) unheeded(room *keptRoom, key wire.Key, by mono.Time) bool {
	return !h.fleet.forfeit && slices.ContainsFunc(room.records, func(r keptRecord) bool {
		concerns := r.Kind == record.Redact || r.Kind == record.Lower && (r.Subject == key || h.state.IsInvite(r.Subject))
		return concerns && by.Sub(r.at) >= heedWithin && h.lacks(r)
	})
}

func (f *keeperFleet) checkServed(room *keptRoom, h holding) error {
	neighbours := h.channel.Status().Neighbours
	for _, phone := range room.members {
		key := room.moderated.keyOf(f.run.members[phone])
		linked := slices.ContainsFunc(neighbours, func(n engine.Neighbour) bool { return n.Key == key })
		unheeded := h.unheeded(room, key, f.run.now)
		if unheeded {
			f.run.reached["a running keeper lacked an older ban or redaction"] = 1
		}
		if (unheeded || h.state.Bars(key)) && (linked || h.channel.Hosted().Serves(key)) {
			return fmt.Errorf("at %v keeper %d serves phone %d against a record of channel %d; linked: %v", f.run.now, h.index, phone, room.index, linked)
		}
	}
	return nil
}

// checkPush may run within a window.
func (k *keeperHost) checkPush(room *keptRoom, phone int, m *wire.Message) error {
	if room.moderated == nil {
		return nil
	}
	h := holding{keeperHost: k, channel: k.node.Channel(room.id)}
	_, h.view, _ = k.inner.Seat(room.id)
	h.state, _ = h.channel.Policy()
	key := room.moderated.keyOf(k.fleet.run.members[phone])
	if h.unheeded(room, key, k.clock) || h.state.Bars(key) || h.channel.Judge(policy.HeaderOf(m)) != (engine.Verdict{}) {
		return fmt.Errorf("at %v keeper %d pushes %v to phone %d against a record of channel %d", k.clock, k.index, m.ID, phone, room.index)
	}
	return nil
}

// unrecorded returns nil if each keeper has the kept records of its channels.
func (f *keeperFleet) unrecorded() error {
	for i := 0; i < len(f.rooms) && !f.forfeit; i++ {
		room := f.rooms[f.run.rooms[i].id]
		for _, h := range f.holdings(room) {
			if slices.ContainsFunc(room.records, h.lacks) {
				return fmt.Errorf("keeper %d lacks a kept record of channel %d: %s", h.index, room.index, h.describe())
			}
		}
	}
	return nil
}

// disowned reports whether a running member's records leave the fleet no role.
func (f *keeperFleet) disowned(channel wire.ChannelID) bool {
	return slices.ContainsFunc(f.rooms[channel].members, func(phone int32) bool {
		m := f.run.members[phone]
		if m.node == nil || m.node.Channel(channel) == nil {
			return false
		}
		state, err := m.node.Channel(channel).Policy()
		return err == nil && state.Admits(m.node.Key()) && !state.Admits(f.list.Fleet)
	})
}
