package mesh

import (
	"encoding/hex"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/link/linktest"
)

// answers returns what h sends straight back for a packet.
func (h *host) answers(packet []byte) (replies [][]byte) {
	from := netip.MustParseAddrPort("192.0.2.1:7")
	h.w.tap = func(_ *host, to netip.AddrPort, data []byte) {
		if to == from {
			replies = append(replies, slices.Clone(data))
		}
	}
	h.deliver(from, h.addr, packet)
	return replies
}

func TestOlderVersionIsListedAndToldOfThisOne(t *testing.T) {
	const helloOfVersion2 = "11ee9ebadbc1d02ee02a92b7344e112cbbc2c1674b413a5a35399a978e14abc40dfd36b4affbe24264fb4c421d825d68b0dc05cecba72f2ff026defa97bed90d00a4f4a00dfe40a1a739ed4ad4233dc5e396c860b88d506cdbe2b16a8a9c1d36e7aaa3d3088393008c882982c119974245f025f4134949c162f44cced54b5329c1926b7c9ce9f9f0c698"
	hello, _ := hex.DecodeString(helloOfVersion2)
	w := newWorld(t, 0, 0)
	m := w.phone(link.Public).join(1)
	replies := m.host.answers(hello)
	if others := m.OtherVersions(w.now); len(replies) != 1 || len(replies[0]) > len(hello) || len(m.pending) > 0 || len(others) != 1 || others[0].Version != 2 {
		t.Errorf("%d replies, %d handshakes, and the other versions %+v", len(replies), len(m.pending), others)
	}
}

func TestLaterVersionLinksUnlessItHasDroppedThisOne(t *testing.T) {
	for lowest, links := range map[uint8]bool{link.Version: true, link.Version + 1: false} {
		w := newWorld(t, 0, 0)
		m := w.phone(link.Public).join(0)
		own := link.Greeting{Dialect: link.Dialect{Lowest: lowest, Highest: link.Version + 2, Features: 3}, Key: wire.Key{1}, Link: 1, To: m.host.addr}
		waiting, hello := m.keys.Dial(w.entropy(), linktest.Private(own.Key), own)
		replies := m.host.answers(hello)
		if len(replies) != 1 {
			t.Fatalf("from version %d: %d replies", lowest, len(replies))
		}
		session, theirs, ok := waiting.ReadWelcome(replies[0])
		if !ok || theirs.Dialect != link.Speaking(0) {
			t.Fatalf("from version %d: the welcome is %+v", lowest, theirs)
		}
		if links {
			m.host.answers(session.Seal(nil, link.Frame{}))
		}
		if peers, others := m.Peers(), m.OtherVersions(w.now); links != (len(peers) == 1 && peers[0].Dialect() == link.Speaking(0)) || links != (len(others) == 0) {
			t.Errorf("from version %d: %d links, and the other versions %+v", lowest, len(peers), others)
		}
	}
}

func TestMemberThatClaimsAnothersKeyGetsNoLink(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		honest, impostor := w.crowd(3, 0, 0), w.phone(link.Public)
		impostor.node.key = honest[0].host.key
		claimant := impostor.join(0)
		w.run(time.Minute)
		late := w.phone(link.Public).join(0, impostor)
		w.run(time.Minute)
		if claimant.ups > 0 || impostor.packets == 0 || len(late.Peers()) == 0 {
			t.Errorf("the impostor has had %d links, and an honest newcomer has %d", claimant.ups, len(late.Peers()))
		}
	})
}

func TestMemberCannotDisplaceALinkByClaimingItsInstance(t *testing.T) {
	w := newWorld(t, 0, 0)
	w.loss = 0
	host := w.phone(link.Public).join(0)
	victim := w.phone(link.Public).join(0, host.host)
	w.run(time.Second)
	rival := w.phone(link.Public)
	rival.node.instance, rival.node.serial = victim.node.instance, 1<<40
	rival.join(0, host.host)
	if w.run(time.Second); len(host.Peers()) != 2 || host.downs > 0 {
		t.Errorf("%d links, and %d went down", len(host.Peers()), host.downs)
	}
}
