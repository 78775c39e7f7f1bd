package pace

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// These tests hold the rules that only a whole channel shows the need for. journal/rate-control.md has what each gains.

// byHand is one uplink's controller, fed with samples on a network with no jitter.
type byHand struct {
	line
	now   mono.Time
	peers []*mesh.Peer
}

func newByHand(known estimate) *byHand {
	p := &byHand{line: newLine(Allowance, uplinkTarget, witnesses, &jitter{count: mostSamples}), now: mono.Time(time.Hour)}
	p.estimate = known
	for slot := range 4 {
		p.peers = append(p.peers, mesh.NewPeer(slot, 80*ms))
		p.peers[slot].Addr = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(slot))
	}
	return p
}

// burst sends bytes after a pause, and a stamp behind them.
func (p *byHand) burst(pause time.Duration, slot, bytes int) {
	p.now = p.now.Add(pause)
	p.count(p.now, bytes)
	p.mark(p.now, slot, 0)
}

// echoes has count stamps echoed by the neighbours in turn, 10 ms apart, each behind so many bytes.
func (p *byHand) echoes(count, bytes int, s link.Sample) (changed bool) {
	for i := range count {
		slot := i % len(p.peers)
		p.burst(10*ms, slot, bytes)
		s.Sent, s.Arrived = p.now, 1
		_, cut := p.echoed(p.now, p.peers[slot], s)
		changed = changed || cut
	}
	return changed
}

func waited(d time.Duration) link.Sample { return link.Sample{Queue: d, Calibrated: true} }

var open = estimate{limit: Allowance, proven: Allowance}

func TestQueuesThatComeAndGoBothWaysAreNoJitter(t *testing.T) {
	j := newJitter()
	for i := range 100 {
		j.add(link.Sample{Sent: mono.Time(i) * mono.Time(100*ms), Queue: time.Duration(i%2) * 60 * ms, Jitter: 60 * ms})
	}
	expect(t, j.mean() <= slightJitter, "no packet overtook another, and the jitter is %v", j.mean())
}

func TestOneLateSampleIsNoJitter(t *testing.T) {
	j := jitter{count: mostSamples}
	j.add(link.Sample{Queue: 2 * time.Second, Jitter: 2 * time.Second})
	expect(t, j.mean() < ms, "the jitter is %v", j.mean())
}

func TestTwoNeighboursShowAQueueOnlyOnALineThatIsKnownToBeLimited(t *testing.T) {
	for knee, cuts := range map[float64]bool{0: false, Allowance: true} {
		p := newByHand(estimate{limit: Allowance, proven: Allowance, knee: knee})
		p.peers = p.peers[:2]
		expect(t, p.echoes(40, 5000, waited(100*ms)) == cuts, "with a knee of %.0f, the limit is %.0f", knee, p.limit)
	}
}

func TestNoTrainIsSentAfterACutOrWhileFramesWait(t *testing.T) {
	s := newScript(4)
	s.limit(50_000)
	q := s.Open(s)
	q.Probe(s.now, Allowance)
	s.trains.postpone(s.now)
	expect(t, s.trains.due == s.now.Add(settling), "the train is due in %v", s.trains.due.Sub(s.now))
	s.flood(5*time.Second, flood{q, Relay, s.peers[0], "r"})
	expect(t, s.trains.tries == 0, "%d trains were sent", s.trains.tries)
}

func TestUncalibratedLinkProvesNoBurst(t *testing.T) {
	p := newByHand(estimate{limit: Allowance})
	p.echoes(2, 20_000, link.Sample{})
	expect(t, p.proven <= 40_000, "two bursts of 20 KB prove %.0f bytes a second", p.proven)
	expect(t, !p.idle(p.peers[1], p.now), "a stamp behind a burst calibrates nothing")
	p.burst(2*time.Second, 1, 100)
	expect(t, p.idle(p.peers[1], p.now), "one on an idle line does")
}

func TestBurstWhoseWaitJitterCanHideDoesNotLiftTheAllowance(t *testing.T) {
	for bytes, lifts := range map[int]bool{12_000: false, 60_000: true} {
		p := newByHand(open)
		*p.jitter = jitter{out: 3 * ms, in: 3 * ms, count: mostSamples}
		p.echoes(2, bytes, waited(0))
		expect(t, p.proven >= roomy == lifts, "bursts of %d bytes prove %.0f a second", bytes, p.proven)
	}
}

