package keeper_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// thinLine puts a phone behind a queue each way that holds 300 ms and three packets. Its round trip is 60 ms.
func (w *world) thinLine(phone *node, kbit int, loss float64) {
	const headers, delay = 42, 25 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	var down, up mono.Time // when each direction is free
	arrivals := map[*byte]mono.Time{}
	takes := func(bytes int) time.Duration {
		return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(kbit)
	}
	w.hold = func(p packet) bool {
		if p.to != phone.addr && p.from != phone.addr {
			return false
		}
		at, queued := arrivals[&p.data[0]]
		if !queued {
			free := &down
			if p.from == phone.addr {
				free = &up
			}
			if at = mono.Never; random.Float64() >= loss && free.Sub(w.now) < 300*time.Millisecond+takes(3600) {
				*free = max(*free, w.now).Add(takes(len(p.data) + headers))
				at = free.Add(delay)
			}
			arrivals[&p.data[0]] = at
		}
		if at == mono.Never { // the packet becomes one that nobody reads
			clear(p.data)
		} else if w.now < at {
			return true
		}
		delete(arrivals, &p.data[0])
		return false
	}
}

// manyChannels has Ann and Bob in so many kept channels. Bob sleeps, and lacks so many short messages in each.
type manyChannels struct {
	*world
	ann, bob *node
	last     map[wire.ChannelID]wire.ID
}

func newManyChannels(t *testing.T, count, lacking int) *manyChannels {
	return newWorld(t).manyChannels(count, lacking)
}

func (w *world) manyChannels(count, lacking int, introducers ...netip.AddrPort) *manyChannels {
	m := &manyChannels{w, w.newNode(), w.newNode(), map[wire.ChannelID]wire.ID{}}
	pass := w.pass(fleet.Admission{Account: "app"})
	for _, n := range []*node{m.ann, m.bob} {
		n.start()
		for i := range count {
			n.Join(w.now, engine.Settings{Secret: wire.Secret{byte(i), byte(i >> 8)}.With(wire.Sealed), Introducers: introducers}, func(c *engine.Channel, err error) { must(c, err) })
		}
		w.within(time.Minute, "the joins", func() bool { return len(n.Channels()) == count })
		for _, c := range n.Channels() {
			c.AttachFleet(w.now, pass, func(err error) { must(0, err) })
		}
		w.run(3 * time.Second)
	}
	w.run(5 * time.Second)
	m.bob.Sleep(w.now)
	for _, c := range m.ann.Channels() {
		for range lacking {
			m.last[c.ID()] = member{c, m.ann}.send(string(make([]byte, 100)))
		}
	}
	w.run(3 * time.Second)
	return m
}

func (m *manyChannels) behind() int {
	return len(slices.DeleteFunc(m.bob.Channels(), func(c *engine.Channel) bool { return c.Had(m.last[c.ID()]) }))
}

func (m *manyChannels) links() (count int) {
	for _, c := range m.bob.Channels() {
		count += len(c.Status().Neighbours)
	}
	return count
}

// open starts Bob's app anew, with its node awake, and syncs all channels.
func (m *manyChannels) open() {
	m.bob.start()
	for _, c := range m.bob.Channels() {
		c.Sync(m.now)
	}
}

// runs opens Bob's app for 2 s at a time and then ends it, until he has everything, or so many times.
func (m *manyChannels) runs(most int, done func() bool) {
	m.t.Helper()
	for range most {
		m.open()
		if m.run(2 * time.Second); done() {
			return
		}
		m.bob.Node = nil
		m.run(time.Second)
	}
	m.t.Fatalf("%d runs are not enough", most)
}

func TestManyChannelsSyncOnAThinLineWithoutLinks(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 100, 3)
	m.ann.Node = nil
	m.thinLine(m.bob, 64, 0.15)
	m.bob.Wake(m.now)
	for range 60 {
		if m.run(time.Second); m.behind() == 0 {
			break
		}
	}
	if m.behind() > 0 || m.links() > 0 {
		t.Errorf("%d channels are behind, and Bob has %d links", m.behind(), m.links())
	}
}

