package broadcast

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A slot is one stripe of each bundle, to one child. A relay also needs further copies of its own stripe, and
// deepens its colour's tree, so a channel does best with few relays that are near and strong. The others retire,
// and become leaves.

// role is the member's part in a stream.
type role struct {
	// ready says that the member keeps the links and the orders that stripes need, and relays that it is no leaf.
	ready, relays bool
	// lively says that it chooses ties even if it is not ready.
	lively bool
	// settled says that it has been ready for long enough to have found what links there are.
	settled bool
	readyAt mono.Time
	// spent says that it pushes no whole bundles of others.
	metered, spent bool
	// heavy says that the node's streams together are far above the peak rate.
	heavy bool
	// surging says that a stream somewhat above that rate has made pieces queue.
	surging bool
	// outclassed says that it could not publish the stream, whereas most neighbours could.
	outclassed bool
	// hosts says that it has children behind a symmetric NAT.
	hosts bool
	// retired says that better siblings do its work.
	retired bool
	// since is when the grounds for retired were last in doubt.
	since mono.Time
}

// plannedSlots returns the slots that an uplink is good for at the peak rate.
func plannedSlots(uplink pace.Uplink) int {
	return int(min(uplink.Proven/surge, comfortable*allowedPart*uplink.Rate, comfortable*pace.Allowance) / peakSlot)
}

// scarceSlots is the same for children that can reach few others. For them a server gives all that it has.
func scarceSlots(uplink pace.Uplink) int {
	return max(plannedSlots(uplink), int(usable*(uplink.Proven-phoneUplink)/peakSlot))
}

func (s *Spreader) chooseRole(now mono.Time) {
	r, uplink := &s.role, s.out.Uplink()
	busy := s.setting.Crewed || !s.due(now, s.traffic.busyAt.Add(busyHold))
	ready := s.rehearsing(now) || busy
	if ready != r.ready {
		if r.settled {
			s.start.links = len(s.group.Peers())
		}
		*r = role{ready: ready, readyAt: now, since: now}
	}
	r.lively = s.lively(now) && !s.small() // among so few, a miss at one member is a large share of the channel
	// A member that is spent stays so until its uplink has room for twice as much.
	pushing := (ties - 1) * s.soloRate(now)
	weak := uplink.Limited && (pushing > usable*uplink.Share || r.spent && 2*pushing > usable*uplink.Share)
	r.metered, r.spent = uplink.Metered, uplink.Metered || weak
	r.surging = s.stream.quick.Rate(now, streamMemory) > surgingSlot && (r.surging || s.out.Wait(now, pace.Relay) > s.hop())
	r.heavy = r.surging || s.slotRate(now)*uplink.Rate > heavySlot*uplink.Share
	s.wishes.Demand, s.wishes.Members = mesh.Idle, s.setting.Members
	s.wishes.Talking = !ready && s.talking(now)
	s.measure(uplink)
	if !ready {
		return
	}
	r.outclassed = s.outclassed(now, uplink)
	// The uplink may have changed during a rest. It is measured again once the stream's first seconds are over.
	if !r.metered && !s.group.Symmetric() && (s.setting.Crewed || s.Streaming(now)) && s.due(now, r.readyAt.Add(news)) {
		s.out.Probe(now, max(phoneUplink, s.scarceDemand()))
	}
	r.settled = r.settled || s.hop() > 0 && (s.linked() || s.due(now, r.readyAt.Add(settling*s.hop())))
	if !busy { // members at rest all pass for relays, so a rehearsal is one of relays
		r.retired, r.since = false, now
	} else if s.surplus() == r.retired {
		r.since = now
	} else if r.retired && (s.wishes.Short || r.heavy) && s.Streaming(now) || s.due(now, r.since.Add(s.notice())) {
		r.retired, r.since = !r.retired, now
	}
	r.relays = !r.retired && !r.metered && !s.setting.Reserved && !s.setting.Abstains && !s.group.Symmetric()
	if s.wishes.Demand = mesh.Leaf; r.relays {
		s.wishes.Demand = mesh.Ready
	}
}

