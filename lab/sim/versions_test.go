package sim

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/later"
	"kestrel.example/skein/internal/proto/member/election"
)

// mixed is a story in which some people run this version, and some a later one.
type mixed struct {
	*story
	// deeds has, for each phone, the members to or from which its later version has done each deed.
	deeds []map[later.Deed]map[netip.AddrPort]bool
	// extended has the messages that a later version wrote.
	extended map[wire.ID]bool
}

func runsLater(p *person) bool { return p.config.Addition != nil }

// install takes effect at the next start.
func (m *mixed) install(p *person, isLater bool) {
	if p.config.Addition = nil; !isLater {
		return
	}
	deeds := m.deeds[p.index]
	p.config.Addition = &later.Build{Did: func(deed later.Deed, other election.Route) {
		if deeds[deed] == nil {
			deeds[deed] = map[netip.AddrPort]bool{}
		}
		deeds[deed][other.Addr] = true
	}}
}

func (m *mixed) start(isLater bool) *person {
	p := m.newcomer()
	m.deeds = append(m.deeds, map[later.Deed]map[netip.AddrPort]bool{})
	m.install(p, isLater)
	p.restart()
	return p
}

// talk has people post at the rate of a busy channel, half of the time under a key. Some texts take several packets.
func (m *mixed) talk(d time.Duration, people ...*person) {
	for range d / (time.Second / busyRate) {
		if p := people[m.rng.IntN(len(people))]; p.node != nil && !p.frozen {
			n := len(m.said)
			text, key := fmt.Sprintf("%*d", []int{20, 20, 20, 20, 20, 20, 2000}[n%7], n), ""
			if n%2 == 0 {
				key = fmt.Sprint(n)
			}
			id, err := p.begin(key, text)
			m.expect(err == nil, "phone %d can send: %v", p.index, err)
			m.extended[id] = runsLater(p)
		}
		m.wait(time.Second / busyRate)
	}
}

// holdsAllUnchanged expects p to have each saved message with the extensions that its author gave it.
func (m *mixed) holdsAllUnchanged(p *person) {
	m.Helper()
	p.hears(2*time.Minute, m.saved...)
	for _, id := range m.saved {
		var want wire.Extensions
		text := m.said[id].text
		if m.extended[id] {
			want = new(later.Build).Extensions(text)
		}
		e, err := p.channel.Get(id)
		if err != nil || !bytes.Equal(e.Message.Extensions, want) || e.Message.Unsupported() != (m.extended[id] && later.NeedsEssential(text)) {
			m.Fatalf("phone %d has %v as %+v: %v", p.index, id, e.Message, err)
		}
	}
	m.expect(p.status().Counters.Rejected == 0, "phone %d has rejected nothing, and not %d", p.index, p.status().Counters.Rejected)
}

// hintedOlderByLetter reports whether a later version has sent its frame in a letter to one of those.
func (m *mixed) hintedOlderByLetter(older []*person) bool {
	return slices.ContainsFunc(m.deeds, func(deeds map[later.Deed]map[netip.AddrPort]bool) bool {
		return slices.ContainsFunc(older, func(p *person) bool { return deeds[later.HintedByLetter][p.socketAddr()] })
	})
}

func (m *mixed) did(deed later.Deed) bool {
	return slices.ContainsFunc(m.deeds, func(deeds map[later.Deed]map[netip.AddrPort]bool) bool { return deeds[deed] != nil })
}

// loseCarriers cuts the power of each carrier, until both versions have carried. It comes back as the other version,
// with whatever is in its outbox. It returns those that have never run the later one.
func (m *mixed) loseCarriers(people []*person) (alwaysOlder []*person) {
	alwaysOlder = slices.DeleteFunc(slices.Clone(people), runsLater)
	carried := map[bool]bool{}
	for round := 0; round < 3 || len(carried) < 2; round++ {
		m.expect(round < 10, "both versions carry in turn")
		for began := m.world.now; len(carriers(people)) != 1; m.talk(100*time.Millisecond, people...) {
			m.expect(m.world.now.Sub(began) < 20*time.Second, "there is one carrier")
		}
		carrier := carriers(people)[0]
		before, sleeper := carrier.status().Counters.Published, except(people, carrier)[round]
		sleeper.pause(true)
		m.talk(2*time.Second, people...)
		sleeper.pause(false)
		if counters := carrier.status().Counters; counters.Published > before+10 {
			carried[runsLater(carrier)] = true
		}
		m.expect(carrier.status().Counters.Rejected == 0, "the carrier has rejected nothing")
		carrier.losePower()
		m.talk(2*time.Second, people...)
		m.install(carrier, !runsLater(carrier))
		carrier.restart()
		alwaysOlder = except(alwaysOlder, carrier)
	}
	return alwaysOlder
}

func TestLaterVersionSharesAChannelWithThisOne(t *testing.T) {
	t.Parallel()
	for seed := range int64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const members = 24
			m := &mixed{story: newStory(t, setting{phones: members + 4, seed: seed, nat: 0.3}), extended: map[wire.ID]bool{}}
			for i := range members {
				m.start(i%2 == 0)
			}
			people := slices.Clone(m.people)
			m.wait(5 * time.Second)
			older := m.loseCarriers(people)
			m.cut(people[:5]...)
			m.talk(3*time.Second, people...)
			m.heal()
			m.talk(3*time.Second, people...)
			m.allArrive(2 * time.Minute)
			for _, p := range people {
				m.holdsAllUnchanged(p)
			}
			for _, deed := range []later.Deed{later.HeardAgreed, later.HeardLetter, later.HintedAtOlder} {
				m.expect(m.did(deed), "a later version has %s", deed)
			}
			m.expect(m.hintedOlderByLetter(older) && !m.did(later.Misheard), "this version has had such letters too, and nothing was misheard")

			// Each version serves all the history to the other, from a backup.
			backup := older[0].archive()
			for _, p := range people {
				p.kill()
			}
			for _, isLater := range []bool{false, true} {
				m.install(older[0], isLater)
				older[0].restore(backup)
				reader := m.start(!isLater)
				m.holdsAllUnchanged(reader)
				reader.kill()
			}
		})
	}
}

func TestOutboxOfALaterVersionIsSentByThisOne(t *testing.T) {
	t.Parallel()
	m := &mixed{story: newStory(t, setting{}), extended: map[wire.ID]bool{}}
	author, reader := m.start(true), m.start(false)
	reader.hears(time.Minute, author.say("0"))
	m.cut(author)
	m.talk(time.Second, author)
	first, _ := author.send("key", "2")
	m.extended[first] = true
	author.losePower()
	m.install(author, false)
	author.restart()
	again, err := author.send("key", "2")
	m.expect(err == nil && again == first && author.status().Outbox > busyRate, "the outbox and its keys are whole: %v", err)
	m.heal()
	m.allArrive(time.Minute)
	m.holdsAllUnchanged(reader)
}
