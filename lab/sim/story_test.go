package sim

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

const (
	// beat is how often a story looks at its people, and lets them chatter.
	beat = 20 * time.Millisecond
	// longerThanEveryTimeout outlasts any back-off, NAT mapping and registration.
	longerThanEveryTimeout = 3 * time.Hour
)

// stories share a codec and a channel, so that a long history is made and verified once.
var (
	storyCodec  = fixture.NewSharedCodec()
	storySecret = wire.Secret{1}
)

// setting is where a story takes place. The zero value has room for 12 phones, with 10-20% loss and
// one introducer.
type setting struct {
	phones       int
	seed         int64
	noIntroducer bool
	noLoss       bool
	noCarriers   bool
	outboxLimit  int
	downlinkMbit float64
	nat          float64 // the share of phones behind one
}

// story is a test that directs people on the simulator. Whatever the plot, it fails as soon as an app
// reads a message twice, changed, wrongly marked, or before something that its author had sent or read: see check.
type story struct {
	*testing.T
	world   *world
	plan    *plan.Plan
	setting setting
	invite  engine.Settings
	people  []*person
	rng     *rand.Rand

	said    map[wire.ID]*utterance
	saved   []wire.ID
	sides   []int                   // hosts hear only those on the same side
	reaches func(from, to int) bool // nil if all on a side reach each other
	holes   blackholes

	chatterers []*person
	rate       float64 // messages a second
	owed       float64 // messages
}

func newStory(t *testing.T, set setting) *story {
	t.Helper()
	sc, err := scenario.Parse([]byte("duration = '1s'\nparticipants = 1\n[[channels]]\nmembers = [1, 1]\nrate = [0.0, 0.0]"))
	if err != nil {
		t.Fatal(err)
	}
	set.seed += *seedOffset
	sc.Seed, sc.Participants, sc.Introducers = set.seed, max(set.phones, 12), 1
	sc.Network.NAT = set.nat
	if set.noLoss {
		sc.Network.LossIn = scenario.Range[float64]{}
	}
	if set.downlinkMbit > 0 {
		sc.Network.DownlinkMbit = scenario.Range[float64]{Low: set.downlinkMbit, High: set.downlinkMbit}
	}
	p := plan.New(sc)
	s := &story{
		T: t, world: newWorld(p, 2), plan: p, setting: set, invite: engine.Settings{Secret: storySecret},
		rng: rand.New(rand.NewPCG(uint64(set.seed), 1)), said: map[wire.ID]*utterance{}, sides: make([]int, p.Nodes()),
	}
	s.world.codec, s.world.customs = storyCodec, &s.holes
	s.world.passes = func(from, to int, _ mono.Time) bool {
		return s.sides[from] == s.sides[to] && (s.reaches == nil || s.reaches(from, to))
	}
	if h := s.introducer(); !set.noIntroducer {
		(&introducerProgram{host: h, entropy: rand.NewChaCha8(p.KeySeed(h.index))}).start()
		s.invite.Introducers = []netip.AddrPort{h.socketAddr()}
	}
	return s
}

func (s *story) introducer() *host { return s.world.hosts[s.plan.Phones] }

// uploaded returns the bytes that all have sent so far.
func (s *story) uploaded() (bytes int64) {
	for _, h := range s.world.hosts {
		bytes += h.uploaded
	}
	return bytes
}

// newcomer returns a person with an invite and an empty disk, who has not started yet.
func (s *story) newcomer() *person {
	h := s.world.hosts[len(s.people)]
	p := &person{story: s, invite: s.invite, memory: newMemory(), missing: map[wire.ID]bool{}}
	p.phone = phone{
		host: h, app: p, cost: s.plan.Scenario.Phone, keySeed: s.plan.KeySeed(h.index), disk: memdisk.New(),
		config: engine.Config{NoCarriers: s.setting.noCarriers, OutboxLimit: s.setting.outboxLimit},
	}
	if s.setting.noIntroducer && len(s.people) > 0 {
		p.invite.Members = []netip.AddrPort{s.people[s.rng.IntN(len(s.people))].socketAddr()}
	}
	s.people = append(s.people, p)
	return p
}

// join starts one more member.
func (s *story) join() *person {
	s.Helper()
	p := s.newcomer()
	p.restart()
	return p
}

// gather starts members, and waits until they have found each other.
func (s *story) gather(count int) []*person {
	s.Helper()
	people := make([]*person, count)
	for i := range people {
		people[i] = s.join()
	}
	s.wait(5 * time.Second)
	s.within(time.Minute, "everyone has neighbours", func() bool {
		return every(people, func(p *person) bool { return len(p.status().Neighbours) >= min(3, count-1) })
	})
	return people
}