// outclassed reports whether the uplink has proved too thin for one copy of the stream's seeds, and most neighbours have
// several times as much. It stays so when the stream falters, which may be its own doing. The bound is half as much again as
// the seeds of a stream at its peak, because the first estimate after an uplink has shrunk is two or three times too high.
func (s *Spreader) outclassed(now mono.Time, uplink pace.Uplink) bool {
	if !uplink.Limited || !s.role.outclassed && uplink.Proven > piece.Stripes*max(s.slotRate(now), heavySlot) {
		return false
	}
	stronger := 0
	for _, peer := range s.group.Peers() {
		if s.links.At(peer).heard.Standing.Uplink > 4*uplink.Proven {
			stronger++
		}
	}
	return 2*stronger > len(s.group.Peers())
}

// notice returns how long the grounds for a change of role must last. A relay that retires leaves its children a stripe short
// for a second or two, which parity covers only for a few stripes. So the colours take turns, unless a sibling is far stronger.
func (s *Spreader) notice() time.Duration {
	stronger := func(peer *mesh.Peer) bool { return s.links.At(peer).heard.Standing.Slots > 2*s.standing.Slots }
	if s.role.retired || slices.ContainsFunc(s.stream.siblings, stronger) {
		return news
	}
	return news + time.Duration(s.group.Colour())*news/4
}

// scarceDemand returns the uplink that would leave room for as many again of the neighbours that can reach few others.
func (s *Spreader) scarceDemand() float64 {
	symmetric := 0
	for _, peer := range s.group.Peers() {
		if peer.Symmetric {
			symmetric++
		}
	}
	return float64(2*symmetric*piece.Stripes) * peakSlot
}

// measure updates the standing, but only by changes that are worth telling.
func (s *Spreader) measure(uplink pace.Uplink) {
	rtts := make([]time.Duration, 0, 64)
	for _, peer := range s.group.Peers() {
		// All are compared by their round trips to relays, if they have any.
		if peer.Relays && !peer.Relayed && len(rtts) < cap(rtts) {
			rtts = append(rtts, peer.MinRTT())
		}
	}
	if peers := s.group.Peers(); len(rtts) == 0 && len(peers) > 0 {
		rtts = append(rtts, peers[0].MinRTT())
	}
	if slices.Sort(rtts); len(rtts) > 0 {
		follow(&s.standing.Near, max(time.Millisecond, rtts[len(rtts)/2].Truncate(time.Millisecond)), 16)
	}
	if uplink.Metered {
		uplink.Proven = min(uplink.Proven, meteredUplink)
	}
	follow(&s.standing.Uplink, float64(int(uplink.Proven/1000)*1000), 8)
	followLoss(&s.standing.Loss, s.group.LossIn())
	follow(&s.standing.Slots, plannedSlots(uplink), 8)
}

// follow sets told to value if they differ by over one part in so many.
func follow[T int | float64 | time.Duration](told *T, value, parts T) {
	if max(value, *told)-min(value, *told) > *told/parts {
		*told = value
	}
}

// followLoss is follow for a share that is lost. Every neighbour must hear of a change, so small ones are left out.
func followLoss(told *piece.Loss, share float64) {
	if loss := piece.LossOf(share); *told == 0 || loss > *told+1 || loss+1 < *told {
		*told = loss
	}
}

// queueing is how long a stripe waits at a relay with a full load: half of a round of its children.
func queueing(standing frame.Standing) time.Duration {
	const halfRound = 12_000 // bytes
	return mono.Seconds(halfRound / cmp.Or(standing.Uplink, pace.Allowance))
}

// lag is what a relay adds to a stripe's way: its access delay twice, and its queue.
func lag(standing frame.Standing) time.Duration { return standing.Near + queueing(standing) }

