// Status, watchers and the logger report what happens, and delay nothing.

package e2e_test

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

// writerFunc makes a function an io.Writer.
type writerFunc func()

func (f writerFunc) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

func TestLoggerThatNeverReturnsDelaysNothing(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	stalled := slog.NewTextHandler(writerFunc(func() { <-t.Context().Done() }), &slog.HandlerOptions{Level: slog.LevelDebug})
	node := Open(t, t.TempDir(), skein.Options{Logger: slog.New(stalled)})
	Check(Must(node.Create("left")).Leave())
	Must(Must(node.Join(ann.Invite())).Send(Context(t), "", []byte("hello")))
	wantTexts(t, ann.Hear(1), "hello")
	Check(node.Close())
}

// thinned is a socket that loses every fourth packet that it receives.
type thinned struct {
	*net.UDPConn
	count atomic.Int64
}

func (c *thinned) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := c.UDPConn.ReadFromUDPAddrPort(into)
		if err != nil || c.count.Add(1)%4 != 0 {
			return n, from, err
		}
	}
}

func TestStatusShowsALinksLossAndRates(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	conn := &thinned{UDPConn: Must(net.ListenPacket("udp", Loopback)).(*net.UDPConn)}
	bob := Must(Open(t, t.TempDir(), skein.Options{Conn: conn}).Join(ann.Invite()))
	for i := 0; conn.count.Load() < 400; i++ {
		ann.Say(fmt.Sprintf("%01000d", i))
	}
	ann.Confirm()
	lossy, clean := bob.Status().Neighbours[0], ann.Status().Neighbours[0]
	if lossy.Loss < 0.15 || lossy.Loss > 0.35 || clean.Loss > 0.1 {
		t.Errorf("the loss is %.2f where a quarter is lost, and %.2f where none is", lossy.Loss, clean.Loss)
	}
	if lossy.RateIn <= lossy.RateOut || clean.RateOut <= clean.RateIn {
		t.Errorf("the reader has %+v, and the writer %+v", lossy, clean)
	}
}

// The channel is silent and has no neighbour, so nothing but the introducer's answer changes.
func TestWatchYieldsAChangeThatComesWithNoOther(t *testing.T) {
	t.Parallel()
	addr, stop := serveIntroducer(t, Loopback)
	stop()
	ann := Join(t, skein.NewInvite("lunch", addr))
	ctx, cancel := context.WithTimeout(Context(t), time.Minute)
	defer cancel()
	seen := make(chan bool, 2)
	go func() {
		defer func() { seen <- ctx.Err() == nil }()
		for s := range ann.Watch(ctx) {
			if s.Introducers[0].State == "reachable" {
				return
			}
		}
	}()
	go func() {
		defer func() { seen <- ctx.Err() == nil }()
		for _, s := range ann.Node.Watch(ctx) {
			if s.Introducers[0].State == "reachable" {
				return
			}
		}
	}()
	time.Sleep(2 * time.Second)
	serveIntroducer(t, addr.String())
	if first, second := <-seen, <-seen; !first || !second {
		t.Fatalf("a watcher never heard that the introducer is %s", ann.Status().Introducers[0].State)
	}
}

// A round over all channels takes this watcher longer than the time between two of its own checks.
func TestSlowWatcherHearsThatAChannelWasLeft(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	other := Must(ann.Node.Create("other"))
	ctx, cancel := context.WithTimeout(Context(t), 30*time.Second)
	defer cancel()
	yields := 0
	for c, s := range ann.Node.Watch(ctx) {
		if s.Left {
			return
		}
		if yields++; yields == 4 {
			Check(ann.Node.Discard(other.ID()))
		}
		if c == ann.Channel {
			ann.Say("a change")
			time.Sleep(1100 * time.Millisecond)
		}
	}
	t.Fatal("it never heard")
}

// Each step of a node reads its clock.
func TestWatchersOfASleepingNodeTakeNoSteps(t *testing.T) {
	t.Parallel()
	var steps atomic.Int64
	epoch := time.Now()
	node := Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Uptime: func() time.Duration { steps.Add(1); return time.Since(epoch) }}))
	c := Must(node.Create("quiet"))
	node.Sleep()
	ends := make(chan uint64, 1000)
	go func() {
		for s := range c.Watch(t.Context()) {
			ends <- s.End.Index
		}
	}()
	go func() {
		for _, s := range node.Watch(t.Context()) {
			ends <- s.End.Index
		}
	}()
	Eventually(t, "three seconds without a step", func() bool {
		before := steps.Load()
		time.Sleep(3 * time.Second)
		return steps.Load() == before
	})
	Must(c.Send(Context(t), "", []byte("news")))
	told := uint64(0)
	Eventually(t, "both watchers", func() bool {
		if len(ends) > 0 {
			told += <-ends
		}
		return told >= 2
	})
}

func TestOneWatcherOfAllChannelsSeesJoinsAndLeaves(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	next, stop := iter.Pull2(ann.Node.Watch(Context(t)))
	defer stop()
	until := func(want *skein.Channel, test func(skein.Status) bool) {
		for c, s, ok := next(); c != want || !test(s); c, s, ok = next() {
			if !ok {
				t.Fatal("the watch ended")
			}
		}
	}
	until(ann.Channel, func(skein.Status) bool { return true })
	later := Must(ann.Node.Create("later"))
	until(later, func(s skein.Status) bool { return !s.Left })
	ann.Say("one")
	until(ann.Channel, func(s skein.Status) bool { return s.Outbox == 1 })
	Check(later.Leave())
	until(later, func(s skein.Status) bool { return s.Left })
}

func TestStatusNamesWhoSendsMost(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	spammer := Join(t, ann.Invite())
	ann.Say("a", "b", "c")
	spammer.Say(numbered(10, strings.Repeat(".", 999))...)
	ann.Hear(13)
	want := []skein.Author{{Key: spammer.Node.Key(), Messages: 10, Bytes: 10 * 1128}, {Key: ann.Node.Key(), Messages: 3, Bytes: 3 * 129}}
	if got := ann.Status().TopAuthors; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestOutboxListsWhatIsUnconfirmed(t *testing.T) {
	t.Parallel()
	ann, texts := Found(t), numbered(7, "")
	ann.Say(texts...)
	ann.Restart()
	var listed []skein.Message
	for page := ann.Outbox(skein.ID{}, 3); len(page) > 0; page = ann.Outbox(page[len(page)-1].ID, 3) {
		listed = append(listed, page...)
	}
	wantTexts(t, listed, texts...)
	Join(t, ann.Invite())
	ann.Confirm()
	wantTexts(t, ann.Outbox(skein.ID{}, 3))
}

func TestMissingIsShownAndWithdrawn(t *testing.T) {
	t.Parallel()
	gap := NewGap(t)
	reader := Join(t, gap.Invite)
	for s := range reader.Watch(Context(t)) {
		if len(s.Missing) > 0 {
			break
		}
	}
	if missing := reader.Status().Missing; !slices.Equal(missing, []skein.ID{gap.Lost}) {
		t.Fatalf("missing %v, want %v", missing, gap.Lost)
	}
	wantTexts(t, reader.Blocked(10), BlockedText)
	wantTexts(t, Must(reader.Latest(10)))

	gap.Holder.Restart()
	wantTexts(t, reader.Hear(2), LostText, BlockedText)
	if missing := reader.Status().Missing; len(missing) > 0 {
		t.Fatalf("still missing %v", missing)
	}
}
