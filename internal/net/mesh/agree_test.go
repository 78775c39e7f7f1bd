package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// linkedBothWays reports whether each of the phone's channels has a link to the host that is up at both ends.
func linkedBothWays(phone, server *host) func() bool {
	return func() bool {
		return !slices.ContainsFunc(phone.members, func(m *member) bool {
			theirs := server.members[m.channel]
			return m.linkTo(theirs.id) == nil || theirs.linkTo(m.id) == nil
		})
	}
}

// served returns a phone that shares so many quiet channels with a public member.
func (w *world) served(channels int, nat link.Reach) (phone, server *host) {
	w.loss = 0
	server, phone = w.phone(link.Public), w.phone(nat)
	for channel := range byte(channels) {
		server.join(channel)
	}
	w.run(5 * time.Second)
	for channel := range byte(channels) {
		phone.join(channel)
	}
	w.within(time.Minute, "linked", linkedBothWays(phone, server))
	w.run(5 * time.Minute)
	return phone, server
}

// forsake takes links down at one end, as a short outage at the other does.
func (w *world) forsake(members []*member, other *host) {
	for _, m := range members {
		p := m.linkTo(other.members[m.channel].id)
		m.loseLink(w.now, p, 0)
		m.suspend(w.now, p)
	}
}

func TestLinksThatOnlyOneEndHasAreMendedWithinARound(t *testing.T) {
	for _, nat := range []link.Reach{link.Hidden, link.Symmetric} {
		for _, lost := range []int{1, 100} {
			eachSeed(t, 1, func(_ *testing.T, w *world) {
				phone, server := w.served(100, nat)
				for range 5 { // so that the server has neighbours enough, and dials nobody
					h := w.phone(link.Symmetric)
					for _, m := range server.members {
						h.join(m.channel)
					}
				}
				w.run(5 * time.Minute)
				w.forsake(server.members[len(server.members)-lost:], phone)
				w.within(keepAliveEvery+3*time.Second, fmt.Sprint(lost, " links mended, with reach ", nat), linkedBothWays(phone, server))
			})
		}
	}
}

// With more neighbours than a round has checks, it is a keep-alive that finds the fault.
func TestAKeepAliveMendsALinkThatTheOtherEndDropped(t *testing.T) {
	eachSeed(t, 1, func(_ *testing.T, w *world) {
		w.loss = 0
		phone := w.phone(link.Symmetric)
		var served []*member
		for channel := range byte(30) {
			served = append(served, w.phone(link.Public).join(channel))
			for range 3 {
				w.phone(link.Symmetric).join(channel)
			}
			w.run(5 * time.Second)
			phone.join(channel)
		}
		w.run(5 * time.Minute)
		for _, m := range served {
			w.forsake([]*member{m}, phone)
		}
		w.within(keepAliveEvery+3*time.Second, "mended", func() bool {
			return !slices.ContainsFunc(served, func(m *member) bool { return m.linkTo(phone.members[m.channel].id) == nil })
		})
	})
}

func TestAChannelThatAsksForRostersDoesNotHideAHastyNAT(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		w.loss = 0
		creator, phone := w.phone(link.Public), w.phone(link.Hidden)
		phone.hasty = 10 * time.Second
		creator.join(0)
		w.run(time.Second)
		phone.join(0)
		w.run(2 * time.Second)
		creator.kill()
		if w.run(5 * time.Minute); phone.node.mapping.period() != 18*time.Second {
			t.Errorf("with mappings of 20 s, a keep-alive every %v", phone.node.mapping.period())
		}
	})
}

// While neighbours keep vanishing, a node checks only those that it has not heard.
func TestALinkThatOnlyOneEndHasIsMendedThoughAnotherToThatNodeIsLively(t *testing.T) {
	eachSeed(t, 1, func(_ *testing.T, w *world) {
		phone, server := w.served(100, link.Hidden)
		for range 5 {
			h := w.phone(link.Symmetric)
			for _, m := range server.members {
				h.join(m.channel)
			}
		}
		w.run(5 * time.Minute)
		links := phone.members[0].linkTo(server.members[0].id).remote.links
		lastNamed := links[phone.node.rounds%len(links)]
		lost := slices.IndexFunc(phone.members, func(m *member) bool { return m.Group == lastNamed.group })
		w.forsake(server.members[lost:lost+1], phone)
		lively := server.members[(lost+1)%len(server.members)]
		w.within(3*time.Minute, "mended", func() bool {
			phone.node.churnAt = w.now
			lively.Send(w.now, lively.linkTo(phone.members[lively.channel].id), []byte("chat"))
			return linkedBothWays(phone, server)()
		})
	})
}