func TestShortRunsOfManyChannelsAddUpOnAThinLine(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 60, 3)
	m.ann.Node = nil
	m.thinLine(m.bob, 64, 0.15)
	m.runs(30, func() bool { return m.behind() == 0 })
}

func TestShortRunsOfAFewChannelsWithLongMessagesAddUp(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 4, 1)
	m.ann.Node = nil
	m.thinLine(m.bob, 64, 0.1)
	sent := map[wire.ChannelID]wire.ID{}
	for _, c := range m.bob.Channels() {
		sent[c.ID()] = member{c, m.bob}.send(string(make([]byte, 5000)))
	}
	m.run(time.Second)
	m.runs(16, func() bool {
		return !slices.ContainsFunc(m.bob.Channels(), func(c *engine.Channel) bool { return !c.Kept(sent[c.ID()]) })
	})
}

func TestTheOpenChannelAndAMessageGoAheadOfTheOthersOnAThinLine(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 100, 3)
	m.ann.Node = nil
	m.thinLine(m.bob, 128, 0)
	m.open()
	m.run(2 * time.Second)
	waiting := slices.DeleteFunc(m.bob.Channels(), func(c *engine.Channel) bool { return c.Had(m.last[c.ID()]) })
	slices.SortFunc(waiting, func(a, b *engine.Channel) int { return strings.Compare(b.ID().String(), a.ID().String()) })
	ticket, id := waiting[0].Sync(m.now), member{waiting[1], m.bob}.send("hello")
	m.within(2*time.Second, "their turns", func() bool { return waiting[0].SyncedByKeepers(ticket) && waiting[1].Kept(id) })
}

func TestAChannelThatWaitsForItsTurnToWatchIsNotSynced(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 100, 1)
	m.thinLine(m.bob, 64, 0)
	m.ann.Sleep(m.now)
	m.open()
	m.run(6 * time.Second)
	first := m.bob.Channels()[0]
	if !first.Had(m.last[first.ID()]) || first.Status().Synced {
		t.Errorf("the first channel lacks its message, or says that it is synced")
	}
	m.within(time.Minute, "its watch", func() bool { return first.Status().Synced })
}

func TestAnAppThatStaysOpenInManyChannelsLinksOnlyOnceItsKeepersDie(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 40, 1)
	m.open()
	if m.run(time.Minute); m.links() > 0 {
		t.Errorf("Bob has %d links", m.links())
	}
	ann, heard := member{m.ann.Channels()[0], m.ann}, false
	m.bob.onEvent = func(e engine.Event) { heard = heard || e.Kind == engine.Ephemeral }
	must(0, ann.SendEphemeral(m.now, []byte("typing")))
	m.within(time.Second, "the typing notice", func() bool { return heard })
	for _, k := range m.keepers {
		k.Node = nil
	}
	for _, c := range m.ann.Channels() {
		m.last[c.ID()] = member{c, m.ann}.send("without keepers")
	}
	m.within(15*time.Second, "the messages", func() bool { return m.behind() == 0 })
}

func TestAnAppInManyChannelsKeepsNoLinksAfterADeadSpot(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 40, 1)
	m.ann.Node = nil
	m.open()
	m.run(5 * time.Second)
	m.bob.cutOff = true
	m.run(10 * time.Second)
	m.bob.cutOff = false
	if m.run(30 * time.Second); m.links() > 0 || !m.bob.Channels()[0].Status().Synced {
		t.Errorf("Bob has %d links, or is not synced", m.links())
	}
}

func TestAnAppInManyChannelsHearsAnAuthorThatCannotReachTheKeepers(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 17, 1)
	m.ann.Sleep(m.now)
	m.ann.Wake(m.now)
	m.open()
	m.run(30 * time.Second)
	m.drop(func(p packet) bool {
		return p.from == m.ann.addr && p.to != m.bob.addr || p.to == m.ann.addr && p.from != m.bob.addr
	})
	ann := member{m.ann.Channels()[0], m.ann}
	m.last[ann.ID()] = ann.send("can you hear me?")
	m.within(15*time.Second, "the message", func() bool { return m.behind() == 0 })
}

