package session

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

var firstSeed = flag.Uint64("seed", 0, "the first seed of the simulated benchmarks")

// lines are the kinds of line on which a catch-up is measured.
var lines = []struct {
	name string
	access
}{
	{"32k", access{mbit: 0.032, queue: 3 * time.Second}},
	{"32k-loss15", access{mbit: 0.032, queue: 3 * time.Second, loss: 0.15}},
	{"128k-loss15", access{mbit: 0.128, loss: 0.15}},
	{"128k-policer-trip4", access{mbit: 0.128, policer: 500 * ms, trip: 4 * ms}},
	{"500k", access{mbit: 0.5, queue: time.Second}},
	{"500k-loss15", access{mbit: 0.5, loss: 0.15}},
	{"500k-loss30", access{mbit: 0.5, loss: 0.3}},
	{"2M-loss15", access{mbit: 2, loss: 0.15}},
	{"2M-shallow", access{mbit: 2, queue: 10 * ms}},
	{"2M-policer", access{mbit: 2, policer: 200 * ms}},
	{"30M", access{mbit: 30}},
	{"30M-deep", access{mbit: 30, queue: 3 * time.Second}},
	{"30M-loss10", access{mbit: 30, loss: 0.1}},
	{"30M-loss15", access{mbit: 30, loss: 0.15}},
	{"30M-loss30", access{mbit: 30, loss: 0.3}},
	{"30M-loss15-first", access{mbit: 30, loss: 0.15, lossFirst: true}},
	{"30M-outages15", access{mbit: 30, loss: 0.15, outage: 30 * ms}},
	{"30M-shallow", access{mbit: 30, queue: 5 * ms}},
	{"30M-shallow-loss15", access{mbit: 30, queue: 5 * ms, loss: 0.15}},
	{"30M-policer", access{mbit: 30, policer: 100 * ms}},
	{"30M-jitter10-loss15", access{mbit: 30, jitter: 10 * ms, loss: 0.15}},
	{"30M-jitter60", access{mbit: 30, jitter: 60 * ms}},
	{"30M-jitter60-ordered", access{mbit: 30, jitter: 60 * ms, ordered: true}},
	{"30M-batch40", access{mbit: 30, batch: 40 * ms}},
	{"30M-trip2", access{mbit: 30, trip: 2 * ms}},
	{"10M-trip600-loss15", access{mbit: 10, trip: 600 * ms, loss: 0.15}},
	{"10M-tunnel", access{mbit: 10, tunnel: true, queue: 100 * ms}},
	{"10M-tunnel-loss2", access{mbit: 10, tunnel: true, queue: 100 * ms, loss: 0.02}},
	{"10M-tunnel-loss15", access{mbit: 10, tunnel: true, queue: 100 * ms, loss: 0.15}},
	{"1M-tunnel-loss30", access{mbit: 1, tunnel: true, queue: time.Second, loss: 0.3}},
	{"300M-loss15", access{mbit: 300, loss: 0.15}},
	{"1G-trip1", access{mbit: 1000, trip: ms, queue: 2 * ms}},
	{"1G", access{mbit: 1000, queue: 50 * ms}},
}

// catchUp is what a phone got from a line in one run.
type catchUp struct {
	// share is the new bytes over what the line can deliver, from the wake on. cost is the bytes that the servers sent
	// for each new byte, over the least that the line's loss allows.
	share, cost float64
	// filled is when the servers first sent at 80% of the line's rate.
	filled time.Duration
	// queue is the 90th percentile of the time in the line's queue, and call the median time of a small call beside the catch-up.
	queue, call time.Duration
}

// measureCatchUp reads from one server for a time. With pages, it keeps six plain calls for 64 KB each going instead.
func measureCatchUp(t testing.TB, seed uint64, a access, pages bool) catchUp {
	n := newNetwork(t, seed, a, 1, 1)
	length := time.Duration(min(max(600/a.mbit, 4), 30)) * time.Second
	var got int64
	var page func(time.Duration)
	page = func(time.Duration) {
		got += 64 << 10
		n.ask(0, 64<<10, page)
	}
	var follow func()
	follow = func() {
		s, before := n.read(0, 0, 1<<40), got
		s.written = func() { got = before + s.got }
		n.every(10*ms, func() {
			if s.ended && s.written != nil {
				s.written = nil
				follow()
			}
		})
	}
	for range 6 {
		if pages {
			n.ask(0, 64<<10, page)
		}
	}
	if !pages {
		follow()
	}
	var calls []time.Duration
	n.every(time.Second/2, func() { n.ask(0, 100, func(took time.Duration) { calls = append(calls, took) }) })
	result, began, offered := catchUp{filled: length}, n.now, 0
	tick := max(n.trip, 100*ms)
	n.every(tick, func() {
		if float64(n.down.bytes-offered) > 0.8*n.mbit*1e6/8*tick.Seconds() {
			result.filled = min(result.filled, n.now.Sub(began))
		}
		offered = n.down.bytes
	})
	n.run(length, nil)
	result.share = float64(got) / n.deliverable() / length.Seconds()
	result.cost = float64(n.down.bytes) / float64(max(got, 1))
	if !a.tunnel {
		result.cost *= 1 - a.loss
	}
	result.queue, result.call = quantile(n.down.waits, 0.9), quantile(calls, 0.5)
	return result
}

