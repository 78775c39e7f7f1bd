package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/lab/impair"
)

// sync calls Sync, and returns how to ask whether it has ended.
func (p *person) sync() (ended func() bool) {
	var ticket engine.Ticket
	p.do(func() { ticket = p.channel.Sync(p.clock) })
	return func() bool { return p.channel.Synced(ticket) }
}

func TestSyncEndsOnlyWithWhatWasWaiting(t *testing.T) {
	t.Parallel()
	for _, members := range []int{2, 3, 12} {
		s := newStory(t, setting{})
		people := s.gather(members)
		phone, author := people[0], people[members-1]
		for i := range 20 {
			wake := phone.restart
			if i%2 == 0 {
				phone.kill()
			} else {
				s.cut(phone)
				wake = func() { s.heal() }
			}
			id := author.say("while you were out")
			s.wait(2 * time.Second)
			wake()
			s.within(15*time.Second, "Sync ends", phone.sync())
			s.expect(phone.has(id) && phone.status().Synced, "wake %d of %d members ends with the message", i, members)
		}
	}
}

// The start makes the member drop its round and ask for another, while the app's call waits for the one after.
func TestSyncThatIsCalledBeforeAStartFromNowEndsAfterIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice := s.join()
	alice.say("old news")
	newest := alice.say("newer news")
	bob := s.newcomer()
	bob.invite.FromNow = true
	bob.restart()
	s.within(10*time.Second, "Bob has a neighbour", func() bool { return len(bob.status().Neighbours) > 0 })
	s.within(15*time.Second, "Sync ends", bob.sync())
	s.expect(bob.has(newest) && bob.status().Synced, "he has what follows his start")
}

func TestMemberThatReachesNobodyIsNeverSynced(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, _, _ := s.trio()
	s.within(5*time.Second, "she is synced", func() bool { return alice.status().Synced })
	s.cut(alice)
	ended := alice.sync()
	s.throughout(2*time.Minute, "Sync does not end", func() bool { return !ended() })
	s.expect(!alice.status().Synced, "nor does her status claim it")
	s.heal()
	s.within(time.Minute, "it ends once she is back", ended)
}

func TestSyncWaitsForTheOnlyHolderAndAllItsHeads(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 42})
	people := s.gather(42)
	phone, holder, stale := people[0], people[1], people[2]
	phone.kill()
	stale.kill()
	for _, p := range people[3:] {
		s.cut(p)
		p.say("a head of its own")
	}
	s.heal()
	holder.hears(2*time.Minute, s.saved...)
	s.cut(people[3:]...)
	stale.restart()
	phone.restart()
	s.within(time.Minute, "Sync ends", phone.sync())
	s.expect(phone.has(s.saved...), "with everything")
}

func TestSyncEndsInABusyChannelAndAfterAPause(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(8)
	phone := people[0]
	s.chatter(busyRate, people[1:]...)
	s.wait(5 * time.Second)
	s.within(2*time.Second, "Sync ends though the heads keep moving", phone.sync())
	phone.pause(true)
	s.wait(20 * time.Second)
	owed := slices.Clone(people[1].log)
	phone.pause(false)
	s.wait(beat)
	s.within(30*time.Second, "the status says synced again", func() bool { return phone.status().Synced })
	s.expect(phone.has(owed...), "and not before it is true")
}

func TestTwoThatRestartAreSyncedAlthoughTheThirdStaysBehind(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, stuck := s.trio()
	stuck.disk.SetFull(true)
	for range 100 {
		alice.hears(time.Minute, bob.say("news"))
	}
	alice.kill()
	bob.kill()
	alice.restart()
	bob.restart()
	s.within(20*time.Second, "both are synced", func() bool { return alice.status().Synced && bob.status().Synced })
	s.expect(stuck.status().CatchingUp, "the third is still behind")
}