func TestUncalibratedLinkCannotSayThatThereIsNoQueue(t *testing.T) {
	for name, c := range map[string]struct{ others, own link.Sample }{
		"it shows none":        {link.Sample{Queue: 200 * ms}, link.Sample{}},
		"it shows a short one": {waited(200 * ms), link.Sample{Queue: 50 * ms}},
	} {
		p := newByHand(open)
		p.echoes(2, 5000, c.others)
		p.echoes(1, 5000, c.own)
		expect(t, len(p.queued) == 2, "%s: %d samples count", name, len(p.queued))
	}
}

func TestUnexplainedQueueMustLastUnlessATrainMetIt(t *testing.T) {
	p := newByHand(open)
	expect(t, !p.echoes(8, 2000, waited(100*ms)), "it may be a stall")
	p.trainAt = p.now
	expect(t, p.echoes(1, 2000, waited(100*ms)), "a train shows a slower line")
}

func TestSenderWithNextToNothingInAQueueKeepsItsRate(t *testing.T) {
	p := newByHand(estimate{limit: Allowance})
	expect(t, !p.echoes(50, 50, waited(100*ms)), "the limit is %.0f", p.limit)
}

func TestLongQueueCutsDeeperAndOneThatComesBackIsNoStall(t *testing.T) {
	p := newByHand(open)
	p.echoes(32, 1000, waited(250*ms))
	expect(t, p.knee > 0 && p.limit < 0.7*p.knee, "the limit is %.0f, on a line that carried %.0f", p.limit, p.knee)
	stalled := link.Sample{Sent: p.cut.at, Calibrated: true}
	expect(t, p.undoCut(stalled), "the first cut is taken back")
	p.echoes(1, 1000, waited(0))
	p.echoes(32, 1000, waited(250*ms))
	stalled.Sent = p.cut.at
	expect(t, p.knee > 0 && !p.undoCut(stalled), "the second stands")
}

func TestLimitClimbsFromACutInFairSteps(t *testing.T) {
	p := newByHand(estimate{limit: 100_000, proven: 100_000, knee: 100_000})
	p.cut.at, p.changedAt, p.held = p.now, p.now, true
	p.prove(p.now, 10*p.limit)
	expect(t, p.limit == 100_000, "a fast burst takes it to %.0f", p.limit)
	p.rise(p.now, link.Sample{Sent: p.now.Add(ms)})
	expect(t, p.limit == 100_000+fairStep, "a step takes it to %.0f", p.limit)
}

func TestAllowanceGrowsForBusyChannelsAndForFirstCopies(t *testing.T) {
	s := newScript(1)
	s.limit(roomy - 1)
	s.flood(2*time.Second, flood{s.Open(s), Relay, s.peers[0], "a"}, flood{s.Open(s), Relay, s.peers[0], "b"}, flood{s.Open(s), Relay, s.peers[0], "c"})
	expect(t, s.pace().Rate == 2*Allowance, "three busy channels may send %.0f", s.pace().Rate)
	s.run(2 * time.Second)
	first := flood{s.Open(s), Publish, s.peers[0], "p"}
	s.flood(2*time.Second, first, first, first, first)
	expect(t, near(s.pace().Rate, publishRoom*400_000, 0.99, 1.01), "a carrier may send %.0f", s.pace().Rate)
}

func TestSenderWaitsOnlyIfAllItsPathsAreFull(t *testing.T) {
	s := newScript(2)
	q := s.Open(s)
	for i, p := range s.peers {
		s.watchPath(s.now, p).limit = 10_000
		for range 20 {
			q.Send(s.now, p, in(Relay), full("r"))
		}
		s.run(100 * ms)
		wait := q.Wait(s.now, Relay)
		expect(t, wait > time.Second == (i == 1), "with %d paths of 2 full, a frame waits %v", i+1, wait)
	}
}

func TestTrainCapsTheLimitAndIsRepeatedWhenTheUplinkMayHaveGrown(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 16)
		h := r.hosts[0]
		h.up.rate = 2 * megabit
		h.stream(0.2 * megabit)
		h.do(h.queue.Up)
		r.run(1500 * ms)
		capped := h.queue.Uplink().Rate
		h.up.rate = 10 * megabit
		took := r.until(func() bool { return h.queue.Uplink().Proven > 3*megabit })
		expect(t, capped < 0.8*Allowance && took < 20*time.Second, "held to %.1f Mbit/s, and the new rate is found in %v", capped/megabit, took)
	})
}
