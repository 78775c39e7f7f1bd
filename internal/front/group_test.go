package front

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// The first bytes of packets, and of requests.
const (
	sessionHello, linkHello, linkData = byte(0x21), byte(link.KindHello), byte(link.KindData)
	sessionData                       = byte(0x23)
	aWatch, aDeposit, aList           = byte(3), byte(4), byte(6)
)

var (
	phoneAddr, siblingAddr = netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:2")
	keeperKey              = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// bench is one front between a phone and an engine that takes a step only when the test says so.
type bench struct {
	*Group
	began      time.Time
	phone      *session.Endpoint
	coming     chan udp.Datagram
	steps      chan Work
	checksWait time.Duration

	mu         sync.Mutex
	sent       []udp.Datagram
	socketWait time.Duration
	// hung is true while the engine ends no step at all. Otherwise it is only too late to get to what waits.
	hung atomic.Bool
}

func run(t *testing.T, test func(*testing.T, *bench)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		b, board, over := &bench{began: time.Now(), coming: make(chan udp.Datagram), steps: make(chan Work)}, new(rpc.Board), make(chan struct{})
		board.Update(b.now(), time.Now(), rpc.Standings{List: 1}, func() rpc.Leases { return rpc.Leases{} })
		b.Group = New(Config{
			Key: keeperKey, Ports: []udp.Port{b}, Board: board, Now: b.now, Wall: time.Now, Log: slog.Default(),
			ChecksWait: func() time.Duration { return b.checksWait },
			Step: func(w Work) {
				select {
				case b.steps <- Work{Datagrams: slices.Clone(w.Datagrams), Requests: slices.Clone(w.Requests), Waited: w.Waited}:
				case <-over:
				}
			},
		})
		_, key, _ := ed25519.GenerateKey(nil)
		b.phone = session.New(session.Config{Key: key, Suite: link.Secure{}, Entropy: rand.Reader, Send: func(_ netip.AddrPort, packet []byte) {
			b.coming <- udp.Datagram{Addr: phoneAddr, Data: slices.Clone(packet)}
		}})
		b.SetFleet(&fleet.List{Keepers: []fleet.Keeper{{Addr: siblingAddr}}})
		b.Start()
		go b.endOtherSteps(board, over)
		defer func() {
			if close(over); b.Group != nil {
				b.stop()
			}
		}()
		test(t, b)
	})
}

func (b *bench) now() mono.Time { return mono.Time(time.Since(b.began)) + 1 }

func (b *bench) stop() {
	_ = b.Stop(func() error {
		close(b.coming)
		return nil
	})
	b.Group = nil
}

func (b *bench) ReadBatch() ([]udp.Datagram, time.Duration, error) {
	d, open := <-b.coming
	if !open {
		return nil, 0, net.ErrClosed
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return []udp.Datagram{d}, b.socketWait, nil
}

func (*bench) PollBatch() ([]udp.Datagram, time.Duration) { return nil, 0 }

func (b *bench) WriteBatch(batch *udp.Batch) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range batch.Len() {
		b.sent = append(b.sent, udp.Datagram{Addr: batch.At(i).Addr, Data: slices.Clone(batch.At(i).Data)})
	}
	return 0
}

func (b *bench) takeSent() (sent []udp.Datagram) {
	b.mu.Lock()
	defer b.mu.Unlock()
	sent, b.sent = b.sent, nil
	return sent
}

func (b *bench) bring(from netip.AddrPort, kinds ...byte) {
	for _, kind := range kinds {
		b.coming <- udp.Datagram{Addr: from, Data: slices.Repeat([]byte{kind}, 100)}
	}
	synctest.Wait()
}

// occupy gives the engine a step, so that all else waits until the test has taken that.
func (b *bench) occupy() { b.bring(siblingAddr, linkData) }