// namedAndGone has Bob call Sync, and Alice name a message that cannot pass, and then go to sleep.
func namedAndGone(s *story, alice, bob, carol *person) (id wire.ID, ended func() bool) {
	lift := s.blackhole(bob, carol)
	id = alice.say("question")
	ended = bob.sync()
	s.throughout(5*time.Second, "Sync waits for what Alice has named", func() bool { return !ended() })
	alice.do(func() { alice.node.Sleep(alice.clock) })
	s.wait(inFlight)
	lift()
	return id, ended
}

func TestSyncWaitsForAHeadWhoseHolderHasGone(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	id, ended := namedAndGone(s, alice, bob, carol)
	s.throughout(2*time.Minute, "Sync does not succeed", func() bool { return !ended() })
	s.expect(bob.missing[id] && !bob.status().Synced, "Bob is told what he lacks")
	s.within(15*time.Second, "Carol, to whom nobody named it, can sync", carol.sync())
	alice.do(func() { alice.node.Wake(alice.clock) })
	s.within(15*time.Second, "Sync ends once Alice is back", ended)
	s.expect(bob.has(id), "with her message")
}

func TestSyncEndsOnceAHeadWhoseHolderHasGoneIsGivenUp(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	id, ended := namedAndGone(s, alice, bob, carol)
	s.within(searchTime, "it is reported", func() bool { return bob.missing[id] })
	bob.giveUpMissing()
	s.within(15*time.Second, "Sync ends", ended)
}

func TestNeitherSyncNorTheStatusClaimsMoreWhileAMessageIsHeldBack(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	question, _, lift := strand(s, alice)
	alice.kill()
	s.wait(inFlight)
	lift()
	for range 3 {
		bob.hears(5*time.Second, carol.say("other news"))
	}
	s.wait(3 * time.Second)
	s.expect(!bob.status().Synced, "a message has been parked for seconds")
	s.within(searchTime, "the question is reported", func() bool { return bob.missing[question] })
	ended := bob.sync()
	s.throughout(time.Minute, "Sync does not succeed", func() bool { return !ended() })
	alice.restart()
	s.within(time.Minute, "it ends once the question has come", ended)
	s.expect(bob.has(question) && bob.status().Synced, "and the status agrees")
}

func TestAMemberWhoseOnlyNeighbourLagsBehindItCanSync(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, stuck := s.pair()
	stuck.disk.SetFull(true)
	for range 100 {
		alice.say("news")
	}
	s.within(time.Minute, "the other is far behind", func() bool { return stuck.status().CatchingUp })
	s.within(20*time.Second, "Alice's Sync ends", alice.sync())
}

// The carrier's last bundles never get out, and their messages come in another's.
func TestADeadCarriersLastBundleIsNotMissing(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		s := newStory(t, setting{seed: seed})
		people := s.gather(7)
		s.chatter(120, people...)
		s.wait(6 * time.Second)
		carrier := people[slices.IndexFunc(people, func(p *person) bool { return p.status().Carrying })]
		others := except(people, carrier)
		s.chatter(120, others...)
		s.within(10*time.Second, "it has no message of its own", func() bool { return carrier.status().Outbox == 0 })
		connect(func(p *impair.Profile) { p.Uplink = 0.1 * megabit }, carrier)
		for range 5 {
			for _, p := range others {
				p.sync()
			}
			s.wait(300 * time.Millisecond)
		}
		carrier.kill()
		s.wait(4 * time.Second)
		s.hush()
		s.allArrive(30 * time.Second)
		s.wait(searchTime)
		for _, p := range others {
			s.expect(len(p.status().Missing) == 0, "phone %d, which has every message, reports none missing", p.index)
			s.within(15*time.Second, "Sync ends", p.sync())
		}
	}
}

