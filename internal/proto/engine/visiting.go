package engine

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/causal"
	"kestrel.example/skein/internal/proto/visit"
)

// A member that wakes in a channel with keepers is on a visit: it talks to them alone. Most wakes end within seconds, and
// links would cost more than they bring. It joins the mesh if it stays, or needs what only neighbours can do.

// longestVisit is after how long awake a member counts as staying.
const longestVisit = 20 * time.Second

// visiting is a member's part in its channel's keepers.
type visiting struct {
	visitor *visit.Visitor // nil without a fleet, and on a keeper
	// wokeAt is since when the channel has been awake, if wasAwake. OnVisit is true until it joins the mesh.
	wokeAt            mono.Time
	wasAwake, onVisit bool

	attaching
	securing
	subscribing
	pushing
	packing
	desk   *visit.Desk // on a keeper, once a visitor has come
	growth flow.Meter
	// recoverers holds a keeper's neighbours that last said that they are recovering.
	recoverers []*mesh.Peer
}

// openVisiting puts a channel that starts awake in the mesh at once.
func (c *Channel) openVisiting() {
	c.wasAwake = c.Awake()
	c.loadFleet()
	c.openPushing()
}

// meshed reports whether the channel is to have links.
func (c *Channel) meshed() bool { return c.Awake() && !c.onVisit }

// followSleep begins or ends a visit, if the channel has woken or fallen asleep.
func (c *Channel) followSleep(now mono.Time) {
	awake := c.Awake()
	if awake == c.wasAwake {
		return
	}
	if c.wasAwake, c.wokeAt = awake, now; c.visitor == nil {
		return
	}
	if c.onVisit = awake && !c.needsMesh(); awake {
		c.visitor.Wake(now)
		c.visitor.LostTouch(now)
	} else {
		c.visitor.Sleep(now)
	}
	c.touch()
}

// needsMesh reports whether the member waits for something that keepers do not give a visitor.
func (c *Channel) needsMesh() bool {
	return c.Role() == record.None || c.settings.Joining || c.settings.Departing || c.choosingStart() || c.isRecovering() || c.recovery.WaitsAsCopy() ||
		c.returned.Witnesses(nil) > 0 || len(c.mender.Wanted()) > 0
}

// stay ends a visit, if there is one, by joining the mesh.
func (c *Channel) stay() {
	if c.onVisit {
		c.onVisit = false
		c.node.placeGroups(c.now())
	}
}

// Stay is for a call of the app that needs neighbours.
func (c *Channel) Stay(now mono.Time) {
	c.node.now = now
	c.stay()
	c.node.settle()
}

// dialKeepers makes them known to the mesh. They dial no phones, and may be the only members that are awake.
func (c *Channel) dialKeepers() { c.group.AddSeeds(c.now(), mesh.Seeds{Members: c.keeperAddrs()}) }

func (c *Channel) keeperAddrs() (addrs []netip.AddrPort) {
	if list := c.Fleet(); list != nil {
		for _, k := range list.Seats(c.id) {
			addrs = append(addrs, k.Addr)
		}
	}
	return addrs
}

func (c *Channel) visitingDeadline() mono.Time {
	due := min(c.attachingDeadline(), c.subscribingDeadline())
	if c.desk != nil {
		due = min(due, c.desk.Deadline())
	}
	if len(c.unpacked) > 0 {
		due = min(due, c.packAt)
	}
	if c.pusher != nil {
		due = min(due, c.pusher.Deadline())
	}
	if c.visitor != nil {
		due = min(due, c.visitor.Deadline(), c.storeKeptAt())
	}
	if c.onVisit && !c.lingers() {
		due = min(due, c.wokeAt.Add(longestVisit))
	}
	return due
}

func (c *Channel) tickVisiting() {
	c.tickResting()
	now := c.now()
	if c.tickAttaching(); c.desk != nil && c.desk.Deadline() <= now {
		c.desk.Tick(now)
	} else if c.desk != nil {
		c.desk.TellWatchers(now)
	}
	if len(c.unpacked) > 0 && c.packAt <= now {
		c.packDeposits()
	}
	if c.pusher != nil && c.pusher.Deadline() <= now {
		c.pusher.Tick(now)
	}
	if c.visitor == nil {
		return
	}
	if c.tickSubscribing(); c.onVisit {
		for _, b := range slices.Collect(c.outbox.Unlogged) {
			if !c.holds(b.ID) {
				c.publishSolo(b)
			}
		}
	} else if len(c.peers()) == 1 { // the death of a quiet neighbour takes half a minute to show
		c.visitor.Resume(now)
	} else if len(c.peers()) > 1 && (!c.visitor.Current() || c.assuredByNeighbours()) {
		c.visitor.Relieve()
	}
	if c.visitor.Deadline() <= now {
		before := c.visitor.Progress()
		if c.visitor.Tick(now); c.visitor.Progress() != before {
			c.emit(Event{Kind: StatusChanged})
		}
	}
	if c.storeKeptAt() <= now {
		c.storeKept()
	}
	prefersMesh := !c.lingers() && (now.Sub(c.wokeAt) >= longestVisit || c.visitor.Stuck() || c.visitor.Summoned())
	if c.onVisit && (prefersMesh || c.visitor.Needed() || c.needsMesh()) {
		c.stay()
	}
}

