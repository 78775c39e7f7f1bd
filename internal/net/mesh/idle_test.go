package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// The phones can link only to public members, and each has another such member in each of its other channels.
func TestTheLossOfAServerShowsInTwoRoundsHoweverManyChannels(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		for _, others := range []byte{0, 40} {
			t.Run(fmt.Sprint("restarts=", restarts, ",others=", others), func(t *testing.T) {
				eachSeed(t, 1, func(_ *testing.T, w *world) {
					w.loss = 0
					server := w.phone(link.Public).join(0)
					for channel := range others {
						w.phone(link.Public).join(1 + channel)
					}
					var phones []*member
					for range 8 {
						w.run(4 * time.Second)
						h := w.phone(link.Symmetric)
						phones = append(phones, h.join(0))
						for channel := range others {
							h.join(1 + channel)
						}
					}
					w.run(15 * time.Minute)
					old := server.node.instance
					if server.host.kill(); restarts {
						server.host.start()
					}
					w.within(lifelineSilence+10*time.Second, "noticed", func() bool {
						return !slices.ContainsFunc(phones, func(m *member) bool {
							return m.find(func(p *Peer) bool { return p.instance == old }) != nil || restarts && len(m.peers) == 0
						})
					})
				})
			})
		}
	}
}