// surplus reports whether the member's colour can do without it. A relay is surplus if its better siblings
// have slots for the load of all. A leaf stays so while a relay of its colour has a slot for it. A small channel
// and a heavy stream need everybody.
func (s *Spreader) surplus() bool {
	load, better, served, full := s.standing.Load, 0, false, 0
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		theirs := l.heard.Standing
		if peer.Symmetric && l.granted != 0 && s.standing.Slots >= leastStripes {
			return false // siblings behind NAT could not take this child
		}
		if peer.Relays && l.offered() == 0 {
			full++
		}
		if peer.Colour != s.group.Colour() || peer.Relayed || peer.Trunk() {
			continue
		}
		if load += theirs.Load; !peer.Relays || l.use == mesh.Useless {
			continue
		}
		if theirs.Load > theirs.Slots && 2*theirs.Slots < s.standing.Slots {
			return false // a far weaker relay is overloaded, and can retire only if this member relays
		}
		served = served || comfortable*float64(theirs.Load) <= float64(theirs.Slots)
		if cmp.Or(cmp.Compare(lag(theirs), lag(s.standing)), slices.Compare(peer.Key[:], s.node.Key[32:])) < 0 {
			better += min(theirs.Slots, pace.Allowance/peakSlot) // no one sibling's word retires a whole colour
		}
	}
	if s.role.heavy || s.small() || s.wishes.Short || full > len(s.group.Peers())/4 {
		return false
	}
	if s.role.retired {
		return served
	}
	return s.standing.Uplink > 0 && better > 0 && comfortable*float64(better) >= float64(load)
}

// room returns the bytes a second that this channel may plan to send. An uplink that has not been measured is
// taken to carry the allowance.
func room(uplink pace.Uplink) float64 {
	rate := uplink.Proven
	if rate < measuredUplink {
		rate = max(rate, min(uplink.Rate, pace.Allowance))
	}
	return usable * rate * uplink.Share / uplink.Rate
}

// bounded returns how much of so many bytes a second the member may spend on the stream.
func (s *Spreader) bounded(rate float64) float64 {
	return min(rate, cmp.Or(s.setting.StreamRate, rate))
}

// budget returns how many slots the uplink carries at the stream's present rate: for children that can reach
// few others, and for any.
func (s *Spreader) budget(now mono.Time) (scarce, ordinary int) {
	uplink, rate := s.out.Uplink(), max(1, s.slotRate(now))
	free := (s.bounded(room(uplink)) - s.stream.seeded.Rate(now, streamMemory)) / rate
	if s.role.relays {
		free--
	}
	if s.setting.Abstains {
		free = 0
	} else if s.role.metered {
		free = min(free, piece.Stripes)
	}
	allowed := allowedPart * pace.Allowance * uplink.Share / uplink.Rate / rate
	return int(min(free, max(allowed, float64(scarceSlots(uplink))))), int(min(free, max(allowed, float64(plannedSlots(uplink)))))
}

// grant shares the slots among the orders. Children that can reach few others come first. Within each kind
// the shares are max-min fair, so no child can use up a relay by ordering much.
func (s *Spreader) grant(now mono.Time) {
	scarce, ordinary := s.budget(now)
	// Children that can reach few others cannot move when a burst comes. So their parents leave them room beforehand,
	// by taking no more than a fair part of them, and of the others.
	if s.role.hosts = !s.small() && slices.ContainsFunc(s.stream.children, func(c child) bool { return c.peer.Symmetric }); s.role.hosts {
		scarce = min(scarce, s.fairSlots(func(peer *mesh.Peer) bool { return peer.Public }))
		ordinary = min(ordinary, s.fairSlots(func(peer *mesh.Peer) bool { return peer.Colour == s.group.Colour() && !peer.Symmetric }))
	}
	// Relays of a rare colour, and weak ones, would otherwise be full before a burst begins.
	if !s.small() && s.Streaming(now) {
		ordinary = min(ordinary, max(int(float64(ordinary)/surge), s.fairSlots(func(peer *mesh.Peer) bool { return peer.Relays })))
	}
	scarceLoad := s.share(true, scarce)
	load := s.keepToSiblings(scarceLoad + s.share(false, ordinary-scarceLoad))
	follow(&s.standing.Load, load, 4)

	st := &s.stream
	clear(st.children) // or their spare room would keep closed links in memory
	clear(st.siblings)
	st.children, st.siblings = st.children[:0], st.siblings[:0]
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		if l.granted != 0 && l.use == mesh.Unused && (s.role.relays || peer.Symmetric) {
			l.use = mesh.Used
		}
		sibling := s.isSibling(peer)
		if sibling {
			st.siblings = append(st.siblings, peer)
		}
		if l.granted != 0 {
			st.children = append(st.children, child{peer, l.granted, l.heard.Misses, sibling})
		}
	}
	// The farthest are sent to first, which evens out the arrivals.
	slices.SortStableFunc(st.children, func(a, b child) int { return cmp.Compare(b.peer.RTT(), a.peer.RTT()) })

	w := &s.wishes
	switch w.Slots, w.Free, w.Full = 0, 0, load >= ordinary; {
	case s.tier.trunk:
		w.Full = true
	case s.role.ready && s.role.relays:
		w.Slots, w.Free = scarceSlots(s.out.Uplink()), min(s.standing.Slots, ordinary)-load
	case s.setting.Reserved && !s.role.metered: // the crew is public, and symmetric phones may have few others
		w.Slots = scarceSlots(s.out.Uplink())
	}
	if w.Scarce = w.Slots - scarceLoad; s.Streaming(now) && w.Slots > 0 {
		w.Scarce = scarce - scarceLoad
	}
}

