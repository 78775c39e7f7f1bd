package mesh

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// named returns the world's introducers as names, each with the addresses that answer gives.
func (w *world) named(answer func(i int) []netip.AddrPort) (list []Introducer) {
	for i := range w.introducers {
		list = append(list, Introducer{fmt.Sprint("meet", i, ".test:7000"), answer(i)})
	}
	return list
}

// Each side has two members, which join together, so that neither side is lonely for long.
func TestMembersWithDifferentDNSAnswersMeet(t *testing.T) {
	const channels = 8
	for name, answer := range map[string]func(w *world, i int) []netip.AddrPort{
		"a second address for each name": func(w *world, i int) []netip.AddrPort {
			alias := netip.AddrFrom16([16]byte{0, 0x64, 0xff, 0x9b, 15: byte(i)})
			return []netip.AddrPort{netip.AddrPortFrom(alias, 7000), w.introducers[i].addr}
		},
		"other servers for all names but one": func(w *world, i int) []netip.AddrPort {
			if i == 0 {
				return []netip.AddrPort{w.introducers[i].addr}
			}
			regional := w.newHost(link.Public)
			regional.serve()
			return []netip.AddrPort{regional.addr}
		},
		"no answer for half the names": func(w *world, i int) []netip.AddrPort {
			return slices.Repeat([]netip.AddrPort{w.introducers[i].addr}, i%2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 8, func(_ *testing.T, w *world) {
				sides := [][]Introducer{
					w.named(func(i int) []netip.AddrPort { return []netip.AddrPort{w.introducers[i].addr} }),
					w.named(func(i int) []netip.AddrPort { return answer(w, i) }),
				}
				w.introducers = nil
				var members [channels][]*member
				for _, list := range slices.Repeat(sides, 2) {
					h := w.phone(link.Hidden)
					for channel := range byte(channels) {
						m := h.join(channel)
						m.SetIntroducers(w.now, list, nil)
						members[channel] = append(members[channel], m)
					}
				}
				w.within(30*time.Second, "every channel in one piece", func() bool {
					return !slices.ContainsFunc(members[:], func(all []*member) bool { return !connected(all)() })
				})
			})
		})
	}
}

func TestADeadIntroducerIsDoubtedWithinARound(t *testing.T) {
	for _, age := range []time.Duration{15 * time.Second, 10 * time.Minute} { // during the trial of the NAT, and after it
		eachSeed(t, 1, func(_ *testing.T, w *world) {
			node, in := w.phone(link.Hidden).join(0).node, w.introducers[0]
			w.run(age)
			in.machine = nil
			w.within(keepAliveEvery+echoTries*echoWait, "doubted", func() bool { return node.Doubts(in.addr) })
			in.serve()
			w.within(time.Minute, "trusted again", func() bool { return !node.Doubts(in.addr) })
		})
	}
}

// The introducer lists the leaver for another hour, and ranks it above the member behind a symmetric NAT.
func TestAMemberThatLeftDoesNotKeepTheOthersApart(t *testing.T) {
	for _, rejoins := range []bool{false, true} {
		eachSeed(t, 2, func(_ *testing.T, w *world) {
			oldest := w.phone(link.Symmetric).join(0)
			w.run(5 * time.Second)
			leaver := w.phone(link.Hidden).join(0)
			leaver.host.join(1) // so that the introducer goes on hearing from it
			w.run(time.Minute)
			w.demand(Ready, oldest)
			leaver.Leave(w.now)
			w.run(10 * time.Second)
			members := []*member{oldest, w.phone(link.Hidden).join(0)}
			w.demand(Ready, members...)
			if rejoins {
				again := &member{host: leaver.host, seeds: leaver.seeds}
				again.seeds.Folder = 7
				again.Group = again.host.node.Join(w.now, wire.Secret{}, again.seeds, again)
				members = append(members, again)
			}
			w.within(30*time.Second, "one graph", connected(members))
		})
	}
}
