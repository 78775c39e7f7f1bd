package keeper_test

import (
	"bytes"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// followerMbit is an uplink whose budget admits two ordinary followers of a large channel, and one frugal one more.
const followerMbit = 3.2

// addSpares lists further keepers with no seats, and gives all keepers an uplink.
func (w *world) addSpares(count int, mbit float64) []*node {
	for range count {
		w.newKeeper()
	}
	spares := w.keepers[len(w.keepers)-count:]
	w.change(func(l *fleet.List) {
		for _, k := range spares {
			l.Keepers = append(l.Keepers, k.listed())
		}
	})
	for _, k := range spares {
		k.start()
	}
	for _, k := range w.keepers {
		k.SetKeeperUplink(mbit)
	}
	w.run(3 * time.Second)
	return spares
}

// takeAllForLarge has every running node take a channel of any size for a large one.
func (w *world) takeAllForLarge() {
	for _, n := range w.nodes {
		n.SetFollowFrom(1)
	}
}

func (w *world) invited(room byte) member {
	m := member{phone: w.newNode()}
	m.phone.start()
	settings := engine.Settings{Secret: secret(room), Invited: true}
	for _, k := range w.keepers[:fleet.Seats] {
		settings.Members = append(settings.Members, k.addr)
	}
	m.phone.Join(w.now, settings, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	w.within(10*time.Second, "the fleet's list", func() bool { return m.Channel != nil && m.Fleet() != nil && !m.Settings().Joining })
	return m
}

// followers returns the members of a large channel that have had time to leave the mesh.
func (w *world) followers(count int) []member {
	members := []member{w.attached(1)}
	for len(members) < count {
		members = append(members, w.invited(1))
	}
	members[0].keep("welcome")
	w.takeAllForLarge()
	w.run(time.Minute)
	return members
}

func (m member) linked() bool { return len(m.Status().Neighbours) > 0 }

func mirrorsOf(keepers []*node, channel wire.ChannelID) []*node {
	return slices.DeleteFunc(slices.Clone(keepers), func(k *node) bool { return k.Node == nil || !k.keeper.Mirrors().Ready(k.w.now, channel) })
}

func (n *node) readers(channel wire.ChannelID) int { return n.keeper.Mirrors().Readers(channel) }

// mirrored returns all the bytes that a keeper mirrors of a channel.
func (n *node) mirrored(channel wire.ChannelID) (all []byte) {
	records, _, _ := n.keeper.Mirrors().Log(channel).Scan(0, math.MaxInt, func(wire.ID) bool { return true })
	for _, r := range records {
		all = append(all, r.Raw...)
	}
	return all
}

func (w *world) reaches(d time.Duration, id wire.ID, members ...member) {
	w.t.Helper()
	w.within(d, "the delivery", func() bool { return !slices.ContainsFunc(members, func(m member) bool { return !m.Had(id) }) })
}

func TestMirrorsComeWithTheLoadServeSleepersAndGoAfterIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	spares, ann, channel := w.addSpares(3, 2), w.attached(1), secret(1).Channel()
	var sleepers []member
	for range 12 {
		sleepers = append(sleepers, w.invited(1))
		sleepers[len(sleepers)-1].phone.Sleep(w.now)
	}
	var last wire.ID
	for range 100 { // five minutes of history
		last = ann.keep(strings.Repeat("x", 4000))
		w.run(3 * time.Second)
	}
	if len(mirrorsOf(spares, channel)) > 0 {
		t.Fatal("a channel that nobody reads has mirrors")
	}
	files, served := len(spares[0].disk.Files()), 0
	for _, m := range sleepers {
		key, ranked, read := m.phone.Key(), slices.Clone(w.list.Keepers), map[*node]bool{}
		rpc.SortByAffinity(ranked, key[:])
		ready := mirrorsOf(spares, channel)
		m.phone.Wake(w.now)
		for range time.Second / step {
			w.run(step)
			for _, k := range spares {
				read[k] = read[k] || k.readers(channel) > 0
			}
		}
		for _, k := range ready {
			if k.listed() != ranked[0] {
				continue
			}
			if served++; !read[k] {
				t.Errorf("the sleeper at %v has not read from its first choice", m.phone.addr)
			}
		}
	}
	if w.reaches(10*time.Second, last, sleepers...); served < 3 || len(mirrorsOf(spares, channel)) < len(spares) {
		t.Errorf("%d mirrors have served %d sleepers", len(mirrorsOf(spares, channel)), served)
	}
	for i, k := range spares {
		if k.Channel(channel) != nil || len(k.disk.Files()) != files || k.keeper.Status(w.now).Channels != 0 {
			t.Errorf("spare keeper %d has the files %v", i, k.disk.Files())
		}
	}
	for _, m := range sleepers {
		m.phone.Sleep(w.now)
	}
	for before, end := len(spares), w.now.Add(2*time.Minute); before > 0; w.run(time.Second) {
		count := len(mirrorsOf(spares, channel))
		if count > before || w.now > end {
			t.Fatalf("with no load, %d mirrors have become %d", before, count)
		}
		before = count
	}
	id := ann.keep("after the mirrors")
	sleepers[0].phone.Wake(w.now)
	w.reaches(time.Second, id, sleepers[0])
}

func TestFollowersNeedNoLinksAndOutliveTheirMirrors(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	spares, channel := w.addSpares(5, 2*followerMbit), secret(1).Channel()
	members := w.followers(10)
	if slices.ContainsFunc(members, member.linked) || len(mirrorsOf(spares, channel)) < 3 {
		t.Fatalf("some members have links, or there are only %d mirrors", len(mirrorsOf(spares, channel)))
	}
	w.reaches(200*time.Millisecond, members[0].send("to all"), members...)
	for _, k := range spares {
		if k.readers(channel) > 0 {
			k.Node = nil
			w.reaches(3*time.Second, members[1].send(fmt.Sprint("after the death of ", k.addr)), members...)
			k.start()
			k.SetKeeperUplink(2 * followerMbit)
			w.run(15 * time.Second)
		}
	}
	if slices.ContainsFunc(members, member.linked) {
		t.Error("the death of a mirror has sent members into the mesh")
	}
}

func TestEphemeralMessagesPassBetweenFollowersAndTheMesh(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(5, 2*followerMbit)
	members := w.followers(8)
	members[0].Stay(w.now)
	w.within(5*time.Second, "a link", members[0].linked)
	heard := map[string]int{}
	for _, m := range members {
		m.phone.onEvent = func(e engine.Event) {
			if e.Kind == engine.Ephemeral {
				heard[string(e.Payload)]++
			}
		}
	}
	must(0, members[0].SendEphemeral(w.now, []byte("from the mesh")))
	must(0, members[1].SendEphemeral(w.now, []byte("from a follower")))
	if w.run(time.Second); heard["from the mesh"] != len(members)-1 || heard["from a follower"] != len(members)-1 || members[1].linked() {
		t.Errorf("the other %d members have heard %v; the follower has linked: %v", len(members)-1, heard, members[1].linked())
	}
}

func TestFollowersBeyondTheBudgetUseTheMeshAndMeteredOnesAreTheLast(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(0, followerMbit)
	members := w.followers(12)
	for _, m := range members {
		m.phone.Sleep(w.now)
	}
	metered := members[len(members)-1]
	metered.phone.SetMetered(w.now, true)
	for _, m := range members {
		m.phone.Wake(w.now)
		w.run(3 * time.Second)
	}
	w.run(30 * time.Second)
	inMesh := func() (linked []bool) {
		for _, m := range members {
			linked = append(linked, m.linked())
		}
		return linked
	}
	first := inMesh()
	if followers := len(slices.DeleteFunc(slices.Clone(first), func(linked bool) bool { return linked })); followers < 4 || followers > 7 || metered.linked() {
		t.Fatalf("the members have links: %v", first)
	}
	for range 30 {
		if w.reaches(time.Second, members[3].send("to all"), members...); !slices.Equal(inMesh(), first) {
			t.Fatalf("members swing: first %v had links, and now %v", first, inMesh())
		}
		w.run(10 * time.Second)
	}
}

func TestTheFollowersOfOneQuietChannelLeaveRoomForThoseOfAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(0, 2*followerMbit) // each channel's followers reserve under half of that, and all together far more
	var all []member
	for room := range byte(8) {
		all = append(all, w.attached(room+1), w.invited(room+1))
	}
	w.takeAllForLarge()
	if w.run(time.Minute); slices.ContainsFunc(all, member.linked) {
		t.Error("some members have links")
	}
}