func TestAnOwnedChannelWaitsForItsTurnWithoutSpinning(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	phone, pass := w.mod.phone, w.pass(fleet.Admission{Account: "app"})
	for room := range byte(60) {
		must(0, phone.join(100+room).attach(pass))
	}
	w.sleep(w.mod)
	w.drop(func(p packet) bool { return p.to == phone.addr })
	phone.Wake(w.now)
	w.run(100 * time.Millisecond)
	ban := func(s policy.Signer) ([]record.Draft, error) { return s.SetRole(wire.Key{1}, record.None, nil) }
	w.mod.Moderate(w.now, nil, ban, func(err error) { must(0, err) })
	for range 100 {
		w.run(step)
		for range 3 {
			phone.Tick(w.now)
		}
		if phone.Deadline() <= w.now {
			t.Fatal("the deadline does not move")
		}
	}
}

func TestLongMessagesPassAThinLineInRunsThatStartAwake(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 1, 1)
	ann, long := member{m.ann.Channels()[0], m.ann}, string(make([]byte, 60_000))
	m.last[ann.ID()] = ann.keep(long)
	m.ann.Node = nil
	m.thinLine(m.bob, 96, 0)
	m.runs(12, func() bool { return m.behind() == 0 })
	id := member{m.bob.Channel(ann.ID()), m.bob}.send(long)
	m.run(step)
	m.runs(16, func() bool { return m.bob.Channel(ann.ID()).Kept(id) })
}

func TestChannelsWhoseKeepersAreDeadHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 20, 1)
	var gone []fleet.Keeper
	for range fleet.Seats {
		gone = append(gone, m.newNode().listed())
	}
	list := fleet.Found(gone)
	must(0, list.Sign(operator))
	for i := range 80 {
		settings := engine.Settings{Secret: wire.Secret{byte(i), 1}.With(wire.Sealed)}
		m.bob.Join(m.now, settings, func(c *engine.Channel, err error) {
			must(c, err).Amend(func(s *engine.Settings) { s.Joining, s.Fleet.List = false, list.Raw }, func(error) {})
		})
	}
	m.run(time.Second)
	m.ann.Node = nil
	m.open()
	m.within(6*time.Second, "the news", func() bool { return m.behind() == 80 })
}

func TestTheNextRunAvoidsAKeeperThatHasSentNoStream(t *testing.T) {
	t.Parallel()
	for seat := range fleet.Seats {
		m := newManyChannels(t, 1, 20)
		m.ann.Node = nil
		m.drop(func(p packet) bool {
			return p.to == m.bob.addr && (!session.Owns(p.data) || p.from == m.keepers[seat].addr && len(p.data) > 600)
		})
		m.runs(2, func() bool { return m.behind() == 0 })
	}
}

func TestAChannelThatStartsAwakeLinksOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 1, 1)
	m.open()
	m.within(time.Second/2, "a link", func() bool { return m.links() > 0 })
}

func TestAPhoneForgetsStoredMirrorsThatDoNotAnswer(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 1, 1)
	spares := m.addSpares(3, 1000)
	m.bob.Wake(m.now)
	m.run(time.Second)
	guide := rpc.Guide{List: m.list.Number}
	for _, k := range spares {
		guide.Servers.Add(m.list.Index(k.listed().Key))
		k.Node = nil
	}
	m.bob.Channels()[0].Amend(func(s *engine.Settings) { s.Fleet.Guide = guide.Append(nil) }, func(error) {})
	m.bob.Sleep(m.now)
	m.run(time.Second)
	var asked [2]int
	for run := range asked {
		ann := member{m.ann.Channels()[0], m.ann}
		m.last[ann.ID()] = ann.keep("news")
		mirrors := map[netip.AddrPort]bool{}
		m.drop(func(p packet) bool {
			if p.from == m.bob.addr && slices.ContainsFunc(spares, func(k *node) bool { return p.to == k.addr }) {
				mirrors[p.to] = true
			}
			return false
		})
		m.runs(1, func() bool { return m.behind() == 0 })
		asked[run], m.bob.Node = len(mirrors), nil
	}
	if asked[0] == 0 || asked[1] > 0 {
		t.Errorf("the two runs have asked %v mirrors", asked)
	}
}
