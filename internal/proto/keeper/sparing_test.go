package keeper_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/proto/engine"
)

// introducerNode is an introducer, which gets its packets from the world's hold.
type introducerNode struct {
	*node
	server *introducer.Server
}

func (i *introducerNode) Packet(to netip.AddrPort, data []byte) {
	i.w.flying = append(i.w.flying, packet{from: i.addr, to: to, data: slices.Clone(data)})
}

// passes has the world drop the packets that fail a test, and bring the introducer its own.
func (i *introducerNode) passes(test func(packet) bool) {
	i.w.drop(func(p packet) bool {
		if i.server.Deadline() <= i.w.now {
			i.server.Tick(i.w.now)
		}
		if test(p) && p.to == i.addr {
			i.server.Receive(i.w.now, p.from, p.data)
		}
		return !test(p)
	})
}

// introducedChannels has Ann and Bob open in so many kept channels that have an introducer.
func introducedChannels(t *testing.T, count int) (*manyChannels, *introducerNode) {
	w := newWorld(t)
	i := &introducerNode{node: w.newNode()}
	i.server = introducer.New(w.now, rand.NewChaCha8([32]byte{}), i)
	i.passes(func(packet) bool { return true })
	m := w.manyChannels(count, 1, i.addr)
	m.ann.Sleep(m.now)
	m.ann.Wake(m.now)
	m.open()
	return m, i
}

func TestAnAppThatStaysOpenInManyChannelsWithAnIntroducerOpensNoLinks(t *testing.T) {
	t.Parallel()
	m, _ := introducedChannels(t, 20)
	for second := range 60 {
		if m.run(time.Second); m.links() > 0 {
			t.Fatalf("after %d s Bob has %d links", second, m.links())
		}
	}
}

func TestSuchAnAppIsFoundThroughTheIntroducerByAnAuthorWithoutKeepers(t *testing.T) {
	t.Parallel()
	m, i := introducedChannels(t, 20)
	m.run(30 * time.Second)
	direct := func(p packet) bool { return p.from != i.addr && p.to != i.addr }
	ofAnn := func(p packet) bool { return p.from == m.ann.addr || p.to == m.ann.addr }
	ofKeeper := func(p packet) bool {
		return slices.ContainsFunc(m.keepers, func(k *node) bool { return p.from == k.addr || p.to == k.addr })
	}
	i.passes(func(p packet) bool { return direct(p) && !ofAnn(p) || !direct(p) && !ofKeeper(p) })
	ann := member{m.ann.Channels()[0], m.ann}
	m.last[ann.ID()] = ann.send("can you hear me?")
	m.within(20*time.Second, "the message", func() bool { return m.behind() == 0 })
}

func TestAnAppInManyChannelsGivesUpTheLinksOfItsJoins(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 20, 1)
	m.bob = m.ann
	m.within(30*time.Second, "the end of her links", func() bool { return m.links() == 0 })
}

func TestAnAppInManyChannelsOnAThinLineIsSoonSyncedAfterADeadSpot(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 60, 1)
	m.ann.Node = nil
	m.open()
	m.run(5 * time.Second)
	m.thinLine(m.bob, 64, 0)
	m.bob.cutOff = true
	m.run(10 * time.Second)
	m.bob.cutOff = false
	behind := func(c *engine.Channel) bool { return !c.Status().Synced }
	m.within(15*time.Second, "the end of the links", func() bool { return m.links() == 0 && !slices.ContainsFunc(m.bob.Channels(), behind) })
}

// The sessions pass only small packets, as on a line that is full. The links pass nothing, which a quiet channel does not notice.
func TestTheNeighboursWordLapsesWhileKeepersThatWorkAreOverdue(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 1, 1)
	m.open()
	m.run(time.Minute)
	bob, ann := m.bob.Channels()[0], member{m.ann.Channels()[0], m.ann}
	m.drop(func(p packet) bool { return p.to == m.bob.addr && len(p.data) > 200 })
	id := ann.keep(string(make([]byte, 1000)))
	m.run(20 * time.Second)
	if bob.Had(id) || bob.Status().Synced {
		t.Errorf("Bob has the message: %v; he says that he is synced: %v", bob.Had(id), bob.Status().Synced)
	}
}

func TestRunsThatFollowEachOtherCloselyUploadOnAThinLine(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 4, 1)
	m.ann.Node = nil
	m.thinLine(m.bob, 64, 0.1)
	sent := map[wire.ChannelID]wire.ID{}
	for _, c := range m.bob.Channels() {
		sent[c.ID()] = member{c, m.bob}.send(string(make([]byte, 5000)))
	}
	m.run(time.Second)
	for runs := 0; slices.ContainsFunc(m.bob.Channels(), func(c *engine.Channel) bool { return !c.Kept(sent[c.ID()]) }); runs++ {
		if runs == 25 {
			t.Fatal("25 runs are not enough")
		}
		m.run(300 * time.Millisecond)
		m.open()
		m.bob.Wake(m.now)
		m.run(2 * time.Second)
	}
}

func TestAPhoneOpensNoLinksWhileShortWakesUploadItsOutbox(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 1, 1)
	m.ann.Node = nil
	bob := member{m.bob.Channels()[0], m.bob}
	bob.Amend(func(s *engine.Settings) { s.Joining = true }, func(error) {})
	for range 200 {
		bob.send(string(make([]byte, 200)))
	}
	m.run(2 * time.Second)
	m.thinLine(m.bob, 64, 0)
	for wake := range 3 {
		m.bob.Wake(m.now)
		if m.run(2 * time.Second); m.links() > 0 {
			t.Fatalf("wake %d ends with %d links", wake, m.links())
		}
		m.bob.Sleep(m.now)
		m.run(2 * time.Second)
	}
}
