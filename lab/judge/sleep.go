package judge

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// This file has the sleepers. When one sleeps can depend on how the run goes, so its log says. From the second round on,
// each nap counts as a hit of kind Offline that belongs to no fault.

// napFault stands for a nap in place of the index of a fault.
const napFault = -1

// nap is a time for which a phone slept.
type nap struct {
	Phone    int
	From, To int64
}

// look is one of a sleeper's looks at one channel, or at all. It lasted until end, and took took, which is never if it was cut short.
type look struct{ at, end, took int64 }

// lookCost is the bytes that a look at all channels took.
type lookCost struct {
	look
	bytes int64
}

// Slept notes that the app has put its node to sleep, or is to come back asleep from a fault.
func (r *Recorder) Slept(now mono.Time) { r.note(now, opNap, int(r.cursor.channel), 1, 0) }

// Woke notes that the app has woken all its channels.
func (r *Recorder) Woke(now mono.Time) { r.note(now, opNap, int(r.cursor.channel), 0, 0) }

// Looked notes the end of a look that began at since. It is done if Sync has returned, and the app has read the whole log.
func (r *Recorder) Looked(now mono.Time, channel int, since mono.Time, done bool) {
	took := int64(-1)
	if done {
		took = micros(now) - micros(since)
	}
	r.note(now, opLook, channel, micros(since), took)
}

// LookCost notes that a look which began at since is done in all channels, and the bytes that it took beyond the messages.
func (r *Recorder) LookCost(now, since mono.Time, bytes int64) {
	r.note(now, opLookCost, int(r.cursor.channel), micros(since), bytes)
}

// applySleep takes in one of those records, and reports whether it makes sense.
func (s *story) applySleep(code op, args [4]int64, at int64, t *thread) bool {
	asleep := len(s.naps) > 0 && s.naps[len(s.naps)-1].To == never
	switch {
	case !s.plan.Sleeps(s.node) || code == opLook && t == nil:
		return false
	case code == opLook && args[1] < 0:
		t.looks = append(t.looks, look{args[0], at, never})
	case code == opLook:
		t.looks = append(t.looks, look{args[0], at, args[1]})
	case code == opLookCost:
		s.lookCosts = append(s.lookCosts, lookCost{look{at: args[0], end: at}, args[1]})
	case args[0] != 0:
		if s.sleptAt = append(s.sleptAt, at); !asleep { // a send may have woken one channel in between
			s.naps = append(s.naps, nap{s.node, at, never})
		}
	case asleep:
		s.naps[len(s.naps)-1].To = at
	}
	return true
}

// awake returns the parts of spans in which the story's phone did not sleep.
func (s *story) awake(spans []span) []span {
	for _, n := range s.naps {
		var rest []span
		for _, whole := range spans {
			rest = unite(unite(rest, span{whole.From, min(whole.To, n.From), whole.Side}), span{max(whole.From, n.To), whole.To, whole.Side})
		}
		spans = rest
	}
	return spans
}

// acceptNaps adds them to a copy of the history.
func (x *Examiner) acceptNaps(naps []nap) {
	if len(naps) == 0 {
		return
	}
	x.history = plan.NewHistory(x.plan.Nodes(), x.history.Hits)
	for _, n := range naps {
		end := min(n.To, micros(x.plan.Scenario.Deadline()))
		x.history.Add(plan.Hit{
			Fault: napFault, Round: napFault, Node: n.Phone, Kind: scenario.Offline, At: mono.Time(asDuration(n.From)), End: mono.Time(asDuration(end)),
		})
	}
}

// wasHit reports whether a fault was on the story's phone during a look.
func (s *story) wasHit(l look) bool { return s.wasHitDuring(s.node, l.at, l.end) }

func (x *Examiner) wasHitDuring(node int, from, to int64) bool {
	for hit := range x.history.Of(node) {
		if hit.Fault != napFault && micros(hit.From()) <= to && from <= micros(hit.End) {
			return true
		}
	}
	return false
}

// countSleep adds up a sleeper's looks, and the messages that it fell asleep on.
func (w *worker) countSleep() {
	total := &w.sheet.Tally
	total.Keeping.PushWakes += w.pushWakes
	w.countWakes()
	for _, c := range w.lookCosts {
		if !w.wasHit(c.look) {
			total.WakeBytes.add(c.bytes)
		}
	}
	for i := range w.threads {
		t := &w.threads[i]
		table := &total.Tables[w.plan.Channels[t.channel].Table]
		for _, l := range t.looks {
			if w.wasHit(l) {
				continue
			}
			if table.Wakes.add(l.took, 1); l.took != never && slices.ContainsFunc(t.keeperSyncs, func(call look) bool { return call.at == l.at }) {
				table.KeeperWakes++
			}
		}
		for _, s := range t.sends {
			if !s.Returned {
				continue
			}
			next, _ := slices.BinarySearch(w.sleptAt, s.Due+1)
			if table.SleepersSent++; next < len(w.sleptAt) && s.Confirmed > w.sleptAt[next] {
				table.Pocketed++
			}
		}
	}
}
