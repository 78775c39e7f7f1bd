package swarm

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/pprof"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/record"
)

// This file notes how a run went on one machine. phases.go sums that up over the machines.

// phase is one of the three parts of a run.
type phase int

const (
	// joining ends for a phone when all its channels are synced.
	joining phase = iota
	// sending ends for a phone that never sleeps with its last delivery.
	sending
	// waking begins when the sending period ends, and ends for a sleeper with its last delivery.
	waking
	phaseCount
)

func (p phase) String() string { return [...]string{"joining", "sending", "waking"}[p] }

// begin returns when a phase begins. The one after the last begins at the deadline.
func (p phase) begin(s *scenario.Scenario) mono.Time {
	return [...]mono.Time{0, s.Start(), s.End(), s.Deadline()}[p]
}

// sampleStep is the period of a [Sample].
const sampleStep = 2 * time.Second

// Sample is what a machine did in one step of the run.
type Sample struct {
	CoreUse
	// Own is the CPU time of the supervisor's process, which has all the nodes if they run together.
	Own time.Duration
	// The rest is summed over the nodes' meters.
	BytesOut, BytesIn, PacketsOut, PacketsIn, Dropped int64
	Late                                              time.Duration
}

func (s *Sample) add(other Sample) {
	s.CoreUse, s.Own, s.Late = s.plus(1, other.CoreUse), s.Own+other.Own, s.Late+other.Late
	s.BytesOut, s.BytesIn = s.BytesOut+other.BytesOut, s.BytesIn+other.BytesIn
	s.PacketsOut, s.PacketsIn, s.Dropped = s.PacketsOut+other.PacketsOut, s.PacketsIn+other.PacketsIn, s.Dropped+other.Dropped
}

func (n *Notes) sampleAt(at mono.Time) *Sample {
	step := int(at.Sub(0) / sampleStep)
	n.Samples = append(n.Samples, make([]Sample, max(0, step+1-len(n.Samples)))...)
	return &n.Samples[step]
}

func (n *Notes) sample(from, to reading) {
	n.sampleAt(from.at).add(Sample{CoreUse: to.use.plus(-1, from.use), Own: to.cpu - from.cpu})
}

// Course says when each of a machine's phones finished each phase.
type Course [phaseCount][]Finish

// Finish is one phone's part in one phase.
type Finish struct {
	Phone int
	// Began is when it started, or woke for good. First and Last are when it had done the first and the last of its work.
	// Last is mono.Never for a phone that never finished joining.
	Began, First, Last mono.Time
	// Work counts the channels that it joined, or else the messages that it got. Bytes is the size of those, if known.
	Work, Bytes int64
}

func (f *Finish) note(e record.Event) {
	if f.Work == 0 {
		f.First = e.At
	}
	f.Last, f.Work, f.Bytes = e.At, f.Work+1, f.Bytes+int64(e.Size)
}

// trace fills in the course, and the samples' traffic, from the records of the machine's nodes.
func (n *Notes) trace(records string, p *plan.Plan, nodes []int) error {
	for _, node := range nodes {
		if err := errors.Join(n.traceTraffic(records, node), n.traceApp(records, p, node)); err != nil {
			return err
		}
	}
	return nil
}

func (n *Notes) traceTraffic(records string, node int) error {
	meter, err := openMeter(n.Scenario, records, node)
	if err != nil {
		return err
	}
	for at := mono.Time(0); at < min(n.Alive, n.Scenario.Deadline()); at = at.Add(time.Second) {
		s := meter.At(at)
		n.sampleAt(at).add(Sample{
			BytesOut: int64(s.BytesOut.Load()), BytesIn: int64(s.BytesIn.Load()), PacketsOut: int64(s.PacketsOut.Load()), PacketsIn: int64(s.PacketsIn.Load()),
			Dropped: int64(s.Dropped.Load()), Late: time.Duration(s.Late.Load()),
		})
	}
	return meter.Close()
}

func (n *Notes) traceApp(records string, p *plan.Plan, node int) error {
	if node >= p.Phones {
		return nil
	}
	s, joined := n.Scenario, map[int32]bool{}
	finishes := [phaseCount]Finish{joining: {Phone: node, Began: p.StartOf(node)}, sending: {Phone: node, Began: s.Start()}, waking: {Phone: node, Began: s.End()}}
	_, err := record.Read(recordPath(records, node), 0, func(e record.Event) {
		switch {
		case e.Kind == record.Joined && !joined[e.Channel]:
			joined[e.Channel] = true
			finishes[joining].note(e)
		case e.Kind == record.Got && !p.Sleeps(node):
			finishes[sending].note(e)
		case e.Kind == record.Got && e.At >= s.End():
			finishes[waking].note(e)
		case e.Kind == record.Woke && e.At >= s.End() && finishes[waking].Work == 0:
			finishes[waking].Began = e.At
		}
	})
	if len(joined) < len(p.ChannelsOf(node)) {
		finishes[joining].Last = mono.Never
	}
	for i, f := range finishes {
		if f.Last != 0 {
			n.Course[i] = append(n.Course[i], f)
		}
	}
	return err
}

// profilePhases writes a CPU profile of this process for each phase. It returns once ctx has ended, or on an error.
func (s *swarm) profilePhases(ctx context.Context) error {
	for p := joining; p < phaseCount && ctx.Err() == nil; p++ {
		end := (p + 1).begin(s.Scenario)
		if end <= s.now() { // the slice has been started again
			continue
		}
		if err := startProfile(filepath.Join(s.ProfileDir, fmt.Sprintf("slice-%d-%s.prof", s.Index, p))); err != nil {
			return err
		}
		s.sleep(ctx, end)
		pprof.StopCPUProfile()
	}
	<-ctx.Done()
	return nil
}