func TestAFollowerStaysOneForAsLongAsItIsAwake(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(2, 2*followerMbit)
	members := w.followers(3)
	for i := range 40 {
		w.run(14*time.Second + time.Duration(i)*50*time.Millisecond) // around the end of what a visit gets without news
		members[1].Sync(w.now)
		if w.reaches(time.Second, members[0].send("now and then"), members...); slices.ContainsFunc(members, member.linked) {
			t.Fatalf("at %v some members have links", w.now)
		}
	}
}

func TestFollowersFindEachOtherWhenTheFleetDies(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(3, 2*followerMbit)
	members := w.followers(8)
	if slices.ContainsFunc(members, member.linked) {
		t.Fatal("some members have links")
	}
	for _, k := range w.keepers {
		k.Node = nil
	}
	w.reaches(10*time.Second, members[0].send("with no keepers"), members...)
}

// ownedCrowd returns the mirrors and the followers of an owned channel.
func ownedCrowd(t *testing.T) (w ownedWorld, mirrors []*node, members []member) {
	w = newOwnedWorld(t)
	spares := w.addSpares(6, followerMbit)
	for range 6 {
		members = append(members, w.enter(w.newNode()))
	}
	w.takeAllForLarge()
	w.run(time.Minute)
	read := slices.DeleteFunc(slices.Clone(spares), func(k *node) bool { return k.readers(w.mod.ID()) == 0 })
	if len(read) < 2 || slices.ContainsFunc(members, member.linked) {
		t.Fatalf("only %d mirrors are read, or some members have links", len(read))
	}
	return w, mirrorsOf(spares, w.mod.ID()), members
}

