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

// The author needs receipts, and those that can give them are behind symmetric NATs, as it is.
func TestAnAuthorThatStaysShortOfLinksTakesRelayedOnes(t *testing.T) {
	for _, first := range []link.Reach{link.Public, link.Symmetric} {
		eachSeed(t, 2, func(_ *testing.T, w *world) {
			w.phone(first).join(0)
			w.run(5 * time.Second)
			members := w.crowd(12, 0, 1)
			w.run(2 * time.Minute)
			author := members[len(members)-1]
			author.Need(w.now, 8)
			w.within(5*time.Minute, "eight links", func() bool { return len(author.peers) >= 8 })
		})
	}
}