func TestASyncThatWasHeldUpAfterItsRoundComparesAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	question, _, lift := strand(s, alice)
	alice.kill()
	s.wait(inFlight)
	lift()
	for range 3 {
		bob.hears(5*time.Second, carol.say("other news"))
	}
	s.within(searchTime, "the question is reported", func() bool { return bob.missing[question] })
	ended := bob.sync()
	s.throughout(time.Minute, "Sync does not succeed", func() bool { return !ended() })
	s.cut(bob)
	bob.giveUpMissing()
	s.throughout(time.Second, "the answers of a minute ago do not end it", func() bool { return !ended() })
	s.heal()
	s.within(time.Minute, "new ones do", ended)
}

func TestOverlappingSyncsEndAfterOneWasHeldUp(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	question, _, lift := strand(s, alice)
	alice.kill()
	s.wait(inFlight)
	lift()
	for range 3 {
		bob.hears(5*time.Second, carol.say("other news"))
	}
	s.within(searchTime, "the question is reported", func() bool { return bob.missing[question] })
	ended := bob.sync()
	s.throughout(30*time.Second, "Sync does not succeed", func() bool { return !ended() })
	bob.sync()
	bob.do(func() { _ = bob.channel.GiveUp(bob.clock) })
	s.within(30*time.Second, "it ends although calls keep coming", func() bool {
		bob.sync()
		return ended()
	})
}

// A neighbour has been wiped, so its link is dead but still listed, and it is the only way to the channel's messages.
func TestSeedInWhichSyncMeetsADeadLink(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, MockCiphers: true}).Try(budgeted(t), 7102857); err != nil {
		t.Error(err)
	}
}

// vanish takes a phone away in one of four ways, and returns how to bring it back.
func (s *story) vanish(p *person, way int) (back func()) {
	switch way % 4 {
	case 0:
		p.kill()
		return p.restart
	case 1:
		p.do(func() { p.node.Sleep(p.clock) })
		return func() { p.do(func() { p.node.Wake(p.clock) }) }
	case 2:
		s.cut(p)
		return func() { s.heal(p) }
	}
	p.pause(true)
	return func() { p.pause(false) }
}

// syncsUnderChurn has one of 14 phones vanish each second, for up to 15 s, while six others call Sync again and again.
// It returns how long the slowest call took.
func syncsUnderChurn(t *testing.T, seed int64) (longest time.Duration) {
	const step, stepsPerSecond = 100 * time.Millisecond, 10
	s, draw := newStory(t, setting{phones: 20, seed: seed, nat: 0.7}), rand.New(rand.NewPCG(uint64(seed), 0))
	people := s.gather(20)
	callers, others := people[:6], people[6:]
	s.wait(time.Minute) // until they are witnesses
	s.chatter(5, callers...)
	type call struct {
		ended func() bool
		began int
	}
	calls, returns, away := map[*person]call{}, map[int][]func(){}, map[*person]int{}
	for now := 1; now <= 60*stepsPerSecond || len(calls) > 0; now++ {
		for _, back := range returns[now] {
			back()
		}
		if p := others[draw.IntN(len(others))]; now%stepsPerSecond == 0 && away[p] < now {
			away[p] = now + stepsPerSecond + draw.IntN(14*stepsPerSecond)
			returns[away[p]] = append(returns[away[p]], s.vanish(p, draw.Int()))
		}
		for _, p := range callers {
			c, calling := calls[p]
			if !calling && now <= 60*stepsPerSecond && draw.IntN(stepsPerSecond) == 0 {
				calls[p] = call{p.sync(), now}
			} else if lasted := time.Duration(now-c.began) * step; calling && (c.ended() || lasted > time.Minute) {
				longest = max(longest, lasted)
				delete(calls, p)
			}
		}
		s.wait(step)
	}
	return longest
}

func TestSyncWaitsForVanishedNeighboursTogetherAndNotInTurn(t *testing.T) {
	t.Parallel()
	// One vanished neighbour costs 7.5 s.
	median, worst := figuresOf(func(seed int64) time.Duration { return syncsUnderChurn(t, seed) })
	if median > 15*time.Second || worst > 20*time.Second {
		t.Errorf("the slowest call took %v on the middle seed, and %v on the worst", median, worst)
	}
}
