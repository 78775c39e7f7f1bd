package introducer

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// bench is a Server and what it has sent.
type bench struct {
	*Server
	t    *testing.T
	now  mono.Time
	to   netip.AddrPort
	last []byte
	// packets and bytes count all that it has sent.
	packets, bytes int
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t}
	b.Server = New(0, rand.NewChaCha8([32]byte{}), b)
	return b
}

func (b *bench) Packet(to netip.AddrPort, data []byte) {
	b.to, b.last = to, bytes.Clone(data)
	b.packets++
	b.bytes += len(data)
}

func addrOf(id int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 14: byte(id >> 8), byte(id)}), 7)
}

func (b *bench) ask(from netip.AddrPort, m Register) Answer {
	b.t.Helper()
	b.Receive(b.now, from, m.Append(nil))
	answer, err := ParseAnswer(b.last)
	if err != nil || b.to != from || answer.Seen != from {
		b.t.Fatalf("answer %+v to %v: %v", answer, b.to, err)
	}
	return answer
}

func (b *bench) enrol(from netip.AddrPort, id int, topic byte) Answer {
	b.t.Helper()
	m := Register{Topic: link.Topic{topic}, Member: link.MemberID(id), WantRoster: true}
	m.Cookie = b.ask(from, m).Cookie
	return b.ask(from, m)
}