func TestAMirrorSendsABannedFollowerNothingThatFollowsItsBan(t *testing.T) {
	t.Parallel()
	w, _, members := ownedCrowd(t)
	for len(members) > 1 {
		banned, key := members[0], members[0].phone.Key()
		members = members[1:]
		ban := func(s policy.Signer) ([]record.Draft, error) { return s.SetRole(key, record.None, nil) }
		w.mod.Moderate(w.now, nil, ban, func(err error) { must(0, err) })
		w.within(time.Second, "the ban", func() bool {
			return !slices.ContainsFunc(w.keepers[:fleet.Seats], func(k *node) bool { return k.Channel(w.mod.ID()).MayServe(key) })
		})
		id := w.mod.send("after the ban")
		w.reaches(2*time.Second, id, members...)
		if w.run(5 * time.Second); banned.Holds(id) || banned.Role() != record.None {
			t.Fatalf("the banned member holds the message: %v, and has the role %v", banned.Holds(id), banned.Role())
		}
	}
}

func TestAMirrorThatIsCutOffFromTheSeatsStopsServing(t *testing.T) {
	t.Parallel()
	w, mirrors, _ := ownedCrowd(t)
	seat := func(addr netip.AddrPort) bool {
		return slices.ContainsFunc(w.keepers[:fleet.Seats], func(k *node) bool { return k.addr == addr })
	}
	cut := mirrors[slices.IndexFunc(mirrors, func(k *node) bool { return k.readers(w.mod.ID()) > 0 })]
	w.hold = func(p packet) bool { return p.to == cut.addr && seat(p.from) }
	if w.run(2300 * time.Millisecond); cut.keeper.Mirrors().Ready(w.now, w.mod.ID()) || cut.readers(w.mod.ID()) > 0 {
		t.Error("it still serves")
	}
	if w.run(3 * time.Second); cut.keeper.Mirrors().Log(w.mod.ID()) != nil {
		t.Error("it still has its copy")
	}
}

func TestMirrorsEraseWhatTheSeatsHaveRedactedOrTrimmed(t *testing.T) {
	t.Parallel()
	w, mirrors, members := ownedCrowd(t)
	holders := func(b *wire.Bundle) int {
		return len(slices.DeleteFunc(slices.Clone(mirrors), func(k *node) bool { return !bytes.Contains(k.mirrored(w.mod.ID()), b.Messages[0].Payload) }))
	}
	old, spam, later := w.mod.Bundle(w.mod.keep("old")), w.mod.Bundle(w.mod.keep("spam")), w.mod.Bundle(w.mod.keep("later"))
	if w.run(time.Second); holders(spam) != len(mirrors) {
		t.Fatal("some mirrors lack the message")
	}
	w.redact(spam)
	if w.run(2 * time.Second); holders(spam) > 0 || holders(old) != len(mirrors) || holders(later) != len(mirrors) {
		t.Fatalf("of %d mirrors, %d have the redacted text, %d an earlier one and %d a later one", len(mirrors), holders(spam), holders(old), holders(later))
	}
	w.reaches(time.Second, w.mod.send("after the redaction"), members...)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = time.Minute })
	w.within(10*time.Minute, "the seats' trim", func() bool {
		return !slices.ContainsFunc(w.keepers[:fleet.Seats], func(k *node) bool { return k.Channel(w.mod.ID()).Bundle(later.ID) != nil })
	})
	if w.run(time.Second); holders(old)+holders(later) > 0 {
		t.Error("a mirror has what the seats have trimmed")
	}
}
