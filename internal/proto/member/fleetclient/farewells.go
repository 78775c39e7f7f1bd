package fleetclient

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store/disk"
)

// A node that has quit a kept channel owes the keepers the end of its subscription. One that knows of none tells them too,
// since its folder may be an old copy. Ends for a channel's former fleets go the same way: see formerfleets.go.

// maxBidding is how many farewells are on their way at once. Each has its turn for biddingTurn.
const maxBidding, biddingTurn = 64, 10 * time.Second

// After a turn in vain, a farewell rests for its age divided by restShare, since the fleet may be gone. A mere guess rests at least guessRest.
const restShare, guessRest, longestRest = 16, 10 * time.Minute, time.Hour

// upgradeWait is how soon keepers are asked again that did not know the call.
const upgradeWait = 10 * time.Minute

// Farewells brings those to the keepers. It also knows when a channel that is off the network may tell them of its pushes.
type Farewells struct {
	Lists   *Lists
	FS      disk.FS
	Commits *commits.Pipeline
	Wall    func() time.Time

	owed    []*farewell
	callers []*caller
	// awake is true unless the whole node sleeps.
	awake bool
	due   mono.Time
}

type farewell struct {
	folder.Farewell
	list *fleet.List
	// quorumCall is nil unless it is on its way, which it has been since beganAt.
	quorumCall *rpc.QuorumCall
	beganAt    mono.Time
	// againAt is when keepers that did not know the call may have been upgraded.
	againAt mono.Time
	// restsUntil ends its rest. So does a sleep for one that is known, since a push may be what wakes the node.
	restsUntil mono.Time
}

// farewellKey names a farewell. FormerFleet is zero in the one to a channel's last fleet.
type farewellKey struct {
	channel     wire.ChannelID
	formerFleet wire.Key
}

func (w *farewell) key() farewellKey { return farewellKey{w.Channel, w.FormerFleet} }

// urgent reports whether a subscription is known to be pushing. A former fleet pushes nothing for now, and may be gone for good.
func (w *farewell) urgent() bool { return w.Known && w.FormerFleet == wire.Key{} }

// caller waits for the keepers to be told of a channel's pushes.
type caller struct {
	channel wire.ChannelID
	done    func()
}

// Load takes up those that the folder has stored.
func (f *Farewells) Load() {
	f.due, f.Lists.farewells = mono.Never, f
	for _, stored := range folder.LoadFarewells(f.FS, f.Wall().Add(-push.Life)) {
		f.add(stored)
	}
}

func (f *Farewells) add(stored folder.Farewell) {
	if list, err := fleet.ParseList(stored.List); err == nil {
		f.forget(farewellKey{stored.Channel, stored.FormerFleet})
		stored.LeftAt = cmp.Or(stored.LeftAt, f.Wall().UnixMilli())
		f.owed = append(f.owed, &farewell{Farewell: stored, list: list})
	}
}

// forget ends a farewell for this run, and reports whether it was owed.
func (f *Farewells) forget(key farewellKey) bool {
	at := slices.IndexFunc(f.owed, func(w *farewell) bool { return w.key() == key })
	if at >= 0 {
		f.owed[at].hush()
		f.owed = slices.Delete(f.owed, at, at+1)
	}
	return at >= 0
}

// drop ends a farewell for good.
func (f *Farewells) drop(key farewellKey) {
	for g := range f.Lists.FleetClients {
		if g.channel() == key.channel {
			g.formerFleetEnded(key.formerFleet)
		}
	}
	if f.forget(key) {
		f.Commits.Enqueue(func() *commits.Task { // after a failure, the next start comes to the same end
			return &commits.Task{Run: func() error { return folder.RemoveFarewell(f.FS, key.channel, key.formerFleet) }, Finish: func(error) {}}
		})
	}
}

// hold takes back a channel's that is on its way, and returns it or a zero one.
func (f *Farewells) hold(channel wire.ChannelID) folder.Farewell {
	for _, w := range f.owed {
		if w.key() == (farewellKey{channel: channel}) {
			w.hush()
			return w.Farewell
		}
	}
	return folder.Farewell{}
}

func (f *Farewells) owes(channel wire.ChannelID) bool {
	return slices.ContainsFunc(f.owed, func(w *farewell) bool { return w.key() == farewellKey{channel: channel} })
}

func (w *farewell) hush() {
	if w.quorumCall != nil {
		w.quorumCall.Cancel()
		w.list, w.quorumCall = w.quorumCall.List(), nil
	}
}

// quorumCalls returns those that are on their way.
func (f *Farewells) quorumCalls() (quorumCalls []*rpc.QuorumCall) {
	for _, w := range f.owed {
		if w.quorumCall != nil {
			quorumCalls = append(quorumCalls, w.quorumCall)
		}
	}
	return quorumCalls
}