// committedVisiting notes that more of the log or the outbox is on disk.
func (c *Channel) committedVisiting() {
	if c.visitor != nil {
		c.visitor.Changed(c.now())
	}
	if c.desk != nil {
		c.growth.Add(c.now(), streamMemory, 1)
		c.desk.Tick(c.now())
	}
	if c.pusher != nil {
		c.pusher.Tick(c.now())
	}
}

// visited is a channel as both ends of a visit see it.
type visited Channel

func (v *visited) Bundle(id wire.ID) *wire.Bundle {
	c := (*Channel)(v)
	if b, saved := c.outbox.Find(id); saved {
		return b
	}
	b := c.servable(id)
	if b == nil && len(c.store.Damaged()) > 0 { // reading it may have shown damage
		c.planUpkeep(0)
	}
	return b
}

// List may leave some out after a failed read. Those are then asked for by name.
func (v *visited) List(from wire.ID, below uint64, into []wire.ID) []wire.ID {
	ids, _ := v.store.List(from, below, into)
	return ids
}

func (v *visited) Top() uint64 { return (*member)(v).Top() }

func (v *visited) Holds(id wire.ID) bool { return (*Channel)(v).holds(id) }

func (v *visited) Gaps() []wire.ID { return v.graph.Gaps() }

func (v *visited) Settled(id wire.ID) bool { return (*member)(v).Settled(id) }

func (v *visited) FetchFrom() uint64 { return v.store.FetchFrom() }

// Fetches leaves a catch-up to the neighbours once they are at it.
func (v *visited) Fetches() bool {
	c := (*Channel)(v)
	return !c.choosingStart() && c.diskFault() == nil && (!c.fruitful() || c.fetcher.Behind() == 0)
}

func (v *visited) Papers() visit.Papers {
	if v.owned == nil {
		return nil
	}
	return v.owned.Papers()
}

// rejudging reports whether records have come whose effect the app cannot read yet.
func (c *Channel) rejudging() bool { return c.owned.Changing() }

func (v *visited) Bytes() int64 { return v.store.LogBytes() }

func (v *visited) Serves(key wire.Key) bool { return !v.cutting && (*Channel)(v).MayServe(key) }

// Spare leaves half the uplink to the mesh.
func (v *visited) Spare() visit.Spare {
	uplink := v.queue.Uplink()
	switch {
	case uplink.Metered || v.group.Symmetric() || v.settings.Departing:
		return visit.Spare{}
	case !v.onVisit:
		uplink.Rate /= 2
	}
	return visit.Spare{Rate: uplink.Rate, Public: v.group.Public(), Relays: !v.onVisit}
}

func (v *visited) Invite(visitor netip.AddrPort, rate float64) {
	n := v.node
	find := func(id wire.ChannelID) *visit.Visitor {
		if c := n.Channel(id); c != nil {
			return c.visitor
		}
		return nil
	}
	n.sessions().Handler = func(now mono.Time, r session.Request) { visit.Help(now, find, r) }
	n.sessions().Invite(n.now, visitor, rate)
}

func (v *visited) Take(from wire.Key, raws [][]byte, done func(mono.Time)) {
	c := (*Channel)(v)
	c.verify(raws, func(now mono.Time, bundles []*wire.Bundle) {
		for _, b := range bundles {
			c.arrivedByVisit(from, b)
		}
		done(now)
	})
}

// verify passes on the genuine bundles that the member lacks.
func (c *Channel) verify(raws [][]byte, done func(mono.Time, []*wire.Bundle)) {
	codec := c.node.config.Codec
	var bundles []*wire.Bundle
	for _, raw := range raws {
		if b, err := codec.Parse(c.id, raw); err != nil {
			c.counters.Rejected++
		} else if !c.holds(b.ID) || c.damaged(b.ID) {
			bundles = append(bundles, b)
		}
	}
	if c.touch(); len(bundles) == 0 {
		done(c.now(), nil)
		return
	}
	parsed := len(bundles)
	c.node.jobs.Start(offload.Job{
		Run: func() { bundles = slices.DeleteFunc(bundles, func(b *wire.Bundle) bool { return !codec.Verify(b) }) },
		Done: func(now mono.Time) {
			if c.left {
				return
			}
			c.touch()
			c.counters.Rejected += uint64(parsed - len(bundles))
			done(now, bundles)
		},
	})
}

// arrivedByVisit is arrived for a bundle that has come by no link. A keeper spreads what its visitors have written.
func (c *Channel) arrivedByVisit(from wire.Key, b *wire.Bundle) {
	if c.cutting || c.choosingStart() {
		return
	}
	now, firstHand := c.now(), from == b.Publisher && c.desk != nil
	c.noticeOwn(b)
	c.keys.Arrived(b)
	switch {
	case c.precedesStart(b):
	case !c.owned.Accepts(b, nil):
	case c.damaged(b.ID):
		c.mender.Mend(c.now(), b)
	case c.holds(b.ID):
	case len(c.settings.Format1Heads) > 0 && c.store.Doubts(b):
		c.stay()
	case firstHand && c.authors.Over(now, b):
		c.counters.Throttled++
	default:
		c.store.RecogniseOmitted(b)
		c.fetcher.Drop(b.ID)
		c.retryLaterIf(c.graph.Add(b, causal.Origin{Source: causal.Own, At: now, History: !firstHand}))
		if firstHand && c.store.Has(b.ID) {
			if c.authors.Charge(now, b); c.linksToPhones() {
				c.spreader.Publish(now, b)
				c.noteActivity(b)
			}
		}
	}
}
