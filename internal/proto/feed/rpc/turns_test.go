package rpc

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/session"
)

// endless is both ends of a stream that has a backlog for ever.
type endless struct{}

func (endless) ReadAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (endless) Release(int64)                         {}
func (endless) Close()                                {}
func (endless) Write(mono.Time, []byte)               {}
func (endless) End(mono.Time, error)                  {}

// crowd gives each keeper a budget of 8 MB/s, and so many readers that take all of it until leave is called.
func (w *world) crowd(readers int) (leave func()) {
	for _, k := range w.keepers {
		serve := k.endpoint.Handler
		k.endpoint.SetBudget(8 << 20)
		k.endpoint.Handler = func(now mono.Time, r session.Request) {
			if len(r.Body) == 0 {
				r.Stream(endless{})
			} else {
				serve(now, r)
			}
		}
	}
	var cancels []func()
	for range readers {
		p := w.phone()
		for _, k := range w.list.Keepers {
			call := &session.Call{To: session.Server(k), Sink: endless{}}
			p.endpoint.Call(w.now, call)
			cancels = append(cancels, func() { p.endpoint.Cancel(call) })
		}
	}
	w.run(time.Second, nil)
	return func() {
		for _, cancel := range cancels {
			cancel()
		}
	}
}

func TestABusyKeeperServesFirstThoseThatWaitInSync(t *testing.T) {
	w := newWorld(t, 1)
	w.rush(0, 4*trip)
	waits, idles := w.phone(), w.phone()
	idles.client.LostTouch(w.now)
	w.within(15, "the look", waits.look())
	if idles.logged > 0 || idles.client.Stuck() {
		t.Errorf("the other has got %d bytes, and is stuck: %v", idles.logged, idles.client.Stuck())
	}
	w.within(40, "the other's look", idles.client.Current)
}

// Once admitted, it shares the keepers' budget equally with the other readers.
func TestAKeeperWhoseBudgetIsTakenAdmitsFirstThoseThatWaitInSync(t *testing.T) {
	w := newWorld(t, 1)
	give(w.keepers[0].chain(150, 1860), w.keepers...)
	leave := w.crowd(22)
	waits, idles := w.phone(), w.phone()
	idles.client.LostTouch(w.now)
	w.run(3*trip, nil) // so the other has asked first
	w.within(15, "the look", waits.look())
	if idles.logged > 0 || idles.client.Stuck() {
		t.Errorf("the other has got %d bytes, and is stuck: %v", idles.logged, idles.client.Stuck())
	}
	leave()
	w.within(40, "the other's look", idles.client.Current)
}

func TestAReaderThatHasWaitedGetsItsTurnAtKeepersThatStayBusy(t *testing.T) {
	w := newWorld(t, 1)
	give(w.keepers[0].chain(150, 1860), w.keepers...)
	w.crowd(19)
	idles := w.phone()
	idles.client.LostTouch(w.now)
	if w.run(time.Second, nil); idles.logged > 0 {
		t.Fatal("the keepers are not busy")
	}
	w.within(120, "the look", idles.client.Current)
}

func TestAReaderAsksBusyKeepersEverMoreRarely(t *testing.T) {
	w := newWorld(t, 1)
	w.rush(0, time.Hour)
	p := w.phone()
	p.look()
	w.run(time.Minute, nil)
	before := p.sent
	if w.run(10*time.Second, nil); p.sent-before > 70 {
		t.Errorf("it has sent %d packets in 10 s", p.sent-before)
	}
}

func TestAKeeperThatHasAnsweredIsNotAskedAgainWhileAnotherIsOnlySlow(t *testing.T) {
	w := newWorld(t, 1)
	looks := 0
	for seat, k := range w.keepers {
		serve := k.endpoint.Handler
		k.endpoint.Handler = func(now mono.Time, r session.Request) {
			if seat == 0 {
				looks++
				serve(now, r)
			}
		}
	}
	w.phone().look()
	if w.run(2*time.Second, nil); looks != 1 {
		t.Errorf("it was asked %d times", looks)
	}
}

// Keepers that stay behind admit five sessions a second.
func TestPhonesThatWaitInLineAreNotStuckAndAllGetIn(t *testing.T) {
	w := newWorld(t, 1)
	lag := func(steps int, check func()) {
		for range steps {
			for _, k := range w.keepers {
				k.endpoint.Waited(w.now, time.Second)
			}
			w.run(trip/2, nil)
			check()
		}
	}
	lag(5, func() {})
	var phones []*node
	for range 60 {
		p := w.phone()
		p.client.LostTouch(w.now)
		phones = append(phones, p)
	}
	waiting := 0
	count := func() {
		waiting = 0
		for _, p := range phones {
			if waiting += int(flag(!p.client.Current())); p.client.Stuck() {
				t.Fatal("a phone would link")
			}
		}
	}
	if lag(80, count); waiting < 20 {
		t.Fatalf("only %d have waited for longer than a look's patience", waiting)
	}
	if lag(520, count); waiting > 0 {
		t.Errorf("%d still wait after 30 s", waiting)
	}
}
