package sim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/impair"
)

// A member asks its only neighbour for two IDs that nobody holds, and must still fetch that neighbour's heads.
func TestSeedInWhichRequestsInVainGoToTheOnlyLink(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, MockCiphers: true}).Try(budgeted(t), 83009438); err != nil {
		t.Error(err)
	}
}

// arrears is a phone that wakes behind in many channels, while a friend writes to it in another.
type arrears struct {
	holders, channels, messages int // in each channel
	downlinkMbit                float64
}

// wake returns how long the phone took, how many times the payloads were sent to it, and the longest wait of the friend's messages.
func (a arrears) wake(t *testing.T, seed int64) (took time.Duration, cost float64, wait time.Duration) {
	const size = 500
	s := newStory(t, setting{phones: a.holders + 2, seed: seed, noLoss: true, noIntroducer: true})
	friend, phone := s.pair()
	var holders []*person
	for i := range a.holders {
		h := s.newcomer()
		h.invite = engine.Settings{Secret: wire.Secret{3, byte(i)}}
		h.restart()
		h.app = heedless{h}
		holders = append(holders, h)
	}
	var held, behind []*engine.Channel
	join := func(p *person, invite engine.Settings) (c *engine.Channel) {
		p.do(func() { c, _ = p.join(invite) })
		return c
	}
	for i := range a.channels {
		h, secret := holders[i%len(holders)], wire.Secret{2, byte(i), byte(i >> 8)}
		held = append(held, join(h, engine.Settings{Secret: secret}))
		behind = append(behind, join(phone, engine.Settings{Secret: secret, Members: []netip.AddrPort{h.socketAddr()}}))
		s.wait(50 * time.Millisecond)
	}
	s.wait(20 * time.Second)
	phone.do(func() { phone.node.Sleep(phone.clock) })
	for range a.messages {
		s.wait(time.Second)
		for i, c := range held {
			h := holders[i%len(holders)]
			h.do(func() {
				_, _, err := c.Send(h.clock, "", make([]byte, size))
				s.expect(err == nil, "sending works: %v", err)
			})
		}
	}
	s.wait(5 * time.Second)
	connect(func(p *impair.Profile) { p.Downlink = a.downlinkMbit * megabit }, phone)
	before := s.uploaded() - phone.uploaded
	phone.do(func() { phone.node.Wake(phone.clock) })
	s.chatter(1, friend)
	took = s.within(10*time.Minute, "it has caught up", func() bool {
		for len(behind) > 0 && behind[0].End().Index == uint64(a.messages) {
			behind = behind[1:]
		}
		return len(behind) == 0
	})
	cost = float64(s.uploaded()-phone.uploaded-before) / float64(a.channels*a.messages*size)
	s.hush()
	s.wait(10 * time.Second)
	return took, cost, phone.slowestWait()
}

// One channel costs 1.6 times its payloads, with headers.
func TestCatchUpsInManyChannelsShareASlowLine(t *testing.T) {
	t.Parallel()
	for _, holders := range []int{1, 10, 100} {
		t.Run(fmt.Sprint(holders, " holders"), func(t *testing.T) {
			t.Parallel()
			var costs []float64
			var waits []time.Duration
			for seed := range int64(3) {
				_, cost, wait := arrears{holders, 100, 30, 0.5}.wake(t, seed)
				costs, waits = append(costs, cost), append(waits, wait)
			}
			slices.Sort(costs)
			if slices.Sort(waits); costs[1] > 2.6 || waits[1] > 3*time.Second {
				t.Errorf("the payloads were sent %.2f times, and the friend's messages waited up to %v", costs, waits)
			}
		})
	}
}

func TestCatchUpsInManyChannelsDoNotWaitForEachOtherOnAFastLine(t *testing.T) {
	t.Parallel()
	if took, _, _ := (arrears{100, 100, 30, 30}).wake(t, 1); took > 8*time.Second { // three at a time take 28 s
		t.Errorf("it took %v", took)
	}
}

// heedless is an app that ignores its node's events.
type heedless struct{ app }

func (heedless) event(*engine.Event) {}

func TestChannelsTakeTurnsAtDiallingOnASlowLine(t *testing.T) {
	t.Parallel()
	const channels = 200
	s := newStory(t, setting{})
	people := s.gather(4)
	for _, p := range people {
		for i := range byte(channels - 1) {
			invite := p.invite
			invite.Secret = wire.Secret{2, i}
			p.do(func() { _, _ = p.join(invite) })
			s.wait(50 * time.Millisecond)
		}
	}
	s.wait(time.Minute)
	phone := people[3]
	phone.kill()
	s.wait(time.Minute)
	connect(func(p *impair.Profile) { p.Uplink, p.Downlink = megabit/2, megabit/2 }, phone)
	before := phone.uploaded
	phone.restart()
	took := s.within(time.Minute, "every channel has a link", func() bool {
		return !slices.ContainsFunc(phone.node.Channels(), func(c *engine.Channel) bool { return len(c.Status().Neighbours) == 0 })
	})
	sent := phone.uploaded - before
	t.Log(took, sent)
	s.expect(sent < 2500*channels, "its dials did not overflow the line: %d bytes in %v", sent, took)
}

