package skein

import (
	"context"
	"testing"
	"time"
)

func TestNoEphemeralIsYieldedAfterItsContextHasEnded(t *testing.T) {
	node, err := Open(t.TempDir(), Options{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	for range 30 {
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			for filled := false; !filled; time.Sleep(time.Millisecond) {
				node.driver.Mu.Lock()
				for _, queue := range node.listeners {
					queue <- Ephemeral{}
					queue <- Ephemeral{}
					filled = true
				}
				node.driver.Mu.Unlock()
			}
		}()
		for range node.Ephemerals(ctx) {
			if ctx.Err() != nil {
				t.Fatal("a message came after the end")
			}
			node.driver.Mu.Lock() // so that both are queued
			cancel()
			node.driver.Mu.Unlock()
		}
		cancel()
	}
}