func (s *story) pair() (a, b *person) {
	s.Helper()
	people := s.gather(2)
	return people[0], people[1]
}

func (s *story) trio() (a, b, c *person) {
	s.Helper()
	people := s.gather(3)
	return people[0], people[1], people[2]
}

// cut takes people to a side of their own, away from the introducer.
func (s *story) cut(people ...*person) {
	side := slices.Max(s.sides) + 1
	for _, p := range people {
		s.sides[p.index] = side
	}
}

// heal brings people back, or everyone if none are named.
func (s *story) heal(people ...*person) {
	if len(people) == 0 {
		clear(s.sides)
	}
	for _, p := range people {
		s.sides[p.index] = 0
	}
}

// blackhole keeps from people every part of the unit in which the next message is published, until
// the function that it returns is called.
func (s *story) blackhole(people ...*person) (lift func()) {
	round := len(s.holes)
	for _, p := range people {
		s.holes.add(plan.Hit{Kind: scenario.Blackhole, Round: round, Node: p.index, At: s.world.now, End: mono.Never})
	}
	return func() { clear(s.holes[round].ends) }
}

// chatter makes people post, at random, so many messages a second between them. No people is silence.
func (s *story) chatter(rate float64, people ...*person) { s.rate, s.chatterers = rate, people }

func (s *story) hush() { s.chatter(0) }

func (s *story) wait(d time.Duration) {
	s.Helper()
	for end := s.world.now.Add(d); s.world.now < end; {
		until := end
		if s.rate > 0 {
			until = min(end, s.world.now.Add(beat))
		}
		for s.owed += s.rate * until.Sub(s.world.now).Seconds(); s.owed >= 1; s.owed-- {
			if p := s.chatterers[s.rng.IntN(len(s.chatterers))]; p.node != nil && !p.frozen {
				p.post(fmt.Sprint("chatter ", len(s.said)))
			}
		}
		if err := s.world.runUntil(budgeted(s.T), until); err != nil {
			s.Fatal(err)
		}
	}
}

// within waits until something is true, and returns how long that took.
func (s *story) within(limit time.Duration, what string, done func() bool) time.Duration {
	s.Helper()
	began := s.world.now
	for !done() {
		if s.world.now.Sub(began) >= limit {
			s.Fatalf("at %v, after %v, it is not yet true that %s\n%s", time.Duration(s.world.now), limit, what, s.describe())
		}
		s.wait(min(beat, limit/10))
	}
	return s.world.now.Sub(began)
}

// throughout waits, and checks all the while that something stays true.
func (s *story) throughout(d time.Duration, what string, holds func() bool) {
	s.Helper()
	for end := s.world.now.Add(d); s.world.now < end; s.wait(max(beat, d/500)) {
		s.expect(holds(), "%s", what)
	}
}

func (s *story) expect(holds bool, format string, args ...any) {
	s.Helper()
	if !holds {
		s.Fatalf("at %v, it is not true that %s\n%s", time.Duration(s.world.now), fmt.Sprintf(format, args...), s.describe())
	}
}

// allArrive waits until each running person has read every message that was saved, and has had all
// their own confirmed.
func (s *story) allArrive(limit time.Duration) time.Duration {
	s.Helper()
	checked := make([]int, len(s.people))
	return s.within(limit, "everything has arrived and is confirmed", func() bool {
		return every(s.people, func(p *person) bool {
			if p.node == nil {
				return true
			}
			for checked[p.index] < len(s.saved) && p.has(s.saved[checked[p.index]]) {
				checked[p.index]++
			}
			return checked[p.index] == len(s.saved) && p.saving == 0 && p.status().Outbox == 0
		})
	})
}

// forget gives up on a message whose every copy the story has destroyed.
func (s *story) forget(ids ...wire.ID) {
	s.saved = slices.DeleteFunc(s.saved, func(id wire.ID) bool { return slices.Contains(ids, id) })
}

func (s *story) describe() (text string) {
	text = fmt.Sprintf("%d messages saved\n", len(s.saved))
	for _, p := range s.people[:min(len(s.people), 16)] {
		text += p.describe(storySecret.Channel(), p.position.Index) + "\n"
	}
	return text
}

func every(people []*person, holds func(*person) bool) bool {
	return !slices.ContainsFunc(people, func(p *person) bool { return !holds(p) })
}

func except(people []*person, out ...*person) []*person {
	return slices.DeleteFunc(slices.Clone(people), func(p *person) bool { return slices.Contains(out, p) })
}
