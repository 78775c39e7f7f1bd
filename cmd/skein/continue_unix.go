//go:build unix

package main

import (
	"os"
	"os/signal"
	"syscall"

	"kestrel.example/skein"
)

// wakeOnContinue has a node that was stopped compare with its neighbours before it says that it is synced.
// One that its app has put to sleep stays asleep.
func wakeOnContinue(node *skein.Node) (stop func()) {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	go func() {
		for range continued {
			if !node.Status().Asleep {
				node.Wake()
			}
		}
	}()
	return func() {
		signal.Stop(continued)
		close(continued)
	}
}
