package neighbour

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
)

const (
	megabit = 125_000 // bytes a second
	packet  = 1000    // bytes
)

// line is an uplink with a queue of at most 200 ms, which neighbours report half a second late.
type line struct {
	port     Set
	capacity float64
	queue    time.Duration
	queues   []time.Duration // one for each millisecond
}

func newLine(capacity float64) *line {
	l := &line{port: Set{Port: new(Port)}, capacity: capacity, queues: make([]time.Duration, 500)}
	l.port.Now = mono.Time(time.Hour)
	l.port.Gauge = func(now, since mono.Time, known float64) (seen mesh.Uplink) {
		if now.Sub(since) > 500*time.Millisecond { // as if its bursts proved up to three times its last proof
			seen = mesh.Uplink{Queue: l.queues[len(l.queues)-500], Carries: min(l.capacity, max(3*known, usualRate))}
		}
		return seen
	}
	return l
}

// run sends a packet whenever may allows. It returns the bytes a second, and the share of the time with a long queue.
func (l *line) run(d time.Duration, may func() bool) (rate, queued float64) {
	for range d / time.Millisecond {
		l.port.Now, l.queue = l.port.Now.Add(time.Millisecond), max(0, l.queue-time.Millisecond)
		for may() {
			l.port.spend(packet - PacketOverhead)
			l.queue = min(200*time.Millisecond, l.queue+time.Duration(packet/l.capacity*float64(time.Second)))
			rate += packet / d.Seconds()
		}
		if l.queues = append(l.queues, l.queue); l.queue > 100*time.Millisecond {
			queued += time.Millisecond.Seconds() / d.Seconds()
		}
	}
	return rate, queued
}

func (l *line) history() bool {
	if l.port.HistoryAt() > l.port.Now {
		return false
	}
	l.port.SentHistory(packet, time.Second)
	return true
}

func TestAllowanceFollowsASlowUplinkBothWays(t *testing.T) {
	for _, capacity := range []float64{0.5 * megabit, megabit, 3 * megabit} {
		l := newLine(capacity)
		l.run(20*time.Second, l.port.CanSpare)
		if rate, queued := l.run(time.Minute, l.port.CanSpare); rate < 0.7*capacity || rate > capacity || queued > 0.1 {
			t.Errorf("at %.0f B/s it sends %.0f, with a long queue %.0f%% of the time", capacity, rate, 100*queued)
		}
		if l.port.Need(megabit / 2); (l.port.Room() < 12) != (capacity <= megabit) {
			t.Errorf("at %.0f B/s there is room for %d orders", capacity, l.port.Room())
		}
		l.capacity = 100 * megabit
		l.run(forgetAfter+time.Second, l.port.CanSpare)
		if rate, _ := l.run(10*time.Second, l.port.CanSpare); rate < 0.95*usualRate || rate > 1.05*usualRate {
			t.Errorf("once the uplink is fast it sends %.0f B/s", rate)
		}
	}
}

func TestOnlyALongCatchUpRaisesTheAllowance(t *testing.T) {
	l := newLine(100 * megabit)
	if rate, _ := l.run(time.Second, l.history); rate > 1.1*usualRate {
		t.Errorf("a short one gets %.0f B/s", rate)
	}
	l.run(10*time.Second, l.history)
	if rate, queued := l.run(20*time.Second, l.history); rate < 0.6*l.capacity || queued > 0.1 {
		t.Errorf("a long one gets %.0f B/s, with a long queue %.0f%% of the time", rate, 100*queued)
	}
	l.run(5*time.Second, l.port.CanSpare)
	if rate, _ := l.run(5*time.Second, l.port.CanSpare); rate > 1.1*usualRate {
		t.Errorf("live traffic goes on at %.0f B/s", rate)
	}
}

func TestHistoryLeavesRoomForLiveTraffic(t *testing.T) {
	l := newLine(100 * megabit)
	l.run(time.Second, l.history)
	live := 0
	for ; l.port.CanSpare(); live += packet {
		l.port.spend(packet - PacketOverhead)
	}
	if live < 16*packet {
		t.Errorf("only %d bytes could go at once", live)
	}
}

func TestQuietChannelKeepsItsPartBesideOneThatTakesAll(t *testing.T) {
	l := newLine(megabit)
	l.run(10*time.Second, l.port.CanSpare)
	quiet := Set{Port: l.port.Port}
	for second := range 20 {
		l.run(time.Second, l.port.CanSpare)
		for copies := range 8 {
			if !quiet.CanSpare() {
				t.Fatalf("in second %d it could send only %d copies of a message", second, copies)
			}
			quiet.spend(300)
		}
	}
}

func TestManyChannelsTogetherKeepToTheAllowance(t *testing.T) {
	port, sent := &Port{Now: mono.Time(time.Hour)}, 0
	channels := slices.Repeat([]Set{{Port: port}}, 40)
	for range 10_000 {
		port.Now = port.Now.Add(time.Millisecond)
		for i := range channels {
			for ; channels[i].CanSpare(); sent += packet {
				channels[i].spend(packet - PacketOverhead)
			}
		}
	}
	if rate := float64(sent) / 10; rate < usualRate || rate > 1.05*usualRate {
		t.Errorf("they send %.0f B/s", rate)
	}
}

func TestAllowanceCoversAllStreams(t *testing.T) {
	l := newLine(100 * megabit)
	rate, _ := l.run(10*time.Second, func() bool {
		for i := range byte(4) {
			(&Set{Port: l.port.Port, Channel: wire.ChannelID{i}}).Need(megabit / 2)
		}
		return l.port.CanSpare()
	})
	if want := streamShare * 4 * megabit / 2; rate < 0.95*want || rate > 1.05*want {
		t.Errorf("it sends %.0f B/s", rate)
	}
}
