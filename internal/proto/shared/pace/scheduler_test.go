package pace

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// script drives a scheduler whose packets go nowhere.
type script struct {
	*Scheduler
	now     mono.Time
	peers   []*mesh.Peer
	packets []sentPacket
}

type sentPacket struct {
	at   mono.Time
	to   *mesh.Peer
	data string
}

func newScript(links int) *script {
	s := &script{Scheduler: New(true), now: mono.Time(time.Hour)}
	for slot := range links {
		s.peers = append(s.peers, mesh.NewPeer(slot, 80*ms))
	}
	return s
}

// limit makes the uplink one whose limit is known.
func (s *script) limit(rate float64) { s.uplink.estimate = estimate{rate, rate, rate} }

func (s *script) Peers() []*mesh.Peer            { return s.peers }
func (s *script) Pad(mono.Time, *mesh.Peer, int) {}

func (s *script) Signal(now mono.Time, to *mesh.Peer, payload []byte) { s.Send(now, to, payload) }

func (s *script) Send(now mono.Time, to *mesh.Peer, payload []byte) {
	s.Sent(now, to, len(payload)+mesh.PacketOverhead, 0)
	s.packets = append(s.packets, sentPacket{now, to, string(payload)})
}

func (s *script) Post(now mono.Time, _ netip.AddrPort, payload []byte) { s.Send(now, nil, payload) }

func (s *script) run(d time.Duration) {
	end := s.now.Add(d)
	for s.Flush(s.now); s.Deadline() <= end; s.Flush(s.now) {
		s.now = s.Deadline()
	}
	s.now = end
}

// expect checks the packets that leave within a time.
func (s *script) expect(t *testing.T, d time.Duration, want ...string) {
	t.Helper()
	var got []string
	s.run(d)
	for _, p := range s.packets {
		got = append(got, p.data)
	}
	if s.packets = nil; !slices.Equal(got, want) {
		t.Fatalf("sent %q, want %q", got, want)
	}
}

// count returns how many bytes of a letter have been sent.
func (s *script) count(letter string) (n int) {
	for _, p := range s.packets {
		n += strings.Count(p.data, letter)
	}
	return n
}

func in(class Class) Terms { return Terms{Class: class, Life: time.Second} }

func full(letter string) []byte { return bytes.Repeat([]byte(letter), 1000) }

func TestFramesLeaveAtOnceByClassAndSharePackets(t *testing.T) {
	s := newScript(2)
	q, addr := s.Open(s), netip.MustParseAddrPort("11.0.0.1:1")
	q.Send(s.now, s.peers[0], in(History), []byte("h"))
	q.Send(s.now, s.peers[0], in(Relay), []byte("r"))
	q.Post(s.now, addr, in(Publish), []byte("p"))
	q.Send(s.now, s.peers[1], in(Control), []byte("c"))
	q.Post(s.now, addr, in(Publish), []byte("q"))
	s.expect(t, 0, "c", "pq", "rh")
	if s.Deadline() != mono.Never || s.outlets != 0 {
		t.Errorf("an idle scheduler has a deadline, or %d outlets", s.outlets)
	}
}

func TestBurstThatFitsLeavesInTheOrderOfItsClasses(t *testing.T) {
	s := newScript(12)
	q, want := s.Open(s), []string(nil)
	for i, peer := range s.peers[:6] {
		q.Send(s.now, peer, in(Relay), full("r"))
		q.Send(s.now, s.peers[6+i], in(Answer), full("a"))
		want = slices.Concat([]string{string(full("a"))}, want, []string{string(full("r"))})
	}
	s.expect(t, 0, want...)
}

func TestApartKeepsCopiesInPacketsOfTheirOwn(t *testing.T) {
	s := newScript(1)
	q, apart := s.Open(s), Terms{Life: time.Second, Apart: true}
	for i, terms := range []Terms{in(Control), in(Control), apart, in(Control), apart} {
		q.Send(s.now, s.peers[0], terms, []byte{'a' + byte(i)})
	}
	s.expect(t, 0, "ab", "cd", "e")
}

func TestLingeringFrameRidesOrLeavesAloneInTime(t *testing.T) {
	s := newScript(1)
	q, later := s.Open(s), Terms{Life: time.Second, Linger: 100 * ms}
	q.Send(s.now, s.peers[0], later, []byte("a"))
	s.expect(t, 50*ms)
	q.Send(s.now, s.peers[0], in(Relay), []byte("r"))
	if s.expect(t, 0, "ra"); s.Deadline() != mono.Never {
		t.Error("a frame that has left still has a timer")
	}
	q.Send(s.now, s.peers[0], later, []byte("b"))
	s.expect(t, 99*ms)
	q.Send(s.now, s.peers[0], later, []byte("c"))
	s.expect(t, ms, "bc")
}

