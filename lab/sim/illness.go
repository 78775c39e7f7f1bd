package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// This file draws half-dead keepers. One that is ill may be as useless as a dead one, and must be no worse. So the judge
// takes it for a frozen one.

// An illness begins in the sending period. The longest outlasts stuckAfter.
const shortestIllness, longestIllness = 4 * time.Second, 150 * time.Second

// ailment is what is wrong with an ill keeper.
type ailment uint8

const (
	slowSyncs ailment = iota
	slowReads
	slowEngine
	cutFromSiblings
	cutFromPhones
)

var ailmentNames = []string{"slow syncs", "slow reads", "a slow engine", "a cut from its siblings", "a cut from the phones"}

// drawnAilments lists them as often as each is to be drawn.
var drawnAilments = []ailment{slowSyncs, slowSyncs, slowReads, slowReads, slowEngine, slowEngine, slowEngine, cutFromSiblings, cutFromSiblings, cutFromPhones}

// illness is one keeper's ailment, and when it has it.
type illness struct {
	ailment     ailment
	from, until mono.Time
	// each is how long one sync, read or step takes. If that is the illness's whole length, it hangs.
	each time.Duration
	// A cut drops the packets to a deaf keeper, and those from a mute one.
	deaf, mute bool
	// restarts is true if the keeper is killed as the illness begins, and starts again at once.
	restarts bool
}

// illKeepers follows the drawing of the fleet. One ill keeper does most harm to members that stay awake, write nothing and have no links.
// So most runs have such members, and no further faults of keepers, after which they would link.
func (d dice) illKeepers(s *scenario.Scenario, chaos *Chaos) {
	if chaos.IllKeepers = 1 + sometimes(d, 0.2, 1); d.chance(0.3) {
		return
	}
	s.Faults = slices.DeleteFunc(s.Faults, func(f scenario.Fault) bool { return f.Who == scenario.Keepers })
	s.Channels[0].AuthorSkew, chaos.FleetChanges, chaos.FollowFrom = 3, 0, 2+d.IntN(4)
	if !s.Sleep.Brief {
		s.Sleep.Share = min(s.Sleep.Share, 0.3)
	}
	// A subscriber watches the first seat, and with spare keepers it may follow a mirror of that same seat.
	s.Keepers, chaos.Listeners = max(s.Keepers, fleet.Seats+d.IntN(5)), max(chaos.Listeners, d.scale(0.5, 1))
	if chaos.KeeperMbit > 0 {
		chaos.KeeperMbit = d.scale(1, 20)
	}
}

func (d dice) illness(s *scenario.Scenario) illness {
	lasts := d.span(shortestIllness, longestIllness)
	if d.chance(0.5) {
		lasts = longestIllness
	}
	i := illness{ailment: drawnAilments[d.IntN(len(drawnAilments))], each: lasts, restarts: d.chance(0.25)}
	i.from = s.Start().Add(time.Duration(d.Int64N(int64(s.Duration / 2))))
	i.until = i.from.Add(lasts)
	if d.chance(0.3) {
		i.each = d.span(50*time.Millisecond, 2500*time.Millisecond)
	}
	way := d.IntN(3)
	i.deaf, i.mute = way != 0, way != 1
	return i
}

func (i illness) lasts(now mono.Time) bool { return i.from <= now && now < i.until }

// delay returns how long an ailment holds up one operation that begins at a time.
func (i illness) delay(a ailment, at mono.Time) time.Duration {
	if i.ailment != a || !i.lasts(at) {
		return 0
	}
	return min(i.each, i.until.Sub(at))
}

func (i illness) String() string {
	how := fmt.Sprintf("%v each", i.each)
	if i.ailment >= cutFromSiblings {
		how = fmt.Sprintf("deaf %v, mute %v", i.deaf, i.mute)
	}
	return fmt.Sprintf("%s (%s, restarts %v) until %.3f", ailmentNames[i.ailment], how, i.restarts, time.Duration(i.until).Seconds())
}

// planIllnesses picks the keepers that fall ill. They are mostly seats of the first channel, and above all its first seat, which packs and pushes.
func (f *keeperFleet) planIllnesses() {
	r := f.run
	if r.chaos.IllKeepers == 0 {
		return
	}
	d := dice{Rand: rand.New(rand.NewPCG(uint64(r.scenario.Seed), 'i'<<8))}
	for range r.chaos.IllKeepers {
		k := f.keepers[d.IntN(len(f.keepers))]
		if d.chance(0.8) {
			k = f.at(hostIndex(f.list.Seats(r.rooms[0].id)[sometimes(d, 0.5, d.IntN(fleet.Seats))].Addr.Addr()))
		}
		if k.patient == nil {
			k.fallIll(d.illness(r.scenario))
		}
	}
	r.passes = func(from, to int, now mono.Time) bool {
		return r.schedule.Passes(from, to, now) && !f.cuts(from, to, now)
	}
}

func (k *keeperHost) fallIll(i illness) {
	r := k.fleet.run
	k.becomePatient(i)
	k.fleet.healedAt = max(k.fleet.healedAt, i.until)
	r.reached["a keeper had "+ailmentNames[i.ailment]]++
	k.at(i.from, func(now mono.Time) {
		if r.trace != nil {
			_, _ = fmt.Fprintf(r.trace, "%.3f keeper %d: %v\n", time.Duration(now).Seconds(), k.index, i)
		}
		if i.restarts {
			k.stop()
		}
		k.conform(now)
	})
}

// cuts reports whether an illness drops a packet. Any host may ask.
func (f *keeperFleet) cuts(from, to int, now mono.Time) bool {
	cut := func(node, other int) (illness, bool) {
		k, ailment := f.at(node), cutFromPhones
		if f.run.plan.Keeper(other) {
			ailment = cutFromSiblings
		}
		if k == nil || k.patient == nil || node == other {
			return illness{}, false
		}
		return k.patient.illness, k.patient.ailment == ailment && k.patient.lasts(now)
	}
	sender, senderIsCut := cut(from, to)
	receiver, receiverIsCut := cut(to, from)
	return senderIsCut && sender.mute || receiverIsCut && receiver.deaf
}

// wasIll reports whether a node is a keeper that was ill at any time from since to now.
func (f *keeperFleet) wasIll(node int, since, now mono.Time) bool {
	k := f.at(node)
	return k != nil && k.patient != nil && k.patient.from <= now && since < k.patient.until
}

// withIllnesses returns the run's faults for the judge.
func (f *keeperFleet) withIllnesses() *plan.History {
	r := f.run
	history := plan.NewHistory(len(r.hosts), slices.Clone(r.schedule.Hits))
	for _, k := range f.keepers {
		if k.patient != nil {
			history.Add(plan.Hit{Fault: len(r.scenario.Faults), Round: -k.index, Node: k.index, Kind: scenario.Pause, At: k.patient.from, End: k.patient.until})
		}
	}
	return history
}
