package pace

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

// onSeeds runs a test on several seeds. With -v, each logs its figures.
func onSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

// onMostSeeds is onSeeds for a figure that depends on which packets are lost. The median seed must meet its aim.
func onMostSeeds(t *testing.T, test func(t *testing.T, seed uint64) (meetsAim bool)) {
	t.Helper()
	t.Parallel()
	const seeds = 16
	met := 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if test(t, seed) {
				met++
			}
		})
	}
	expect(t, met > seeds/2, "%d seeds of %d meet the aim", met, seeds)
	unmet.Bound(t, met == seeds, "%d seeds of %d meet the aim, and all should", met, seeds)
}

// expect logs a figure, and fails the test unless it is good.
func expect(t *testing.T, good bool, format string, args ...any) {
	t.Helper()
	if t.Logf(format, args...); !good {
		t.Fail()
	}
}

func near(got, want, low, high float64) bool { return got >= low*want && got <= high*want }

// use returns the share of its time that a bottleneck was busy.
func (b *bottleneck) use(over time.Duration) float64 {
	return float64(b.carried) / b.rate / over.Seconds()
}

func TestOverloadedUplinkIsFoundAndKeptFullWithAShortQueue(t *testing.T) {
	for _, c := range []struct{ line, offered float64 }{{0.38, 1}, {0.38, 4}, {2, 4}} {
		t.Run(fmt.Sprint(c.line, "-", c.offered), func(t *testing.T) {
			onMostSeeds(t, func(t *testing.T, seed uint64) bool {
				r := newRig(t, seed, 1, 16)
				h := r.hosts[0]
				h.up.rate = c.line * megabit
				h.stream(c.offered * megabit)
				took := r.until(func() bool { return h.queue.Uplink().Rate < 1.2*h.up.rate })
				r.run(2 * time.Second)
				r.measure(10 * time.Second)
				use, queue := h.up.use(10*time.Second), quantile(h.up.waits, 0.95)
				expect(t, took <= 2*time.Second && use > 0.75 && queue < 150*ms, "found in %v, use %.2f, queue p95 %v", took, use, queue)
				return use > 0.85
			})
		})
	}
}

func TestRateFollowsAnUplinkThatChanges(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 16)
		h := r.hosts[0]
		h.stream(3 * megabit)
		r.run(5 * time.Second)
		h.up.rate = 0.5 * megabit
		down := r.until(func() bool { return h.queue.Uplink().Rate < 1.2*h.up.rate })
		r.run(5 * time.Second)
		h.up.rate = 10 * megabit
		up := r.until(func() bool { return h.queue.Uplink().Rate > 3*megabit })
		expect(t, down <= 2500*ms && up <= 2500*ms, "down in %v, up in %v", down, up)
	})
}

// busiestSecond returns the most bytes that h sends in one of the next few seconds.
func (h *host) busiestSecond() (most float64) {
	for range 6 {
		h.rig.measure(time.Second)
		most = max(most, float64(h.sent))
	}
	return most
}

func TestPhoneKeepsToItsAllowanceUnlessHistoryWaitsLong(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 30)
		h := r.hosts[0]
		h.up.rate = 15 * megabit
		h.do(func(now mono.Time) { h.queue.Probe(now, 10*megabit) })
		h.stream(2 * megabit)
		h.streamAs(Spare, 8*megabit)
		most := h.busiestSecond()
		expect(t, near(most, Allowance, 0.95, 5/4.4), "a phone sends %.2f Mbit in a second", most/megabit)

		h.scheduler.SetMetered(true)
		h.serve(4)
		most = h.busiestSecond()
		expect(t, near(most, Allowance, 0.95, 5/4.4), "a metered one with history to send, %.2f", most/megabit)

		h.scheduler.SetMetered(false)
		most = h.busiestSecond()
		expect(t, most > 0.85*h.up.rate, "and one that is not metered, %.2f", most/megabit)
	})
}

func TestServerIsNotHeldToAPhonesAllowance(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 30)
		h := r.hosts[0]
		h.up.rate = 1000 * megabit
		h.stream(100 * megabit)
		took := r.until(func() bool { return h.queue.Uplink().Rate > 102*megabit })
		expect(t, took <= 2*time.Second, "its rate is found in %v", took)
	})
}

func TestJitterIsNoQueue(t *testing.T) {
	long.Skip(t)
	for _, jitter := range []time.Duration{40 * ms, 100 * ms, 300 * ms} {
		t.Run(fmt.Sprint(jitter), func(t *testing.T) {
			onSeeds(t, func(t *testing.T, seed uint64) {
				r := newRig(t, seed, 1, 16)
				h := r.hosts[0]
				r.jitter = jitter
				h.stream(3 * megabit)
				r.measure(30 * time.Second)
				age := quantile(ages(Relay, r.hosts), 0.99) - r.delay - jitter
				expect(t, age < 50*ms && h.scheduler.Dropped() == 0, "p99 %v over the jitter, %d dropped", age, h.scheduler.Dropped())
			})
		})
	}
}