func TestKeyReplacesAFrameAndKeepsItsTurn(t *testing.T) {
	s := newScript(2)
	q, keyed := s.Open(s), Terms{Life: time.Second, Linger: 100 * ms, Key: 7}
	q.Send(s.now, s.peers[0], keyed, []byte("old"))
	s.expect(t, 60*ms)
	q.Send(s.now, s.peers[1], keyed, []byte("other"))
	q.Send(s.now, s.peers[0], keyed, []byte("new"))
	s.expect(t, 40*ms, "new")
	s.expect(t, time.Second, "other")
}

func TestWithdrawnFrameIsNotSent(t *testing.T) {
	s := newScript(2)
	q, keyed := s.Open(s), Terms{Life: time.Second, Linger: 100 * ms, Key: 7}
	q.Send(s.now, s.peers[0], keyed, []byte("withdrawn"))
	q.Send(s.now, s.peers[1], keyed, []byte("other"))
	q.Withdraw(s.peers[0], 7)
	q.Withdraw(s.peers[1], 8)
	s.expect(t, time.Second/2, "other")
	if s.Deadline() != mono.Never {
		t.Error("a frame that was withdrawn still has a timer")
	}
}

func TestLateFramesAndThoseForALostLinkAreDropped(t *testing.T) {
	s := newScript(2)
	s.limit(10_000)
	q := s.Open(s)
	for i := range 40 {
		q.Send(s.now, s.peers[i%2], Terms{Class: Relay, Life: 500 * ms}, full("xy"[i%2:][:1]))
	}
	q.Down(s.peers[1])
	if s.run(5 * time.Second); s.count("y") > 0 || s.count("x") != 8000 || s.Dropped() != 12 {
		t.Errorf("sent %d and %d bytes, and dropped %d frames", s.count("x"), s.count("y"), s.Dropped())
	}
}

// flood keeps frames of a letter waiting for a link.
type flood struct {
	queue  *Queue
	class  Class
	to     *mesh.Peer
	letter string
}

func (s *script) flood(d time.Duration, floods ...flood) {
	for end := s.now.Add(d); s.now < end; s.run(10 * ms) {
		for _, f := range floods {
			f.queue.Send(s.now, f.to, in(f.class), full(f.letter))
		}
	}
}

func TestNoClassChannelOrReceiverStarves(t *testing.T) {
	s := newScript(3)
	s.limit(100_000)
	busy, other := s.Open(s), s.Open(s)
	s.flood(20*time.Second,
		flood{busy, Answer, s.peers[0], "a"}, flood{busy, Answer, s.peers[0], "a"}, flood{busy, Answer, s.peers[1], "b"},
		flood{busy, Spare, s.peers[0], "s"}, flood{other, Spare, s.peers[2], "o"}, flood{busy, History, s.peers[0], "h"})
	total := float64(s.count(""))
	for letter, want := range map[string]float64{"a": 0.198, "b": 0.198, "s": 0.033, "o": 0.428, "h": 0.143} {
		if got := float64(s.count(letter)) / total; !near(got, want, 0.9, 1.1) {
			t.Errorf("%s has %.3f of the uplink, want %.3f", letter, got, want)
		}
	}
	if share := busy.Uplink().Share; !near(share, 50_000, 0.9, 1.25) {
		t.Errorf("one of two busy channels has a share of %.0f", share)
	}
}

func TestQuietChannelPassesABacklogAndFindsRoom(t *testing.T) {
	s := newScript(2)
	s.limit(100_000)
	busy, quiet := s.Open(s), s.Open(s)
	for range 10_000 {
		busy.Send(s.now, s.peers[0], Terms{Life: time.Minute}, full("b"))
	}
	if s.run(100 * ms); s.bytes > 2*leastRoom || busy.Wait(s.now, Relay) < 2*time.Second || quiet.Wait(s.now, Relay) > 30*ms {
		t.Errorf("%d bytes wait: %v, and %v in the quiet channel", s.bytes, busy.Wait(s.now, Relay), quiet.Wait(s.now, Relay))
	}
	for range 100 {
		busy.Send(s.now, s.peers[0], Terms{Life: time.Minute}, full("b"))
	}
	quiet.Send(s.now, s.peers[1], in(Spare), []byte("q"))
	if s.run(30 * ms); s.count("q") != 1 {
		t.Error("the quiet channel's frame has not left")
	}
}

func TestCargoDescribesThePacketThatLeaves(t *testing.T) {
	s := newScript(1)
	w := &cargoWire{script: s}
	q, cargo := s.Open(w), Cargo{ID: wire.ID{Height: 3}, Bytes: 5}
	q.Send(s.now, s.peers[0], in(Control), []byte("c"))
	q.Send(s.now, s.peers[0], Terms{Class: Relay, Life: time.Second, Cargo: cargo}, []byte("piece"))
	if s.run(0); !slices.Equal(w.seen, []Cargo{cargo}) || len(s.Cargo()) > 0 {
		t.Errorf("%v, and afterwards %v", w.seen, s.Cargo())
	}
}

