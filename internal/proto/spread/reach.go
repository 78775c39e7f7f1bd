package spread

import (
	"math"
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/mono"
)

// A flood wastes most of its copies in its last hops, when nearly everybody is sending. In the first
// hops few are, so they can send to all their neighbours at little cost to the mean. So each member
// tells its neighbours a reach: send me what has come fewer hops than this. It moves the reach until it
// gets the number of copies that it wants, and those are the earliest ones.

const (
	perHop   = 16
	maxReach = perHop * float64(frame.FarHop)
	// arrival is the share of packets assumed to arrive, until copies have been counted.
	arrival = 0.85

	// A reach is adjusted once so many bundles and so much time have passed: about what an order takes to act.
	reachSample = 8
	reachPeriod = time.Second
	// reachGain is the sixteenths of a hop that one copy too few adds.
	reachGain = 3
)

// within reports whether something that has come so many hops is sent to a member with this reach.
func within(rng *rand.Rand, hop frame.Hop, reach frame.Reach) bool {
	share := int(reach) - int(hop)*perHop
	return share >= perHop || share > 0 && rng.IntN(perHop) < share
}

// flood describes a flood well enough to guess a reach for it.
type flood struct {
	members float64
	degree  int
	// seeds is how many members the source sends to.
	seeds int
}

// reach returns the reach at which members get about so many copies.
func (f flood) reach(copies float64) frame.Reach {
	members, fanOut := max(f.members, 1), arrival*float64(f.degree-1)
	if copies >= fanOut {
		return frame.Reach(maxReach)
	}
	senders, fresh, reached := members*copies/fanOut, arrival*float64(f.seeds), 0.0
	for hop := 1.0; hop < float64(frame.FarHop); hop++ {
		if reached+fresh >= senders {
			return frame.Reach(perHop * (hop + (senders-reached)/fresh))
		}
		reached += fresh
		fresh = (members - reached) * -math.Expm1(-fresh*fanOut/members)
	}
	return frame.Reach(maxReach)
}

// reachControl moves one reach. The zero value has no opinion yet.
type reachControl struct {
	reach           float64
	bundles, copies int
	depth           float64 // the hop count of first copies, in sixteenths, smoothed
	since           mono.Time
	// told and toldDepth follow reach and depth, by changes that are worth telling.
	told, toldDepth frame.Reach
}

func (r *reachControl) first(hop frame.Hop) {
	if hop == frame.FarHop {
		return
	}
	if r.depth == 0 {
		r.depth = perHop * float64(hop+1)
	}
	r.depth += (perHop*float64(hop+1) - r.depth) / 16
}

// bundle counts a bundle, and moves the reach towards the wanted copies of each.
func (r *reachControl) bundle(now mono.Time, wanted float64, guess func() frame.Reach) {
	if r.bundles++; r.bundles == 1 {
		r.since = now
	}
	if r.bundles < reachSample || now.Sub(r.since) < reachPeriod {
		return
	}
	if r.reach == 0 {
		r.reach = float64(guess())
	}
	r.reach += reachGain * (wanted - float64(r.copies)/float64(r.bundles))
	// Beyond a few hops past the first copy there is nothing more to get, and no way back in good time.
	r.reach = max(perHop, min(r.reach, maxReach, r.depth+3*perHop))
	r.bundles, r.copies = 0, 0
	if math.Abs(r.reach-float64(r.told)) > 2 {
		r.told = frame.Reach(r.reach)
	}
	if math.Abs(r.depth-float64(r.toldDepth)) > perHop/2 {
		r.toldDepth = frame.Reach(r.depth)
	}
}