func TestPauseOrStallOrLongerRouteIsNoQueue(t *testing.T) {
	for name, disturb := range map[string]func(r *rig, h *host){
		"pause": func(r *rig, h *host) { h.pausedUntil = r.now.Add(2 * time.Second) },
		"stopped clock": func(r *rig, h *host) {
			h.pausedUntil = r.now.Add(2 * time.Second)
			h.lag += 2 * time.Second
		},
		"neighbours' pause": func(r *rig, _ *host) {
			for _, other := range r.hosts[1:9] {
				other.pausedUntil = r.now.Add(2 * time.Second)
			}
		},
		"stall": func(r *rig, h *host) { h.up.idleAt = r.now.Add(150 * ms) },
		"route": func(r *rig, _ *host) { r.delay += 50 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, func(t *testing.T, seed uint64) {
				r := newRig(t, seed, 1, 16)
				h := r.hosts[0]
				h.stream(2 * megabit)
				r.run(5 * time.Second)
				disturb(r, h)
				r.measure(12 * time.Second)
				expect(t, h.scheduler.Dropped() == 0, "%d dropped", h.scheduler.Dropped())
			})
		})
	}
}

func TestSlowNeighbourGetsItsOwnLimit(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 16)
		h := r.hosts[0]
		slow := r.hosts[h.group.Peers()[0].Addr.Addr().As4()[1]]
		slow.down.rate, slow.down.longest = 0.5*megabit, time.Second
		h.stream(1 * megabit)
		h.serve(1)
		r.run(5 * time.Second)
		r.measure(10 * time.Second)
		use, queue, rate := slow.down.use(10*time.Second), quantile(slow.down.waits, 0.95), h.queue.Uplink().Rate
		expect(t, use > 0.75 && queue < 250*ms && rate == Allowance, "use %.2f, queue p95 %v, the node's rate %.0f", use, queue, rate)
	})
}

func TestLineOf32KbitWithALongQueueIsUsedAndNotOverrun(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 1)
		h := r.hosts[0]
		r.loss, h.up.rate, h.up.longest = 0, 4000, 2*time.Second
		h.serve(1)
		took := r.until(func() bool {
			path := h.scheduler.paths[h.group.Peers()[0]]
			return path != nil && path.limit < 2*h.up.rate
		})
		r.run(5 * time.Second)
		r.measure(30 * time.Second)
		use, dropped := h.up.use(30*time.Second), 1-float64(h.up.carried)/float64(h.sent)
		expect(t, took < 6*time.Second && use > 0.8 && dropped < 0.05, "found in %v, use %.2f, dropped %.2f, queue p95 %v", took, use, dropped, quantile(h.up.waits, 0.95))
	})
}

func TestSendersShareAQueueFairly(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 6, 12)
		shared := &bottleneck{rate: 6 * megabit, longest: 270 * ms}
		for _, h := range r.hosts[:6] {
			h.up = shared
			h.stream(2 * megabit)
		}
		r.run(3 * time.Second)
		r.measure(10 * time.Second)
		least, sent := r.hosts[0].sent, 0
		for _, h := range r.hosts[:6] {
			least, sent = min(least, h.sent), sent+h.sent
		}
		use, fair, queue := shared.use(10*time.Second), 6*float64(least)/float64(sent), quantile(shared.waits, 0.95)
		expect(t, use > 0.8 && fair > 0.5 && queue < 200*ms, "use %.2f, the least has %.2f of its share, queue p95 %v", use, fair, queue)
	})
}

func TestHistoryFillsASlowUplinkAndHardlyDelaysLiveFrames(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 11)
		h := r.hosts[0]
		h.up.rate = 0.7 * megabit
		h.stream(0.1 * megabit)
		h.serve(3)
		r.measure(12 * time.Second)
		use, age := h.up.use(12*time.Second), quantile(ages(Relay, r.hosts), 0.99)-r.delay
		expect(t, use > 0.8 && age < 150*ms, "use %.2f, live frames wait %v at p99", use, age)
	})
}

func TestTrainsMeasureASilentUplinkCheaply(t *testing.T) {
	long.Skip(t)
	for _, c := range []struct{ line, asked, least, kilobytes float64 }{
		{0.38, 10, 0.34, 16}, {2, 10, 1.5, 16}, {10, 10, 7.5, 96}, {1000, 1000, 300, 1200},
	} {
		t.Run(fmt.Sprint(c.line), func(t *testing.T) {
			onMostSeeds(t, func(t *testing.T, seed uint64) bool {
				r := newRig(t, seed, 1, 30)
				h := r.hosts[0]
				h.up.rate = c.line * megabit
				r.measure(5 * time.Second)
				usual := h.sent
				h.do(func(now mono.Time) { h.queue.Probe(now, c.asked*megabit) })
				r.run(2 * time.Second)
				proven := h.queue.Uplink().Proven / megabit
				r.run(3 * time.Second)
				up, cost := h.queue.Uplink(), float64(h.sent-2*usual)/1000
				expect(t, up.Proven >= 0.8*c.least*megabit && up.Proven < 1.05*h.up.rate && cost < c.kilobytes,
					"%.2f Mbit/s after 2 s, and %.2f in the end, for %.0f KB, limited %v", proven, up.Proven/megabit, cost, up.Limited)
				return proven >= c.least
			})
		})
	}
}