type cargoWire struct {
	*script
	seen []Cargo
}

func (w *cargoWire) Send(mono.Time, *mesh.Peer, []byte) { w.seen = append(w.seen, w.Cargo()...) }

// Whatever is queued, each frame leaves at most once, whole, in time and to its own receiver, and nothing is left behind.
func TestRandomFramesLeaveOnceOrAreCountedAsDropped(t *testing.T) {
	for seed := range uint64(200) {
		rng, s := rand.New(rand.NewPCG(seed, 1)), newScript(4)
		s.limit(float64(5000 + rng.IntN(200_000)))
		s.watchPath(s.now, s.peers[0]).limit = 8000
		queues, waiting, sure := []*Queue{s.Open(s), s.Open(s), s.Open(s)}, map[string]sentPacket{}, 0
		for i := range 500 {
			terms := Terms{Class: Class(rng.IntN(6)), Life: time.Duration(1+rng.IntN(3000)) * ms, Apart: rng.IntN(4) == 0}
			if rng.IntN(3) == 0 {
				terms.Linger = time.Duration(rng.IntN(200)) * ms
			}
			if seed%2 == 0 {
				terms.Key = uint64(rng.IntN(4))
			}
			data := string(rune('一'+i)) + strings.Repeat(".", rng.IntN(1+rng.IntN(1000))) + ";"
			q, to := queues[rng.IntN(3)], s.peers[rng.IntN(4)]
			if rng.IntN(5) == 0 {
				to = nil
				q.Post(s.now, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(rng.IntN(3))), terms, []byte(data))
			} else {
				q.Send(s.now, to, terms, []byte(data))
			}
			waiting[data], sure = sentPacket{at: s.now.Add(terms.Life), to: to}, sure+int(seed%2)
			if rng.IntN(3) == 0 {
				s.run(time.Duration(rng.IntN(30)) * ms)
			}
			if seed%2 == 0 && rng.IntN(100) == 0 {
				q.Down(s.peers[1])
			}
		}
		s.run(time.Minute)
		for _, p := range s.packets {
			for data := range strings.SplitAfterSeq(p.data, ";") {
				want, ok := waiting[data]
				if data != "" && (!ok || p.at > want.at || p.to != want.to || len(p.data) > mesh.MaxPayload) {
					t.Fatalf("seed %d: %.10q left twice, late, astray or in too large a packet", seed, data)
				}
				delete(waiting, data)
			}
		}
		if sure > 0 && len(waiting) != int(s.Dropped()) || s.bytes|s.liveBytes|s.historyBytes|s.outlets|len(s.active)|len(s.timers) != 0 {
			t.Fatalf("seed %d: %d frames never left, and the scheduler ends as %+v", seed, len(waiting), s.Scheduler)
		}
	}
}

type nowhere struct{ *script }

func (w nowhere) Send(now mono.Time, to *mesh.Peer, payload []byte) { w.Sent(now, to, len(payload), 0) }

// BenchmarkRelay queues and sends one stripe to each of a server's links.
func BenchmarkRelay(b *testing.B) {
	s := newScript(5000)
	s.limit(1e12)
	q, stripe := s.Open(nowhere{s}), make([]byte, 650)
	b.ReportAllocs()
	for b.Loop() {
		for _, p := range s.peers {
			q.Send(s.now, p, in(Relay), stripe)
		}
		s.run(70 * ms)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(s.peers)), "ns/frame")
}

func TestOnlyAFewFirstCopiesGoOnCreditAndOnlyWhileNoLimitIsKnown(t *testing.T) {
	for _, c := range []struct {
		limited             bool
		links, copies, sent int
	}{{false, 2, 2, 2}, {false, 2, 20, 0}, {true, 2, 2, 0}, {false, 12, 2, 0}} {
		s := newScript(c.links)
		if c.limited {
			s.limit(Allowance)
		}
		q := s.Open(s)
		for range 100 {
			q.Send(s.now, s.peers[0], in(Answer), full("a"))
		}
		s.run(0)
		for range c.copies {
			q.Send(s.now, s.peers[1], in(Publish), full("p"))
		}
		waits := q.Wait(s.now, Publish) > 0
		if s.run(0); s.count("p") != 1000*c.sent || waits != (c.sent == 0) {
			t.Errorf("%+v: %d bytes have left, and Wait says %v", c, s.count("p"), waits)
		}
	}
}

func TestAnAnswerIsFinishedBeforeTheNextBegins(t *testing.T) {
	s := newScript(2)
	q := s.Open(s)
	for i, letter := range []string{"a", "b"} {
		for range 3 {
			q.Send(s.now, s.peers[i], Terms{Class: Answer, Life: time.Second, Apart: true}, []byte(letter))
		}
	}
	s.expect(t, time.Second, "a", "a", "a", "b", "b", "b")
}
