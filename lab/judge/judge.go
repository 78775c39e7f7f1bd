// Package judge gives the verdict on a run. It knows only what the apps sent and got, and judges every
// (message, member) pair. docs/scenarios.md defines the verdicts.
//
// During the run each node's [Recorder] appends to a log. Afterwards the logs are read in three rounds,
// since each needs the last one's findings on all phones:
//
//  1. what was sent after what, and when which side of the network had it;
//  2. when each phone that was hit had caught up, which decides the live pairs;
//  3. the verdicts and the waits.
//
// A round's findings can be merged, so logs never have to leave the machine that wrote them.
package judge

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
)

// Rounds is the number of times that the logs are examined.
const Rounds = 3

// maxSteps bounds the timeline. A longer run gets steps of several seconds.
const maxSteps = 1000

// Options describe the run.
type Options struct {
	// Mode is "sim" or "real".
	Mode string
	// Slack is how far two phones' records may be out of step. It is granted where a confirmation or a
	// declaration of missing is checked against another phone's record, and nowhere else.
	Slack time.Duration
	// FaultMemory, unless zero, replaces plan.FaultMemory in judging a declaration of missing.
	FaultMemory time.Duration
	// Traced says that the driver knows what every message follows, and has recorded a skip marker for each that waits for a
	// missing one. Then following a destroyed message is no excuse by itself.
	Traced bool
	// Asleep, unless nil, reports whether the driver has kept a phone from its links at a time, with no fault in the history.
	Asleep func(phone int, at mono.Time) bool `json:"-"`
	// Outcast, unless nil, reports whether a ban or a revocation may keep a phone from a channel at a time.
	Outcast func(channel, phone int, at mono.Time) bool `json:"-"`
	// Rotted, unless nil, reports whether the driver has damaged a phone's logs. That phone may then lack what its app has
	// got, so only the driver's look at its disk shows whether it held a message that was declared missing.
	Rotted func(phone int) bool `json:"-"`
	// Groupings are those by which [Examiner.Split] is to split the waits.
	Groupings []Grouping `json:"-"`
}

// Logs returns a node's whole log. It is called from many goroutines, and once for each round.
type Logs func(node int) []byte

// Judge gives the verdict on a run whose logs are all at hand.
func Judge(p *plan.Plan, history *plan.History, logs Logs, options Options) (*report.Report, error) {
	x := New(p, history, options)
	nodes := make([]int, p.Nodes())
	for node := range nodes {
		nodes[node] = node
	}
	for range Rounds {
		found, err := x.examine(nodes, logs)
		if err != nil {
			return nil, err
		}
		x.accept(found)
	}
	return x.Report(), nil
}

// Examiner judges a run whose logs are spread over machines. Each machine has one. In each round, all
// call Examine, the sheets are merged, and all call Accept with the result.
type Examiner struct {
	plan    *plan.Plan
	history *plan.History
	options Options
	seconds int // of the sending period, rounded up

	round      int // from zero
	facts      facts
	ledgers    []*ledger
	unjudged   int64 // declarations of missing
	recoveries map[int][]recovery
	tally      tally
}

// New returns an examiner that is ready for the first round.
func New(p *plan.Plan, history *plan.History, options Options) *Examiner {
	return &Examiner{plan: p, history: history, options: options, seconds: int(math.Ceil(p.Scenario.Duration.Seconds()))}
}

// Examine returns this round's sheet for some nodes, which no other machine may examine.
func (x *Examiner) Examine(nodes []int, logs Logs) ([]byte, error) {
	found, err := x.examine(nodes, logs)
	if err != nil {
		return nil, err
	}
	return found.encode()
}

// Accept takes the merged sheets of all nodes, and moves on to the next round.
func (x *Examiner) Accept(merged []byte) error {
	found, err := decode(merged)
	switch {
	case err != nil:
		return err
	case found.Round != x.round:
		return fmt.Errorf("the sheet is of round %d, not %d", found.Round+1, x.round+1)
	case found.Run != x.fingerprint():
		return errors.New("the sheet is of another scenario, seed or list of hits")
	case found.Nodes != x.plan.Nodes():
		return fmt.Errorf("the sheets cover %d nodes, but the run has %d", found.Nodes, x.plan.Nodes())
	}
	x.accept(found)
	return nil
}

