package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/lab/scenario"
)

// This file draws runs with mirrors, and checks what a mirror promises beyond the usual: it serves no key that the seats refuse,
// and no text that they have erased.

// mirrorsHeedWithin is a mirror's lease, and the stride in which that may have been given.
const mirrorsHeedWithin = 2*time.Second + stride

// Mirroring is the part of a [Chaos] that concerns mirrors.
type Mirroring struct {
	// FollowFrom, unless 0, is the size from which a channel's members follow their keepers in place of linking.
	FollowFrom int
	// LyingMirrors is the share of keepers that, as mirrors, drop some bundles and damage others.
	LyingMirrors float64
}

// mirrors draws a larger fleet, whose uplinks are so thin that even a drawn channel needs mirrors, and has those die.
func (d dice) mirrors(s *scenario.Scenario, chaos *Chaos) {
	s.Keepers += 2 + d.IntN(4)
	chaos.KeeperMbit = d.scale(0.02, 0.5)
	if d.chance(0.6) {
		chaos.FollowFrom, chaos.KeeperMbit = 2+d.IntN(4), d.scale(1, 20)
	}
	chaos.LyingMirrors = sometimes(d, 0.4, d.Float64())
	for range 1 + d.IntN(2) {
		kinds := []scenario.Kind{scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Offline}
		f := d.fault(s)
		f.Kind, f.Who, f.Count = kinds[d.IntN(len(kinds))], scenario.Keepers, 1+d.IntN(2)
		s.Faults = append(s.Faults, f)
	}
}

// liar is the codec of a keeper that lies in the channels of which it has no copy on disk.
type liar struct {
	wire.Codec
	keeper *keeperHost
}

var errLie = errors.New("the mirror drops this bundle")

func (l liar) Parse(channel wire.ChannelID, raw []byte) (*wire.Bundle, error) {
	const oneIn = 8
	b, err := l.Codec.Parse(channel, raw)
	if k := l.keeper; err != nil || k.node == nil || k.node.Channel(channel) != nil || k.inner.Mirrors().Log(channel) == nil {
		return b, err
	}
	switch b.ID.Prefix() % oneIn {
	case 0:
		return nil, errLie
	case 1:
		forged := slices.Clone(raw)
		forged[len(forged)-1] ^= 1
		return wire.Parse(channel, forged)
	}
	return b, nil
}

// mirrorWatch is what the check of one channel's mirrors remembers.
type mirrorWatch struct {
	// mirroring holds the keepers that did so at the last review.
	mirroring map[int]bool
	// servedAt is when a seat was last seen to serve each phone.
	servedAt map[int32]mono.Time
	// refused holds the keys of the phones that no seat served at the last review, while the channel had a mirror.
	refused map[int32]wire.Key
	// The seats have had the records with that digest, and nothing left to erase, since settledAt.
	digest               uint64
	settledAt, scannedAt mono.Time
}

// reviewMirrors follows each stride.
func (f *keeperFleet) reviewMirrors() error {
	for i := range len(f.rooms) {
		room := f.rooms[f.run.rooms[i].id]
		mirrors := f.noteMirrors(room)
		if room.moderated == nil {
			continue
		}
		seats := f.holdings(room)
		if err := errors.Join(f.checkMirroredBans(room, seats, mirrors), f.checkMirroredTexts(room, seats, mirrors)); err != nil {
			return err
		}
	}
	return nil
}

// noteMirrors returns the keepers that run and mirror a channel.
func (f *keeperFleet) noteMirrors(room *keptRoom) (mirrors []*keeperHost) {
	if room.mirroring == nil {
		room.mirroring, room.servedAt = map[int]bool{}, map[int32]mono.Time{}
	}
	for _, k := range f.keepers {
		is := k.node != nil && k.inner.Mirrors().Log(room.id) != nil
		switch was := room.mirroring[k.index]; {
		case is && !was:
			f.run.reached["a keeper began to mirror"]++
		case was && k.node == nil:
			f.run.reached["a mirror died"]++
		case was && !is:
			f.run.reached["a mirror was dropped"]++
		}
		if room.mirroring[k.index] = is; is && k.steps() {
			mirrors = append(mirrors, k)
		}
		if is && k.inner.Mirrors().Readers(room.id) > 0 {
			f.run.reached["a mirror was read"] = 1
		}
	}
	return mirrors
}

// mustHaveHeeded reports whether a mirror's lease from the stride after a time has ended. It runs on the mirror's own clock, which a pause may stop.
func (k *keeperHost) mustHaveHeeded(since mono.Time) bool {
	r := k.fleet.run
	return r.now.Sub(since)-r.schedule.Stood(k.index, since, r.now) >= mirrorsHeedWithin
}

// noteServing precedes each call that the engine takes, such as a mirror's report. A seat may serve, and renew leases, only between two reviews.
func (k *keeperHost) noteServing() {
	for id, room := range k.fleet.rooms {
		if k.node.Channel(id) == nil { // asking for its seat would hasten its opening
			continue
		}
		for phone, key := range room.refused {
			if c, _, refusal := k.inner.Seat(id); refusal == 0 && c.Hosted().Serves(key) {
				now := k.clock
				k.world.later(k.host, func() error {
					room.servedAt[phone] = max(room.servedAt[phone], now)
					return nil
				})
			}
		}
	}
}

func (f *keeperFleet) checkMirroredBans(room *keptRoom, seats []holding, mirrors []*keeperHost) error {
	room.refused = map[int32]wire.Key{}
	for _, phone := range room.members {
		key := room.moderated.keyOf(f.run.members[phone])
		if slices.ContainsFunc(seats, func(h holding) bool { return h.channel.Hosted().Serves(key) }) {
			room.servedAt[phone] = f.run.now
		} else if len(mirrors) > 0 {
			room.refused[phone] = key
		}
		for _, k := range mirrors {
			if k.mustHaveHeeded(room.servedAt[phone]) && k.inner.Mirrors().Serves(k.mono(), room.id, key) {
				return fmt.Errorf("at %v mirror %d serves phone %d, which no seat of channel %d has since %v", f.run.now, k.index, phone, room.index, room.servedAt[phone])
			}
		}
	}
	return nil
}

func (f *keeperFleet) checkMirroredTexts(room *keptRoom, seats []holding, mirrors []*keeperHost) error {
	now := f.run.now
	for _, h := range seats {
		if origin := h.channel.Hosted().Origin(); origin.Erasing() || origin.Erasures() != room.digest {
			room.digest, room.settledAt = origin.Erasures(), now
		}
	}
	if len(seats) == 0 || now.Sub(room.scannedAt) < time.Second {
		return nil
	}
	room.scannedAt = now
	for _, k := range mirrors {
		if !k.mustHaveHeeded(room.settledAt) || !k.inner.Mirrors().Ready(k.mono(), room.id) {
			continue
		}
		records, _, _ := k.inner.Mirrors().Log(room.id).Scan(0, math.MaxInt, func(wire.ID) bool { return true })
		for _, r := range records {
			b, _ := f.run.codec.Parse(room.id, r.Raw) // the mirror has parsed it
			for i := range b.Messages {
				switch m := &b.Messages[i]; {
				case m.Erased():
					f.run.reached["a mirror held a redacted message"] = 1
				case seats[0].state.Redacted(policy.HeaderOf(m)):
					return fmt.Errorf("at %v mirror %d still has the text of %v, which the seats of channel %d had erased by %v", now, k.index, m.ID, room.index, room.settledAt)
				}
			}
		}
	}
	return nil
}
