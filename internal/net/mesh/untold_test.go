package mesh

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/unmet"
)

// listeners adds members that can reach only public ones, and waits until they have come to rest.
func (w *world) listeners(count int) (phones []*member) {
	w.run(5 * time.Second)
	for range count {
		phones = append(phones, w.phone(link.Symmetric).join(0))
	}
	w.run(5 * time.Minute)
	return phones
}

func TestAMemberThatCrashedDialsAllWhoStillCountOnIt(t *testing.T) {
	for _, reach := range []link.Reach{link.Public, link.Symmetric} { // the second has only relayed links
		eachSeed(t, 3, func(t *testing.T, w *world) {
			w.loss = 0
			hub := w.phone(reach).join(0)
			apart := func(m *member) bool { return !linkedBothWays(m.host, hub.host)() }
			phones := slices.DeleteFunc(w.listeners(8), apart)
			if len(phones) == 0 {
				t.Fatal("nobody has linked to the first member")
			}
			hub.host.kill()
			w.run(time.Second)
			hub.host.start()
			w.within(2*time.Second, "linked again", func() bool { return !slices.ContainsFunc(phones, apart) })
		})
	}
}

// relinksWithin reports whether two listeners find each other in time, after the only public member has died for good.
func (w *world) relinksWithin(limit time.Duration, talking bool) bool {
	w.loss = 0
	hub := w.phone(link.Public).join(0)
	phones := w.listeners(2)
	for _, m := range phones {
		m.SetWishes(w.now, Wishes{Talking: talking})
		m.host.schedule()
	}
	w.run(time.Second)
	hub.host.kill()
	w.run(limit)
	return phones[0].linkTo(phones[1].id) != nil
}

func TestAListenerInAConversationSoonReplacesItsOnlyNeighbour(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, w *world) {
		if !w.relinksWithin(5*time.Second, true) {
			t.Error("after 5 s the listeners still hang by the dead member")
		}
	})
}

func TestAListenerInASilentChannelSoonReplacesItsOnlyNeighbour(t *testing.T) {
	unmet.Bound(t, newWorld(t, 1, 3).relinksWithin(5*time.Second, false), "a listener should not wait for its next round of keep-alives")
}
