package mesh

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestANewcomerGetsPastPublicMembersThatItShuns(t *testing.T) {
	for _, count := range []int{1, 3} {
		eachSeed(t, 1, func(_ *testing.T, w *world) {
			var banned []link.MemberID
			for range count {
				banned = append(banned, w.phone(link.Public).join(0).ID())
			}
			w.run(time.Second)
			members := []*member{w.phone(link.Hidden).join(0), w.phone(link.Hidden).join(0)}
			w.run(time.Minute)
			newcomer := w.phone(link.Symmetric).join(0)
			w.within(time.Minute, "linked to a member", func() bool {
				for _, m := range append(members, newcomer) {
					for _, p := range m.Peers() {
						if slices.Contains(banned, p.id) {
							m.Shun(w.now, p)
							m.host.schedule()
						}
					}
				}
				return slices.ContainsFunc(newcomer.Peers(), func(p *Peer) bool { return !slices.Contains(banned, p.id) })
			})
		})
	}
}

func TestALinkThatIsAdmittedAgainIsAnAnchorAgain(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		w.phone(link.Public).join(0)
		w.run(5 * time.Second)
		m := w.phone(link.Hidden).join(0)
		w.within(10*time.Second, "anchored", m.anchored)
		if m.Shun(w.now, m.Peers()[0]); m.anchored() || m.links() != 0 {
			t.Error("it counts on a shunned link")
		}
		if m.Readmit(m.Peers()[0]); !m.anchored() || m.links() != 1 {
			t.Error("it does not count on the link again")
		}
	})
}
