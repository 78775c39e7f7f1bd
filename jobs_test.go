package skein

import (
	"runtime"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/proto/engine"
)

func TestJobsRunWhileTheNodeIsBusy(t *testing.T) {
	threads := runtime.GOMAXPROCS(0)
	if threads < 2 {
		t.Skip("it takes two workers")
	}
	n, err := Open(t.TempDir(), Options{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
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
	n.step(func(*engine.Node, mono.Time) {
		for range cap(ran) {
			n.offload(offload.Job{Run: func() { ran <- true }, Done: func(mono.Time) { done <- true }})
		}
		await("have run", ran)
	})
	await("are done", done)
}