// converse lets the phone and the front exchange packets for a time.
func (b *bench) converse(duration time.Duration) {
	for range duration / time.Millisecond {
		b.phone.Flush(b.now())
		time.Sleep(time.Millisecond)
		synctest.Wait()
		for _, d := range b.takeSent() {
			b.phone.Receive(b.now(), d.Addr, d.Data)
		}
	}
}

// call returns where the answer will be.
func (b *bench) call(kind byte) *[]byte {
	answer := new([]byte)
	b.phone.Call(b.now(), &session.Call{To: session.Server{Key: wire.KeyOf(keeperKey)}, Request: []byte{kind}, Done: func(_ mono.Time, got []byte) { *answer = got }})
	b.converse(20 * time.Millisecond)
	return answer
}

func kindsOf(datagrams []udp.Datagram) (kinds []byte) {
	for _, d := range datagrams {
		kinds = append(kinds, d.Data[0])
	}
	return kinds
}

func TestAFloodOfLinksNeitherDelaysRequestsNorStarvesHellos(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		b.bring(phoneAddr, slices.Repeat([]byte{linkHello, linkData}, room+1)...)
		b.call(aWatch)
		<-b.steps
		if w := <-b.steps; len(w.Requests) != 1 || len(w.Datagrams) > 25 || bytes.Count(kindsOf(w.Datagrams), []byte{linkHello}) != 1 {
			t.Errorf("the next step has %d requests, and the packets %x", len(w.Requests), kindsOf(w.Datagrams))
		}
		if lost := b.Counts().TurnedAway; lost != 2 {
			t.Errorf("%d were turned away", lost)
		}
	})
}

func TestAProbeOfTheWayIsAnsweredWhileTheEngineIsBusy(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		const probe, answer = 0x71, 0x72
		b.occupy()
		for _, key := range [][]byte{keeperKey.Public().(ed25519.PublicKey), make([]byte, 8)} {
			b.coming <- udp.Datagram{Addr: phoneAddr, Data: slices.Concat([]byte{probe}, []byte("a token!"), key[:8])}
		}
		synctest.Wait()
		if got := kindsOf(b.takeSent()); !slices.Equal(got, []byte{answer}) {
			t.Errorf("a probe with the keeper's key and one with another got %x", got)
		}
		b.mu.Lock()
		b.socketWait = 2 * longWait
		b.mu.Unlock()
		b.coming <- udp.Datagram{Addr: phoneAddr, Data: slices.Concat([]byte{probe}, []byte("a token!"), keeperKey.Public().(ed25519.PublicKey))}
		if synctest.Wait(); len(b.takeSent()) > 0 {
			t.Error("a front that is behind has answered one")
		}
	})
}

func TestAStalePacketIsDroppedUnlessItIsASiblings(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		b.bring(phoneAddr, linkHello, linkData)
		b.bring(siblingAddr, sessionHello)
		time.Sleep(staleAfter)
		<-b.steps
		if got := kindsOf((<-b.steps).Datagrams); !slices.Equal(got, []byte{sessionHello}) || b.Counts().TurnedAway != 2 {
			t.Errorf("the engine got %x", got)
		}
	})
}

func TestOnlyASiblingOpensALinkWhilePacketsWait(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		b.bring(phoneAddr, slices.Repeat([]byte{linkData}, 100)...)
		time.Sleep(longWait * 3 / 4)
		b.bring(phoneAddr, linkHello, linkHello)
		b.bring(siblingAddr, linkHello)
		<-b.steps
		w := <-b.steps
		if last := w.Datagrams[len(w.Datagrams)-1]; last.Addr != siblingAddr || last.Data[0] != linkHello || b.Counts().TurnedAway != 2 || w.Waited < longWait/2 {
			t.Errorf("%d were turned away, and packets wait for %v", b.Counts().TurnedAway, w.Waited)
		}
	})
}