// fairSlots returns this member's part of the load that it shares with some neighbours, going by their uplinks.
// It is never less than what the member can supply with ease.
func (s *Spreader) fairSlots(shares func(*mesh.Peer) bool) int {
	load, uplink := float64(s.standing.Load), max(s.standing.Uplink, 1)
	for _, peer := range s.group.Peers() {
		if theirs := s.links.At(peer).heard.Standing; shares(peer) && !peer.Doubted && peer.Demand() != mesh.Carrier {
			load, uplink = load+float64(theirs.Load), uplink+theirs.Uplink
		}
	}
	return max(scarceSlots(s.out.Uplink()), 1+int(fairSlack*load*s.standing.Uplink/uplink))
}

func (s *Spreader) isSibling(peer *mesh.Peer) bool {
	return peer.Relays && peer.Colour == s.group.Colour() && !peer.Relayed
}

// share grants up to so many slots to the children of one kind, and returns how many it has granted.
func (s *Spreader) share(symmetric bool, slots int) (granted int) {
	// atLeast[n] counts the children that want over n stripes.
	var atLeast [piece.Stripes]int
	held := 0
	for _, peer := range s.group.Peers() {
		if l := s.links.At(peer); peer.Symmetric == symmetric && !peer.Relayed {
			for n := range l.heard.Stripes.Len() {
				atLeast[n]++
			}
			held += (l.granted & l.heard.Stripes).Len()
		}
	}
	// The rate is noisy, and a child that loses its slot must find another. So grants may stand a little over.
	left, each := max(slots, min(held, slots+slots/8)), 0
	for ; each < piece.Stripes && atLeast[each] <= left; each++ {
		left -= atLeast[each]
	}
	level := 0 // a share that all could have
	for room := slots; level < piece.Stripes && atLeast[level] > 0 && atLeast[level] < room; level++ {
		room -= atLeast[level]
	}
	// What is left of a round goes to those that have it already, and then to the oldest links.
	for _, incumbents := range [...]bool{true, false} {
		for _, peer := range s.group.Peers() {
			l := s.links.At(peer)
			if peer.Symmetric != symmetric || peer.Relayed || (l.told.Granted.Len() > each) != incumbents {
				continue
			}
			count := each
			if left > 0 && l.heard.Stripes.Len() > each {
				count, left = count+1, left-1
			}
			l.granted = some(l.heard.Stripes, count, piece.Set(0).With(s.group.Colour()), l.told.Granted)
			granted += l.granted.Len()
		}
	}
	// A child may claim what nobody has, or else as much as the others have.
	for _, peer := range s.group.Peers() {
		if l := s.links.At(peer); peer.Symmetric == symmetric {
			offered := l.granted.Len() + (1<<bits.Len(uint(max(0, slots-granted))))/2
			if granted >= slots {
				offered = max(offered, level)
			}
			l.withheld = uint8(max(0, piece.Stripes-offered))
		}
	}
	return granted
}

// some returns up to count of the stripes: first those that are in best, and then those in good.
func some(stripes piece.Set, count int, best, good piece.Set) (chosen piece.Set) {
	for _, tier := range [...]piece.Set{best, good, piece.All} {
		for tier &= stripes &^ chosen; tier != 0 && chosen.Len() < count; tier &= tier - 1 {
			chosen = chosen.With(bits.TrailingZeros16(uint16(tier)))
		}
	}
	return chosen
}
