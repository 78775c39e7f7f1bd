package engine

import (
	"errors"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/holdings"
	"kestrel.example/skein/internal/proto/shared/commits"
)

// farewells is how often the last frame of a member is sent, since nobody can ask for it again.
const farewells = 3

// Depart leaves the channel as soon as it owes nothing, since a saved message is resent until it is
// confirmed. Until then Settings.Departing is set, across restarts, and Join calls the departure off.
// The next commit stores that, or deletes the channel: see [Channel.AfterCommit]. If it cannot, the caller may take the
// departure back with stay.
func (c *Channel) Depart(now mono.Time) (stay func(now mono.Time)) {
	n, before := c.node, c.settings
	n.now = now
	c.amend(func(s *Settings) {
		s.Departing, s.Paused = true, false
		s.ReleaseCreateKey()
	})
	n.departing = append(n.departing, c)
	c.askFloors()
	c.logConfirmed()
	c.memberList.SetLeaving(now, true)
	if c.Owes() {
		n.connect(now)
	}
	n.settle()
	return func(now mono.Time) {
		n.now = now
		c.amend(func(s *Settings) { s.Departing, s.Paused, s.CreateKey = false, before.Paused, before.CreateKey })
		c.memberList.SetLeaving(now, false)
		c.fleetClient.Restore(before.Fleet.Subscription)
		n.connect(now)
	}
}

// AfterDeparture has done called once the channel's files are deleted, or with the reason why they are not. It reports whether
// that may be soon: the member waits only for a neighbour or an introducer to answer. Done must not call the node.
func (c *Channel) AfterDeparture(done func(error)) (soon bool) {
	c.handedOn = done
	return c.outbox.Unconfirmed() == 0 && (len(c.peers()) > 0 || c.Owes() && c.group.TakingHeadcount())
}

// Owes reports whether the member has something that must reach a member that is staying, or the keepers, before it is deleted.
func (c *Channel) Owes() bool {
	return !c.left && (c.fleetClient.Subscribed() || c.fleetClient.MayHoldLastRecords(c.memberList.IsCrowd() || len(c.memberList.Staying()) > 0) || !c.memberList.Released())
}

// OwedBesideOutbox is [fleetclient.Client.Owed].
func (c *Channel) OwedBesideOutbox() int { return c.fleetClient.Owed(c.ExpectsFleet(c.now()) > 0) }

// ReachesOthers reports whether the member has a neighbour, or keepers that may yet answer.
func (c *Channel) ReachesOthers() bool {
	return len(c.peers()) > 0 || c.Visits() && !c.client.LooksInVain()
}

// Unserved counts the known members that a leaver may be keeping its copy for, and those of them that a restore or another
// folder at their address has replaced.
func (c *Channel) Unserved() (members, replaced int) { return c.memberList.Unserved() }

// sayFarewell tells the neighbours who else is in the channel, so that they can take this member off their member lists.
func (c *Channel) sayFarewell() {
	for _, p := range c.peers() {
		for _, farewell := range slices.Repeat(c.memberList.Farewell(p), farewells) {
			c.group.Send(c.now(), p, farewell)
		}
	}
}

// finishDeparture leaves a departing channel that owes nothing more, and returns the task that deletes it, or nil.
func (n *Node) finishDeparture() *commits.Task {
	n.departing = slices.DeleteFunc(n.departing, func(c *Channel) bool { return c.left || !c.settings.Departing })
	for _, c := range n.departing {
		if !c.Owes() {
			return c.leave(func(err error) {
				if c.handedOn != nil {
					c.handedOn(err)
				}
			})
		}
	}
	return nil
}

// Leave leaves a channel, whatever it still owes, and calls done once its history and its outbox are deleted. The
// channel may be one that is set aside. Done is never called if the node closes first.
func (n *Node) Leave(now mono.Time, id wire.ChannelID, done func(error)) {
	n.now = now
	n.commits.Enqueue(func() *commits.Task {
		if c := n.Channel(id); c != nil {
			return c.leave(done)
		}
		task := n.folder.DeleteUnopened(id, done)
		if task == nil {
			done(ErrLeft)
		}
		return task
	})
}

// leave closes the channel, and returns the task that deletes it. No commit may be running.
func (c *Channel) leave(done func(error)) *commits.Task {
	n, waiting := c.node, c.writer.TakeWaiting()
	c.sayFarewell()
	c.store.ReleaseRoom()
	former, readErr := c.former()
	closeErr := c.close()
	c.group.Leave(n.now)
	n.Directory.Drop(c.group)
	n.delist(c)
	c.emit(Event{Kind: Left})
	n.settle()
	return n.folder.Delete(c.id, c.settings.Name, func() (folder.Former, error) { return former, readErr }, func(err error) {
		commits.Notify(append(waiting, forApp(done)), errors.Join(closeErr, err))
	})
}

// former returns what the folder keeps when it leaves.
func (c *Channel) former() (former folder.Former, err error) {
	former = c.held.Former(holdings.Departure{Self: c.node.Key(), Matched: c.syncer.Matched(), LastCopy: c.leavesLastCopy()})
	former.Holders, former.Farewell = c.memberList.HoldersOf(former.Awaited, c.history.FloorOf, c.recovery.UnknownHolders()), c.fleetClient.Part()
	former.Keys, err = c.store.KeepKeys(c.settings.ConfirmedEarly)
	return former, err
}

// askFloors has the neighbours of a leaver say whether its heads have expired there too, which they do not tell unasked.
// The departure does not wait for that.
func (c *Channel) askFloors() {
	if slices.ContainsFunc(c.store.Heads(), c.held.Trimmed) {
		c.syncer.Request(c.now())
	}
}

// leavesLastCopy reports whether a departure ends because no member stays. One that declines the log may hold its heads.
func (c *Channel) leavesLastCopy() bool {
	stays := func(p *mesh.Peer) bool { return !c.memberList.Gone(p.Contact().ID) }
	return c.settings.Departing && !c.Owes() && !c.memberList.Inherited() && !c.unreached() && !slices.ContainsFunc(c.peers(), stays)
}
