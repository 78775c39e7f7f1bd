package node

import (
	"runtime"
	"testing"
	"time"

	"go.uber.org/goleak"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// noApp owns a node that has no channels.
type noApp struct{}

func (noApp) Opened(*engine.Channel) {}
func (noApp) Event(engine.Event)     {}
func (noApp) Touched(wire.ChannelID) {}
func (noApp) Committed(mono.Time)    {}
func (noApp) StatusChanged()         {}
func (noApp) Closed()                {}

func TestJobsRunWhileTheNodeIsBusy(t *testing.T) {
	threads := runtime.GOMAXPROCS(0)
	if threads < 2 {
		t.Skip("it takes two workers")
	}
	n := new(Driver)
	if err := n.Open(t.TempDir(), Config{Listen: "127.0.0.1:0"}, noApp{}); err != nil {
		t.Fatal(err)
	}
	n.Start()
	defer n.Close()
	ran, done := make(chan bool, 40*threads), make(chan bool, 40*threads)
	await := func(what string, events chan bool) {
		for i := range cap(events) {
			select {
			case <-events:
			case <-time.After(20 * time.Second):
				t.Errorf("only %d of %d jobs %s", i, cap(events), what)
				return
			}
		}
	}
	n.Step(func(*engine.Node, mono.Time) {
		for range cap(ran) {
			n.offload(offload.Job{Run: func() { ran <- true }, Done: func(mono.Time) { done <- true }})
		}
		await("have run", ran)
	})
	await("are done", done)
}
