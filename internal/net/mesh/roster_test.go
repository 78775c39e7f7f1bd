package mesh

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestTheEldestTriesTheRelayAfterEachRestart(t *testing.T) {
	eachSeed(t, 1, func(_ *testing.T, w *world) {
		w.loss = 0
		eldest := w.phone(link.Symmetric).join(0)
		for range 3 {
			w.run(2 * time.Second)
			w.phone(link.Symmetric).join(0)
		}
		for range 10 {
			w.run(20 * time.Second)
			eldest.host.kill()
			w.run(40 * time.Second)
			eldest.host.start()
			w.within(8*time.Second, "linked", func() bool { return len(eldest.peers) > 0 })
		}
	})
}