// fromOneHolder returns how long a newcomer takes to get the long history from one member, over a fast line with 15% loss.
func fromOneHolder(t *testing.T, seed int64, trip time.Duration) time.Duration {
	s := newStory(t, setting{seed: seed})
	holder, newcomer := s.veterans(1)[0], s.newcomer()
	for _, p := range []*person{holder, newcomer} {
		p.link, p.delay = impair.NewLink(impair.Profile{LossIn: 0.15, Delay: trip / 4, Uplink: 1000 * megabit, Downlink: 1000 * megabit}, uint64(seed)*2+uint64(p.index)), trip/4
	}
	newcomer.restart()
	return s.within(20*time.Minute, "it has all", func() bool { return len(newcomer.log) == tenMinutes })
}

// The phone's checks of signatures take 5.4 s of that. The stream grows by as much in ten minutes.
func TestLongCatchUpFromOneHolderThroughLoss(t *testing.T) {
	t.Parallel()
	for trip, limit := range map[time.Duration]time.Duration{90 * time.Millisecond: 15 * time.Second, 600 * time.Millisecond: time.Minute} {
		t.Run(trip.String(), func(t *testing.T) {
			t.Parallel()
			if took := medianOf(func(seed int64) time.Duration { return fromOneHolder(t, seed, trip) }); took > limit {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestOldQuestionThatIsSlowToComeIsNotCalledUnknown(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	keeper := s.join()
	s.invite.RetainBytes = 50_000
	bot := s.join()
	old := keeper.say("an old question")
	bot.hears(time.Minute, old)
	outlastRecord(s, keeper, bot)
	lift := s.blackhole(bot)
	s.holes[0].unit = map[wire.ID]float64{old: 0}
	answer := func() error {
		_, err := bot.begin("", "answer", old)
		return err
	}
	s.throughout(20*time.Second, "the bot is told to try again", func() bool { return errors.Is(answer(), engine.ErrBusy) })
	lift()
	s.within(10*time.Second, "the answer is taken", func() bool { return answer() == nil })
}

// Each history has a hole near its start, so the phone parks all the rest until a second member comes.
func TestChannelsParkWithinOneBudgetAndLoseNothing(t *testing.T) {
	t.Parallel()
	const channels, messages, budget = 6, 18_000, 60_000
	s := newStory(t, setting{})
	holder, phone, second := s.newcomer(), s.join(), s.newcomer()
	var secrets []wire.Secret
	for i := range byte(channels) {
		secret := wire.Secret{2, i}
		history := fixture.Pack(secret.Channel(), peakRate, func(yield func(ed25519.PrivateKey, []byte) bool) {
			for i := 0; i < messages && yield(historian, nil); i++ {
			}
		})
		_, err := fixture.Write(second.disk, storyCodec, secret.Channel(), history[:1])
		_, holed := fixture.Write(holder.disk, storyCodec, secret.Channel(), history[1:])
		s.expect(err == nil && holed == nil, "the histories are written: %v, %v", err, holed)
		secrets = append(secrets, secret)
	}
	joinAll := func(p *person) (joined []*engine.Channel) {
		p.restart()
		for _, secret := range secrets {
			p.do(func() {
				c, _ := p.join(engine.Settings{Secret: secret, Introducers: s.invite.Introducers})
				joined = append(joined, c)
			})
		}
		return joined
	}
	joinAll(holder)
	stuck, parked := joinAll(phone), 0
	s.throughout(20*time.Second, "the phone parks within its budget", func() bool {
		parked = 0
		for _, c := range stuck {
			parked += c.Status().Parked
		}
		return parked < budget*9/8
	})
	s.expect(parked > budget/2, "it uses the budget: %d", parked)
	joinAll(second)
	s.within(time.Minute, "it has every message", func() bool {
		return !slices.ContainsFunc(stuck, func(c *engine.Channel) bool { return c.End().Index < messages })
	})
	t.Log(parked, s.world.now, holder.uploaded/channels/messages)
}

// The author has had no link, so its summaries name nothing at first, and it then publishes in all channels at once.
func TestConversationGoesBeforeAnAuthorsBacklogInManyChannels(t *testing.T) {
	t.Parallel()
	var waits []time.Duration
	for seed := range int64(5) {
		_, _, wait := arrears{1, 300, 3, 0.5}.wake(t, seed)
		waits = append(waits, wait)
	}
	if slices.Sort(waits); waits[2] > 4*time.Second {
		t.Errorf("the friend's messages waited up to %v", waits)
	}
}

// In these seeds history filled the holder's link before any stamp had found it idle. They took 9 to 12 s.
func TestLoneHolderFindsItsPaceOnALinkThatIsNeverIdle(t *testing.T) {
	t.Parallel()
	var took []float64
	for _, seed := range []int{69, 106, 120} {
		rep := simulate(t, Options{MockCiphers: true}, fmt.Sprintf(`
			seed = %d
			warmup = "2s"
			duration = "2s"
			participants = 2
			network = { loss_in = [0.15, 0.15], delay = ["22.5ms", "22.5ms"], jitter = "0s", uplink_mbit = [1e3, 1e3], downlink_mbit = [1e3, 1e3] }
			channels = [{ members = [2, 2], rate = [0.1, 0.1], backlog = 8000 }]
			faults = [{ kind = "join", at = "1s", count = 1 }]
			`, seed))
		took = append(took, float64(rep.Faults[0].CatchUpS.Max))
	}
	if slices.Sort(took); took[1] > 8 {
		t.Errorf("the catch-ups took %.1f s", took)
	}
}
