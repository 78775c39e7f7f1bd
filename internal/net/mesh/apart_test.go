package mesh

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestAMemberWithNobodyToReferToAdmitsANewcomer(t *testing.T) {
	eachSeed(t, 1, func(_ *testing.T, w *world) {
		server := w.phone(link.Public).join(0)
		w.run(5 * time.Second)
		for range 14 {
			w.phone(link.Symmetric).join(0)
		}
		w.run(2 * time.Minute)
		w.introducers[0].machine = nil
		newcomer := w.phone(link.Symmetric).join(0, server.host)
		w.within(10*time.Second, "admitted", func() bool { return newcomer.linkTo(server.id) != nil })
	})
}

// Whichever introducer a channel ranks first, its eldest member there is gone.
func TestMembersAtDifferentIntroducersMeetAfterTheEldestHasGone(t *testing.T) {
	const channels = 8
	for name, asleep := range map[string]bool{"awake": false, "asleep when the newcomer joins": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 2, func(_ *testing.T, w *world) {
				var members [channels][]*member
				enter := func(h *host) *host {
					for channel := range byte(channels) {
						members[channel] = append(members[channel], h.join(channel))
					}
					return h
				}
				enter(w.phone(link.Public))
				w.run(5 * time.Second)
				w.phones[0].kill()
				members = [channels][]*member{}
				w.cut = func(from, to *host) bool { return to == w.introducers[0] && from.index <= 3 }
				for range 3 {
					enter(w.phone(link.Public))
				}
				w.run(time.Minute)
				for _, h := range w.phones[1:] {
					h.paused = asleep
				}
				w.run(time.Minute)
				enter(w.phone(link.Public))
				w.run(time.Minute)
				for _, h := range w.phones[1:] {
					h.resume()
				}
				w.within(2*time.Minute, "every channel in one piece", func() bool {
					for _, all := range members {
						if !connected(all)() {
							return false
						}
					}
					return true
				})
			})
		})
	}
}

func TestANodeThatNeverLeavesItsIntroducerAloneDoesNotTrustItsNAT(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, w *world) {
		w.loss = 0
		phone := w.phone(link.Hidden)
		phone.hasty = 10 * time.Second
		m := phone.join(0)
		for range 30 {
			m.registerAgain(w.now)
			w.run(5 * time.Second)
		}
		if period := phone.node.mapping.period(); period >= 20*time.Second {
			t.Errorf("with mappings of 20 s, a keep-alive every %v", period)
		}
	})
}

func TestManyChannelsMeetSoonAfterAnOutageOfAnyLength(t *testing.T) {
	for outage, limit := range map[time.Duration]time.Duration{time.Minute: 5 * time.Second, 17 * time.Minute: 15 * time.Second} {
		eachSeed(t, 0, func(_ *testing.T, w *world) {
			w.loss = 0
			a, b := w.phone(link.Public), w.phone(link.Public)
			for channel := range byte(250) {
				a.join(channel)
				b.join(channel, a)
			}
			w.run(time.Minute)
			w.cut = func(_, _ *host) bool { return true }
			w.run(outage)
			w.cut = nil
			w.within(limit, "linked", linkedBothWays(b, a))
		})
	}
}

func TestAPairLinksOverARoundTripOfSeconds(t *testing.T) {
	for _, trip := range []time.Duration{3 * time.Second, 4500 * time.Millisecond, 7 * time.Second} {
		eachSeed(t, 0, func(t *testing.T, w *world) {
			a, b := w.phone(link.Public), w.phone(link.Public)
			a.delay, b.delay = trip/4, trip/4
			a.join(0)
			b.join(0, a)
			w.within(time.Minute, "linked", linkedBothWays(b, a))
			downs := a.members[0].downs + b.members[0].downs
			if w.run(time.Minute); a.members[0].downs+b.members[0].downs > downs {
				t.Errorf("at %v the link did not last", trip)
			}
		})
	}
}

// Those who stay still have links, so none of them looks cut off.
func TestMembersWhoseOtherNeighboursVanishFindTheRestWithNoIntroducer(t *testing.T) {
	for _, side := range []int{2, 3} {
		t.Run(fmt.Sprint(side), func(t *testing.T) {
			eachSeed(t, 0, func(_ *testing.T, w *world) {
				members := []*member{w.phone(link.Public).join(0)}
				for range 23 {
					members = append(members, w.phone(link.Public).join(0, members[len(members)-1].host))
					w.run(time.Second)
				}
				w.run(5 * time.Minute)
				linked := func(m *member, to []*member) bool {
					return slices.ContainsFunc(to, func(other *member) bool { return m.linkTo(other.id) != nil })
				}
				few := slices.Clone(members[len(members)-side:])
				online := slices.DeleteFunc(members, func(m *member) bool {
					if slices.Contains(few, m) || !linked(m, few) {
						return false
					}
					m.host.kill()
					return true
				})
				w.within(3*time.Minute, "one graph", connected(online))
			})
		})
	}
}

// The introducer hears the eldest members and names them first, but no other can link to them, as if they were of another version.
func TestGroupsMeetBehindSeniorsThatAnswerOnlyTheIntroducer(t *testing.T) {
	for _, deaf := range []int{2, 6} {
		t.Run(fmt.Sprint(deaf), func(t *testing.T) {
			eachSeed(t, 1, func(_ *testing.T, w *world) {
				const old, first, second = 1, 2, 3
				intro, side := w.introducers[0], map[*host]int{}
				enter := func(nat link.Reach, count, group int) (members []*member) {
					for range count {
						h := w.phone(nat)
						side[h] = group
						members = append(members, h.join(0))
						w.run(time.Second)
					}
					return members
				}
				offline, relayed := false, false
				w.tap = func(_ *host, _ netip.AddrPort, data []byte) { relayed = slices.Contains(kinds(data), link.KindRelay) }
				w.cut = func(from, to *host) bool {
					return side[from] == old && (relayed || to != intro) || offline && (side[from] == first) != (side[to] == first)
				}
				enter(link.Public, deaf, old)
				members := enter(link.Hidden, 4, first)
				w.run(5 * time.Minute)
				offline = true
				members = append(members, enter(link.Hidden, 4, second)...)
				w.run(5 * time.Minute)
				offline = false
				w.within(5*time.Minute, "one graph", connected(members))
			})
		})
	}
}