// worker examines nodes, one at a time.
type worker struct {
	story
	sheet sheet
	// The rest is scratch space for the node at hand.
	own, waited set
	posts       set // the Seqs of those that the app has had a try of, in this life
	unowed      set // ranks that were skipped in any life
	skipped     skipped
	learnt      growth
	reader      reader
	times       []int64
	waits       histogram
	cited       bool
}

func (x *Examiner) examine(nodes []int, logs Logs) (*sheet, error) {
	if x.round >= Rounds {
		return nil, errors.New("all rounds are over")
	}
	count := len(nodes)
	if x.round == 1 { // only phones that were hit have anything to catch up
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node int) bool {
			return node >= x.plan.Phones || x.history.Spared(node)
		})
	}
	task := [Rounds]func(*worker){(*worker).gather, (*worker).follow, (*worker).count}[x.round]
	workers, errs := make([]*worker, runtime.GOMAXPROCS(0)), make([]error, runtime.GOMAXPROCS(0))
	inParallel(len(workers), len(nodes), func(id, i int) {
		if workers[id] == nil {
			workers[id] = &worker{story: story{Examiner: x}}
		}
		if err := workers[id].read(nodes[i], logs(nodes[i])); err != nil {
			errs[id] = err
			return
		}
		task(workers[id])
	})
	found := &sheet{Run: x.fingerprint(), Round: x.round, Nodes: count}
	for _, w := range workers {
		if w != nil {
			found.merge(&w.sheet)
		}
	}
	return found, errors.Join(errs...)
}

// inParallel calls do for each i below n, from so many goroutines, each with its id.
func inParallel(goroutines, n int, do func(id, i int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for id := range min(goroutines, n) {
		group.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(id, i)
			}
		})
	}
	group.Wait()
}

func (x *Examiner) accept(found *sheet) {
	switch x.round {
	case 0:
		x.acceptFacts(found.Facts)
	case 1:
		x.acceptRecoveries(found.Recoveries)
	default:
		x.tally = found.Tally
	}
	x.round++
}

func (x *Examiner) acceptFacts(found facts) {
	x.acceptNaps(found.Naps)
	x.facts, x.ledgers = found, make([]*ledger, len(x.plan.Channels))
	inParallel(runtime.GOMAXPROCS(0), len(x.ledgers), func(_, channel int) { x.ledgers[channel] = x.newLedger(channel) })
	slices.SortStableFunc(x.facts.Missing, func(a, b declaration) int { return cmp.Compare(a.Phone, b.Phone) })
	for i := range x.facts.Missing {
		if d := &x.facts.Missing[i]; !x.ledgers[d.Channel].charge(i, d) && !d.Looked {
			x.unjudged++
		}
	}
}

func (x *Examiner) acceptRecoveries(found []recovery) {
	x.recoveries = make(map[int][]recovery)
	for _, r := range found {
		x.recoveries[r.Phone] = append(x.recoveries[r.Phone], r)
	}
	for _, c := range x.ledgers {
		for i := range c.Sends {
			s := &c.Sends[i]
			m, outs := &c.byRank[c.bySeq[s.Seq]], x.recoveries[s.Author]
			if m.live = live(outs, s.Due); !m.live && x.plan.Sleeps(s.Author) {
				outs = slices.DeleteFunc(slices.Clone(outs), func(r recovery) bool { return r.Fault == napFault })
			}
			m.unhit = live(outs, s.Due)
		}
	}
	for _, hit := range x.history.Hits {
		x.allowRefusals(hit)
	}
}

func (x *Examiner) stepSeconds() int { return (x.seconds + maxSteps - 1) / maxSteps }

func (x *Examiner) steps() int { return (x.seconds + x.stepSeconds() - 1) / x.stepSeconds() }

func (x *Examiner) stepOf(at int64) int {
	second := int((at - micros(x.plan.Scenario.Start())) / 1e6)
	return min(max(second, 0), x.seconds-1) / x.stepSeconds()
}