// BenchmarkLines reports simulated figures, as medians over five seeds. Run it with -benchtime 1x.
func BenchmarkLines(b *testing.B) {
	for _, mode := range []string{"stream", "pages"} {
		for _, line := range lines {
			b.Run(mode+"/"+line.name, func(b *testing.B) {
				var share, cost []float64
				var filled, queue, call []time.Duration
				var runs [5]catchUp
				var all sync.WaitGroup
				for i := range runs {
					all.Go(func() { runs[i] = measureCatchUp(b, *firstSeed+uint64(i), line.access, mode == "pages") })
				}
				all.Wait()
				for _, r := range runs {
					share, cost = append(share, r.share), append(cost, r.cost)
					filled, queue, call = append(filled, r.filled), append(queue, r.queue), append(call, r.call)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(quantile(share, 0.5), "share")
				b.ReportMetric(quantile(share, 0), "share-worst")
				b.ReportMetric(quantile(cost, 0.5), "cost")
				b.ReportMetric(float64(quantile(filled, 0.5)/ms), "filled-ms")
				b.ReportMetric(float64(quantile(queue, 0.5)/ms), "queue-ms")
				b.ReportMetric(float64(quantile(call, 0.5)/ms), "call-ms")
			})
		}
	}
}

// measureWakes has a phone read so many channels in wakes of 5 s, until it has them all. It returns the bytes that both
// directions were offered for each byte owed, the number of wakes, and the longest time awake without a new byte.
func measureWakes(t testing.TB, seed uint64, a access, servers, channels int, bytes int64) (cost float64, wakes int, stall time.Duration) {
	n := newNetwork(t, seed, a, 1, servers)
	left := slices.Repeat([]int64{bytes / int64(channels)}, channels)
	for ; slices.Max(left) > 0 && wakes < 100; wakes++ {
		sinks, writtenAt := map[int]*sink{}, n.now
		for i, length := range left {
			if length > 0 {
				sinks[i] = n.read(0, i%servers, length)
				sinks[i].written = func() { stall, writtenAt = max(stall, n.now.Sub(writtenAt)), n.now }
			}
		}
		n.run(5*time.Second, allEnded(slices.Collect(maps.Values(sinks))))
		for i := range left {
			if s := sinks[i]; s != nil {
				left[i] -= s.got
				n.nodes[0].Cancel(s.call)
			}
		}
		n.nodes[0].HangUp(n.now)
		n.run(30*time.Second, nil)
	}
	return float64(n.down.bytes+n.up.bytes) / float64(bytes), wakes, stall
}

func BenchmarkWakes(b *testing.B) {
	for _, loss := range []float64{0, 0.15} {
		for _, c := range []struct{ servers, channels int }{{1, 1}, {3, 15}, {3, 400}, {21, 400}} {
			b.Run(fmt.Sprintf("loss%.0f/%dservers/%dchannels", 100*loss, c.servers, c.channels), func(b *testing.B) {
				var costs []float64
				var wakes []int
				var stalls []time.Duration
				for i := range uint64(5) {
					cost, count, stall := measureWakes(b, *firstSeed+i, access{mbit: 0.5, loss: loss}, c.servers, c.channels, 1_500_000)
					costs, wakes, stalls = append(costs, cost), append(wakes, count), append(stalls, stall)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(quantile(costs, 0.5), "cost")
				b.ReportMetric(quantile(costs, 1), "cost-worst")
				b.ReportMetric(float64(quantile(wakes, 0.5)), "wakes")
				b.ReportMetric(float64(quantile(stalls, 0.5)/ms), "stall-ms")
			})
		}
	}
}

// measureFollowing has a phone follow a stream that grows by a bundle at an interval. It returns each bundle's wait, and
// the bytes that were offered in each direction for each byte of the stream.
func measureFollowing(t testing.TB, seed uint64, a access, bundle int, interval time.Duration) (waits []time.Duration, down, up float64) {
	n := newNetwork(t, seed, a, 1, 1)
	s := n.read(0, 0, -1)
	n.run(time.Minute, func() bool { return s.got == 1 })
	var sentAt []mono.Time
	s.written = func() {
		for s.got > int64(bundle*(len(waits)+1)) {
			waits = append(waits, n.now.Sub(sentAt[len(waits)]))
		}
	}
	n.every(interval, func() {
		sentAt = append(sentAt, n.now)
		n.sources[s.id].grow(bundle)
	})
	n.run(1000*interval, nil)
	return waits, float64(n.down.bytes) / float64(s.got), float64(n.up.bytes) / float64(s.got)
}

func BenchmarkFollowing(b *testing.B) {
	for _, loss := range []float64{0, 0.02, 0.15, 0.3} {
		for _, c := range []struct {
			bundle   int
			interval time.Duration
		}{{300, time.Second}, {2000, 20 * ms}, {5000, 50 * ms}, {30_000, 100 * ms}} {
			b.Run(fmt.Sprintf("loss%.0f/%dB/%v", 100*loss, c.bundle, c.interval), func(b *testing.B) {
				waits, down, up := measureFollowing(b, *firstSeed, access{mbit: 30, loss: loss, jitter: 10 * ms}, c.bundle, c.interval)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(len(waits)), "bundles")
				b.ReportMetric(float64(quantile(waits, 0.5)/ms), "p50-ms")
				b.ReportMetric(float64(quantile(waits, 0.99)/ms), "p99-ms")
				b.ReportMetric(down, "down")
				b.ReportMetric(up, "up")
			})
		}
	}
}

// measureSharing has phones behind one line each read from a server, starting a second apart. It returns each one's
// share of the line over the last ten of thirty seconds.
func measureSharing(n *network) (shares []float64) {
	var sinks []*sink
	for phone := range n.phones {
		sinks = append(sinks, n.read(phone, 0, 1<<40))
		n.run(time.Second, nil)
	}
	n.run(time.Duration(20-n.phones)*time.Second, nil)
	for _, s := range sinks {
		shares = append(shares, -float64(s.got))
	}
	n.down.waits = nil
	n.run(10*time.Second, nil)
	for i, s := range sinks {
		shares[i] = (shares[i] + float64(s.got)) / 10 / n.deliverable()
	}
	return shares
}

// competeWithReno starts a download that halves its window at each loss, as TCP Reno does.
func competeWithReno(n *network) {
	window, flying, cutAt := 10.0, 0, n.now
	var send func()
	send = func() {
		for ; flying < int(window); flying++ {
			sentAt, arrived := n.now, false
			n.carry(&n.down, 1400, func() { arrived = true })
			n.after(max(n.down.freeAt.Sub(n.now), 0)+n.trip, func() {
				if flying--; arrived {
					window += 1 / window
				} else if sentAt >= cutAt {
					window, cutAt = max(window/2, 2), n.now
				}
				send()
			})
		}
	}
	window = n.deliverable() * n.trip.Seconds() / 1400
	send()
}

func BenchmarkSharing(b *testing.B) {
	for _, c := range []struct {
		name   string
		phones int
		access
	}{
		{"4phones", 4, access{mbit: 30, queue: time.Second}},
		{"4phones-loss15", 4, access{mbit: 30, queue: time.Second, loss: 0.15}},
		{"4phones-shallow", 4, access{mbit: 30, queue: 5 * ms}},
		{"16phones", 16, access{mbit: 30, queue: time.Second}},
		{"reno-queue30", 1, access{mbit: 10, queue: 30 * ms}},
		{"reno-queue200", 1, access{mbit: 10, queue: 200 * ms}},
	} {
		b.Run(c.name, func(b *testing.B) {
			n := newNetwork(b, *firstSeed, c.access, c.phones, 1)
			if c.phones == 1 {
				competeWithReno(n)
			}
			shares, sum := measureSharing(n), 0.0
			for _, share := range shares {
				sum += share
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(sum, "share")
			b.ReportMetric(slices.Min(shares), "least")
			b.ReportMetric(slices.Max(shares), "most")
			b.ReportMetric(float64(quantile(n.down.waits, 0.9)/ms), "queue-ms")
		})
	}
}
