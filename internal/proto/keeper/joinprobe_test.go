package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/engine"
)

// crowdSize is the size from which these tests' members follow. The mesh then keeps a core of about eight.
const crowdSize = frame.MaxNames

// keptCrowd returns the members of a channel with no introducer, who are too many to list, and a message of its history.
func (w *world) keptCrowd() (members []member, history wire.ID) {
	members = []member{w.attached(1)}
	history = members[0].keep("history")
	for len(members) < crowdSize+12 {
		members = append(members, w.invited(1))
	}
	for _, n := range w.nodes {
		n.SetFollowFrom(crowdSize * 2 / 3) // the census is an estimate
	}
	w.run(30 * time.Second)
	return members, history
}

// newcomer joins with an invite that names the keepers, and a member.
func (w *world) newcomer(host member) member {
	m := member{phone: w.newNode()}
	m.phone.start()
	settings := engine.Settings{Secret: secret(1), Invited: true}
	settings.Members = append(settings.Members, host.phone.addr)
	for _, k := range w.keepers {
		settings.Keepers = append(settings.Keepers, k.listed())
	}
	m.phone.Join(w.now, settings, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	w.within(time.Second, "the join", func() bool { return m.Channel != nil })
	return m
}

func (m member) joined() bool { return m.Fleet() != nil && !m.Settings().Joining && m.Status().Synced }

func TestKeepersEndTheJoinsOfACrowdAndAreNotNeededAfterwards(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	members, history := w.keptCrowd()
	if followers := slices.DeleteFunc(slices.Clone(members), member.linked); len(followers) < len(members)/3 {
		t.Errorf("with no introducer only %d of %d members follow", len(followers), len(members))
	}

	first, meshPackets := w.nodes[len(w.nodes)-1].addr.Addr().Next(), 0
	w.drop(func(p packet) bool {
		if !p.from.Addr().Less(first) && !session.Owns(p.data) {
			meshPackets++
		}
		return false
	})
	invited := w.newcomer(members[0])
	w.within(time.Second, "the invited member's join", invited.joined)
	attached := w.attached(1)
	w.within(time.Second, "the attaching member's join", attached.joined)
	if !invited.Had(history) || !attached.Had(history) || meshPackets > 0 {
		t.Errorf("they have the history: %v and %v, and sent %d packets of the mesh", invited.Had(history), attached.Had(history), meshPackets)
	}

	w.run(time.Second)
	for _, k := range w.keepers {
		k.cutOff = true
	}
	attached = attached.restart() // it knows of the others only what it has stored
	said, answered := attached.send("anyone?"), members[1].send("yes")
	everyone := append(members, invited, attached)
	w.reaches(30*time.Second, said, everyone...)
	w.reaches(30*time.Second, answered, everyone...)
	w.within(30*time.Second, "the confirmation", func() bool { return attached.State(said) == engine.StateConfirmed })
}

func TestANewcomerJoinsThroughMembersIfItsKeepersAreDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	history := ann.keep("history")
	for _, k := range w.keepers {
		k.cutOff = true
	}
	w.reaches(2*time.Second, history, w.newcomer(ann))
}

func TestANewcomerToASmallChannelMeetsItsMembersAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := w.newcomer(ann)
	w.within(300*time.Millisecond, "the link", func() bool {
		return slices.ContainsFunc(bob.Status().Neighbours, func(n engine.Neighbour) bool { return n.Key == wire.KeyOf(ann.phone.key) })
	})
}

func TestNewcomersWithNoIntroducerFindEachOtherWhenTheFleetDies(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	members, _ := w.keptCrowd()
	var newcomers []member
	for range 6 {
		m := w.newcomer(members[0])
		w.within(time.Second, "the join", m.joined)
		newcomers = append(newcomers, m)
	}
	w.sleep(members...)
	w.cutOffKeepers(true)
	newcomers[3] = newcomers[3].restart()
	for _, m := range newcomers {
		w.reaches(30*time.Second, m.send("anyone?"), newcomers...)
	}
}