func TestFormatsAreFixed(t *testing.T) {
	register := Register{Topic: link.Topic{1}, Member: 2, Nonce: 3, Cookie: 4, Reach: link.Public, WantRoster: true}
	addr := netip.MustParseAddrPort("192.0.2.1:7")
	roster := Answer{Kind: link.KindRoster, Nonce: 3, Seen: addr, Rank: 5, Seniors: []link.Contact{{ID: 6, Addr: addr}}}
	for want, got := range map[string][]byte{
		"16" + "01000000000000000000000000000000" + "0000000000000002" + "0000000000000003" + "0000000000000004" + "0101" + "00000000": register.Append(nil),
		"18" + "0000000000000003" + "04c00002010007" + "0000000000000005" + "01" + "00000000000000060004c00002010007" + "00" + "00":    roster.Append(nil),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

func TestACookieIsGoodForOneAddressAndSomeHours(t *testing.T) {
	b := newBench(t)
	m := Register{Cookie: b.ask(addrOf(1), Register{}).Cookie}
	if b.ask(addrOf(2), m).Kind != link.KindChallenge || b.Stats().Members != 0 {
		t.Error("it worked from another address")
	}
	for _, want := range []link.Kind{link.KindRoster, link.KindRoster, link.KindChallenge} {
		if got := b.ask(addrOf(1), m).Kind; got != want {
			t.Errorf("after %v: kind %#x", b.now.Sub(0), got)
		}
		b.now = b.now.Add(cookieLife)
	}
}

func TestSeniorsAreEarlierAndDrawnFromAllOfThem(t *testing.T) {
	b := newBench(t)
	b.enrol(addrOf(9999), 9999, 2)
	const members = 4000
	var quarters [4]int
	for id := 1; id <= members; id++ {
		first := b.enrol(addrOf(id), id, 1)
		if len(first.Seniors) != min(id-1, rosterHalf) || b.enrol(addrOf(id), id, 1).Rank != first.Rank {
			t.Fatalf("member %d got %+v", id, first)
		}
	}
	for id := members / 2; id <= members; id++ {
		for _, c := range b.enrol(addrOf(id), id, 1).Seniors {
			if int(c.ID) >= id {
				t.Fatalf("%d is no senior of %d", c.ID, id)
			}
			quarters[4*int(c.ID)/id]++
		}
	}
	for _, count := range quarters {
		if count < 1800 || count > 2200 {
			t.Fatalf("seniors by quarter: %v", quarters)
		}
	}
}

func TestStateIsBoundedAndExpires(t *testing.T) {
	b := newBench(t)
	for id := range maxPerClient + 10 {
		b.enrol(addrOf(1), id, byte(id))
	}
	b.enrol(addrOf(2), 0, 0) // a member moves
	if s := b.Stats(); s.Members != maxPerClient || s.Unlisted != 10 || s.Clients != 2 {
		t.Errorf("%+v", s)
	}
	b.Tick(b.now.Add(MemberLife + sweepEvery))
	if s := b.Stats(); s.Members+s.Clients+s.Channels != 0 {
		t.Errorf("%+v", s)
	}
}

func TestRelayingKeepsToItsQuotaAndLetsCallsThrough(t *testing.T) {
	b := newBench(t)
	b.enrol(addrOf(1), 1, 1)
	b.enrol(addrOf(2), 2, 1)
	big := append(AppendRelayHeader(nil, 2), bytes.Repeat([]byte{byte(link.KindData)}, 1000)...)
	if b.Receive(b.now, addrOf(3), big); b.Stats().RelayedPackets != 0 {
		t.Error("it relayed for an unproven address")
	}
	for range 10_000 {
		b.now = b.now.Add(time.Millisecond)
		b.Receive(b.now, addrOf(1), big)
	}
	if relayed := float64(b.Stats().RelayedBytes); relayed < 10*clientRelay.Rate || relayed > 11*clientRelay.Rate {
		t.Errorf("%.0f bytes in 10 s", relayed)
	}
	b.Receive(b.now, addrOf(1), append(AppendRelayHeader(nil, 2), byte(link.KindCall)))
	if b.to != addrOf(2) || !bytes.Equal(b.last, []byte{byte(link.KindRelayed), byte(link.KindCall)}) {
		t.Errorf("the call came out as %x", b.last)
	}
}

// FuzzServer checks that an unproven address never makes the server send more than it got.
func FuzzServer(f *testing.F) {
	f.Add((&Register{WantRoster: true}).Append(nil))
	f.Add([]byte{byte(link.KindKeepAlive)})
	f.Add(append(AppendRelayHeader(nil, 1), byte(link.KindCall)))
	f.Fuzz(func(t *testing.T, data []byte) {
		b := newBench(t)
		b.enrol(addrOf(1), 1, 0)
		b.bytes = 0
		b.Receive(0, addrOf(2), data)
		if b.bytes > len(data) {
			t.Errorf("%d bytes for %d", b.bytes, len(data))
		}
		if answer, err := ParseAnswer(data); err == nil && !bytes.HasPrefix(data, answer.Append(nil)) {
			t.Errorf("%x parsed as %+v", data, answer)
		}
	})
}

func TestAnUnprovenAddressGetsOneDatagramForOne(t *testing.T) {
	call := append(AppendRelayHeader(nil, 1), byte(link.KindCall))
	for _, packet := range [][]byte{{byte(link.KindKeepAlive)}, (&Register{}).Append(nil), call} {
		b := newBench(t)
		b.enrol(addrOf(1), 1, 0)
		batch := []byte{byte(link.KindBatch)}
		for range 20 {
			batch = link.AppendBatched(batch, packet)
		}
		b.packets = 0
		if b.Receive(0, addrOf(2), batch); b.packets > 1 {
			t.Errorf("%d datagrams for a batch of %x", b.packets, packet)
		}
	}
}

func TestAnUnlistedMembersRankDoesNotChange(t *testing.T) {
	b := newBench(t)
	for id := range maxPerClient {
		b.enrol(addrOf(1), id, byte(id))
	}
	first := b.enrol(addrOf(1), maxPerClient, 0).Rank
	b.enrol(addrOf(2), maxPerClient+1, 0)
	if again := b.enrol(addrOf(1), maxPerClient, 0).Rank; again != first {
		t.Errorf("rank %d and then %d, which says that the introducer has restarted", first, again)
	}
}

func TestARosterNamesTheOneMemberThatIsAwake(t *testing.T) {
	const members, awake = 20_000, 777
	b := newBench(t)
	for id := 1; id <= members; id++ {
		b.enrol(addrOf(id), id, 1)
	}
	for newcomer := members + 1; newcomer <= members+20; newcomer++ {
		b.now = b.now.Add(recently)
		b.Receive(b.now, addrOf(awake), []byte{byte(link.KindKeepAlive)})
		answer := b.enrol(addrOf(newcomer), newcomer, 1)
		if seniors, _ := answer.Awake(func(link.Contact) bool { return false }); len(seniors) != 1 || seniors[0].ID != awake {
			t.Fatalf("the seniors that are awake: %v", seniors)
		}
	}
}