func TestNothingThatTheEngineSaysLeavesBeforeItsStepHasEnded(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		answer := b.call(aDeposit)
		(<-b.steps).Requests[0].Answer([]byte("a receipt"))
		b.Send(siblingAddr, []byte{linkData})
		if synctest.Wait(); len(b.takeSent()) > 0 {
			t.Error("a packet has left")
		}
		if b.converse(time.Second); *answer != nil {
			t.Error("the answer has left")
		}
		b.Release()
		synctest.Wait()
		sent := b.takeSent()
		for _, d := range sent {
			if d.Addr == phoneAddr {
				b.phone.Receive(b.now(), d.Addr, d.Data)
			}
		}
		if string(*answer) != "a receipt" || !slices.Contains(kindsOf(sent), linkData) {
			t.Errorf("the phone got %q, and the packets were %x", *answer, kindsOf(sent))
		}
	})
}

func TestRequestsThatWouldWaitLongArePostponedByClass(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		postponed := func(kind byte) bool {
			answer := b.call(kind)
			if kind == aDeposit {
				early := len(*answer) > 0
				if b.converse(depositRest); early {
					t.Error("a deposit is refused at once, so its caller would soon be back")
				}
			}
			return bytes.HasPrefix(*answer, []byte{byte(fleet.Opening)})
		}
		b.occupy()
		if postponed(aDeposit) {
			t.Error("the first deposit is postponed")
		}
		if b.converse(shedAll - depositRest); !postponed(aDeposit) || postponed(aWatch) { // the first has already waited for depositRest
			t.Error("a later one is not, or a watch is")
		}
		if b.converse(shedAll); !postponed(aWatch) || postponed(aList) {
			t.Error("a later watch is not, or a request whose answer cannot say so is")
		}
		<-b.steps
		if w := <-b.steps; len(w.Requests) != 3 || postponed(aDeposit) {
			t.Errorf("the engine got %d requests, or deposits are still postponed", len(w.Requests))
		}
		if b.checksWait = 2 * shedAll; !postponed(aDeposit) {
			t.Error("a deposit joins a long line for the check of its signature")
		}
	})
}

func TestAFloodOfDepositsIsPostponedBeforeItEndsAnySession(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		postponed := 0
		for range 2 * room {
			b.phone.Call(b.now(), &session.Call{To: session.Server{Key: wire.KeyOf(keeperKey)}, Request: []byte{aDeposit}, Done: func(mono.Time, []byte) { postponed++ }})
		}
		if b.converse(5 * time.Second); postponed < room || b.Counts().Handshakes != 1 {
			t.Errorf("%d were postponed, in %d sessions", postponed, b.Counts().Handshakes)
		}
	})
}

func TestARequestThatFindsNoRoomIsRepeatedInANewSession(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		answered := 0
		for range room + 1 {
			b.phone.Call(b.now(), &session.Call{To: session.Server{Key: wire.KeyOf(keeperKey)}, Request: []byte{aList}, Done: func(mono.Time, []byte) { answered++ }})
		}
		b.converse(time.Second)
		for deadline := time.Now().Add(time.Minute); answered <= room && time.Now().Before(deadline); b.converse(time.Millisecond) {
			for more := true; more; synctest.Wait() {
				select {
				case w := <-b.steps:
					for _, r := range w.Requests {
						r.Answer(nil)
					}
					b.Release()
				default:
					more = false
				}
			}
		}
		if answered != room+1 || b.Counts().Handshakes < 2 {
			t.Errorf("%d calls were answered, in %d sessions", answered, b.Counts().Handshakes)
		}
	})
}

func TestStopSendsWhatWasReleasedWithTheSiblingsFirst(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		for range 100 {
			b.Send(phoneAddr, []byte{linkData})
		}
		b.Send(siblingAddr, []byte{linkData})
		b.Release()
		b.stop()
		if sent := b.takeSent(); len(sent) != 101 || sent[0].Addr != siblingAddr {
			t.Errorf("sent %v", sent)
		}
	})
}