// Introducers returns those of the farewells that are on their way.
func (f *Farewells) Introducers() (names []string) {
	for _, w := range f.owed {
		if w.quorumCall != nil {
			names = append(names, w.Introducers...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Await has a channel's keepers told of a pause, its end or a departure, even if the node sleeps. It calls done once
// they have been, or do not answer one that knows of no subscription. Done must not call the node.
func (f *Farewells) Await(channel wire.ChannelID, done func()) (stop func()) {
	c := &caller{channel, done}
	f.callers = append(f.callers, c)
	f.touchFleetClients()
	return func() {
		f.callers = slices.DeleteFunc(f.callers, func(other *caller) bool { return other == c })
		f.touchFleetClients()
	}
}

func (f *Farewells) awaited(channel wire.ChannelID) bool {
	return slices.ContainsFunc(f.callers, func(c *caller) bool { return c.channel == channel })
}

// touchFleetClients has the channels that owe a word look whether they may say it.
func (f *Farewells) touchFleetClients() {
	for g := range f.Lists.FleetClients {
		if g.hasCall() {
			g.member.Touch()
			f.due = g.member.Now()
		}
	}
}

func (f *Farewells) anyFleetClient(is func(*Client) bool) bool {
	for g := range f.Lists.FleetClients {
		if is(g) {
			return true
		}
	}
	return false
}

// Deadline returns when Tick is next due.
func (f *Farewells) Deadline() mono.Time { return f.due }

// Tick goes on with the farewells. It must follow each input.
func (f *Farewells) Tick(now mono.Time, asleep bool) {
	if f.due = mono.Never; f.awake == asleep {
		f.awake = !asleep
		f.touchFleetClients()
	}
	if len(f.owed) > 0 {
		online, bidding := f.awake || f.anyFleetClient(func(g *Client) bool { return g.member.Awake() }), 0
		for _, w := range slices.Clone(f.owed) {
			if w.urgent() && !online {
				w.restsUntil = 0
			}
			switch at := max(w.againAt, w.restsUntil); {
			case now < at:
				f.due = min(f.due, at)
			case online && bidding < maxBidding || f.awaited(w.Channel) && (online || w.Known):
				bidding++
				f.bid(now, w)
			case !w.Known && w.quorumCall != nil && w.quorumCall.Stuck():
				f.rest(now, w)
			default:
				w.hush()
			}
		}
	}
	f.callers = slices.DeleteFunc(f.callers, func(c *caller) bool {
		if f.anyFleetClient(func(g *Client) bool { return g.channel() == c.channel && g.hasCall() }) ||
			slices.ContainsFunc(f.owed, func(w *farewell) bool {
				return w.Channel == c.channel && w.quorumCall != nil && (w.urgent() || !w.quorumCall.Stuck())
			}) {
			return false
		}
		c.done()
		f.touchFleetClients()
		f.due = now
		return true
	})
}

func (f *Farewells) bid(now mono.Time, w *farewell) {
	if w.quorumCall == nil {
		for g := range f.Lists.FleetClients {
			if g.channel() == w.Channel && g.wantsPushes() && g.Subscribed() && g.list.Fleet == w.list.Fleet { // it has joined again, and can offer what takes the farewell's place
				if !g.config.Settings.Fleet.Pending {
					f.drop(w.key())
				}
				return
			}
		}
		manner, mark := rpc.Guessing, push.Mark{Unit: w.Unit, Successor: w.Successor}
		if w.Known {
			manner = rpc.Amending
		}
		end := &push.Subscription{Device: f.Lists.Self, Serial: push.SerialAt(f.Wall()), Target: mark.On(push.Target{})}
		calls := rpc.Config{Outside: w.Channel, Sessions: f.Lists.Sessions(), Touch: func() {}}
		w.quorumCall, w.beganAt = rpc.Subscribe(now, calls, w.list, end, manner, push.Rider{Sweep: w.SweptAt}), now
	}
	switch list, err := w.quorumCall.Tick(now); {
	case list != nil || err != nil && !w.Known:
		f.drop(w.key())
		f.due = now
	case err != nil:
		w.hush()
		w.againAt, f.due = now.Add(upgradeWait), now
	case now.Sub(w.beganAt) < biddingTurn:
		f.due = min(f.due, w.quorumCall.Deadline(), w.beganAt.Add(biddingTurn))
	default:
		f.rest(now, w)
		f.forget(w.key())
		f.owed, f.due = append(f.owed, w), now
	}
}

func (f *Farewells) rest(now mono.Time, w *farewell) {
	rest := min(f.Wall().Sub(time.UnixMilli(w.LeftAt))/restShare, longestRest)
	if !w.Known {
		rest = max(rest, guessRest)
	}
	w.hush()
	w.restsUntil = now.Add(rest)
}
