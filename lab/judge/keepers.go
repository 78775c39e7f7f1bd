package judge

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
)

// This file judges what keepers promise: that a Sync which they end has every kept message, and that sleepers are pushed.

// pushPatience is for how long a sleeping subscriber may lack a kept message with no push.
const pushPatience = 30 * time.Second

// push is one that a keeper made. It is on its way until Until, whether or not it then arrives.
type push struct {
	Phone, Channel int
	Seq            uint32
	At, Until      int64
}

// keeperTally is the part of a tally that is about keepers.
type keeperTally struct {
	FalselySynced, Unpushed, UnpushedEarly, Mispushed, PushWakes int64
	Upload                                                       rate
}

func (k *keeperTally) merge(other *keeperTally) {
	k.FalselySynced += other.FalselySynced
	k.Unpushed += other.Unpushed
	k.UnpushedEarly += other.UnpushedEarly
	k.Mispushed += other.Mispushed
	k.PushWakes += other.PushWakes
	k.Upload.merge(&other.Upload)
}

// Kept notes that two keepers had a message on disk by some time, under one view. Any member or keeper may note it.
func (r *Recorder) Kept(at mono.Time, channel int, seq plan.Seq) {
	r.put(opKept, int64(channel), int64(seq), micros(at))
}

// SyncedByKeepers notes that keepers have ended a Sync that was called at since, and that the app has read its log that far.
func (r *Recorder) SyncedByKeepers(now mono.Time, channel int, since mono.Time) {
	r.note(now, opKeeperSync, channel, micros(since), 0)
}

// Pushed notes that this keeper has pushed a message to a phone, and for how long that is on its way.
func (r *Recorder) Pushed(now mono.Time, channel, phone int, seq plan.Seq, delay time.Duration) {
	r.seek(now, channel)
	r.put(opPushed, int64(phone), int64(seq), delay.Microseconds())
}

// PushWoke notes that a push has woken the phone.
func (r *Recorder) PushWoke() { r.put(opPushWoke) }

// Subscribed notes that the app's subscription to all of a channel's messages has succeeded.
func (r *Recorder) Subscribed(now mono.Time, channel int) { r.note(now, opSubscribed, channel, 0, 0) }

// applyKeeping takes in one of those records, and reports whether it makes sense.
func (s *story) applyKeeping(code op, args [4]int64, at int64, t *thread) bool {
	switch {
	case code == opKept && s.thread(args[0]).knows(args[1]):
		t = s.thread(args[0])
		t.kept = append(t.kept, event{at: args[2], seq: uint32(args[1])})
	case code == opKeeperSync && t != nil:
		t.keeperSyncs = append(t.keeperSyncs, look{at: args[0], end: at})
	case code == opPushed && t.knows(args[1]):
		s.pushes = append(s.pushes, push{int(args[0]), t.channel, uint32(args[1]), at, at + args[2]})
	case code == opSubscribed && t != nil:
		t.subscribedAt = cmp.Or(t.subscribedAt, at)
	case code == opPushWoke:
		s.pushWakes++
	default:
		return false
	}
	return true
}

func (c *channelFacts) keep(seq uint32, at int64) {
	if c.Kept == nil {
		c.Kept = map[uint32]int64{}
	}
	if known, ok := c.Kept[seq]; !ok || at < known {
		c.Kept[seq] = at
	}
}

func (f *facts) addPushes(pushes []push) {
	for _, p := range pushes {
		if f.Pushes == nil {
			f.Pushes = map[int][]push{}
		}
		f.Pushes[p.Phone] = append(f.Pushes[p.Phone], p)
	}
}

// checkKeeperSyncs judges those that ended in one life. The worker's field skipped must be that life's.
func (w *worker) checkKeeperSyncs(t *thread, life int) {
	if len(t.keeperSyncs) == 0 {
		return
	}
	c := w.ledgers[t.channel]
	w.times = w.hadSince(t, life, w.times)
	for _, call := range t.keeperSyncs {
		if t.lifeAt(call.end) != life {
			continue
		}
		for seq := range uint32(t.messages) {
			if w.times[seq] <= call.end || w.skipped.all.has(c.bySeq[seq]) {
				continue
			}
			if at, kept := c.Kept[seq]; kept && at+w.options.Slack.Microseconds() < call.at {
				w.sheet.Tally.Keeping.FalselySynced++
				w.cite("called Sync at %v, which keepers ended without message %d of channel %d, kept at %v", asDuration(call.at), seq, t.channel, asDuration(at))
				break
			}
		}
	}
}

// sleeps returns the spans for which none of the story's channels was awake.
func (s *story) sleeps() (spans []span) {
	var wakes []int64
	for _, n := range s.naps {
		wakes = append(wakes, min(n.To, micros(s.plan.Scenario.Deadline())))
	}
	for i := range s.threads {
		for _, l := range s.threads[i].looks {
			wakes = append(wakes, l.at)
		}
		for _, sent := range s.threads[i].sends {
			wakes = append(wakes, sent.Due)
		}
	}
	slices.Sort(wakes)
	for _, from := range s.sleptAt {
		if next, _ := slices.BinarySearch(wakes, from); next < len(wakes) {
			spans = append(spans, span{From: from, To: wakes[next]})
		}
	}
	return spans
}

// countPushes judges the pushes to a sleeper for one channel.
func (w *worker) countPushes(t *thread) {
	if !w.plan.Subscribes(t.channel, w.node) {
		return
	}
	c, total, pushes := w.ledgers[t.channel], &w.sheet.Tally, w.facts.Pushes[w.node]
	for _, asleep := range w.sleeps() {
		w.times = w.hadSince(t, t.lifeAt(asleep.From), w.times)
		unpushed := false
		for i := range c.Sends {
			s := &c.Sends[i]
			if s.Author == w.node || w.times[s.Seq] < asleep.To {
				continue
			}
			if at := pushOf(pushes, t.channel, s); asleep.From <= s.Due && at < asleep.To {
				total.Tables[w.plan.Channels[t.channel].Table].Pushes.add(at-s.Due, 1)
			}
			if at, kept := c.Kept[s.Seq]; kept && !unpushed && w.owedPush(pushes, asleep, at) {
				unpushed = true
				total.Keeping.Unpushed++
				early := t.subscribedAt == 0 || t.subscribedAt > at
				if early {
					total.Keeping.UnpushedEarly++
				}
				w.cite("slept from %v with no push for message %d of channel %d, kept at %v; Subscribe had returned by then: %v", asDuration(asleep.From), s.Seq, t.channel, asDuration(at), !early)
			}
		}
	}
}

// pushOf returns when a message, or a later one, was first pushed. It returns never if another push was on its way when it was due.
func pushOf(pushes []push, channel int, s *send) int64 {
	first := int64(never)
	for _, p := range pushes {
		if p.At < s.Due && s.Due < p.Until {
			return never
		}
		if p.Channel == channel && p.Seq >= s.Seq && p.At >= s.Due {
			first = min(first, p.At)
		}
	}
	return first
}

// owedPush reports whether a sleeper went too long without any push, for a message that was kept at some time. Nothing is
// owed to a phone that a fault has kept from subscribing, or while so many keepers are hit that none need know it to be kept.
func (w *worker) owedPush(pushes []push, asleep span, keptAt int64) bool {
	from := max(keptAt, asleep.From)
	until := from + pushPatience.Microseconds()
	if until > asleep.To || slices.ContainsFunc(pushes, func(p push) bool { return asleep.From <= p.At && p.At <= until }) {
		return false
	}
	hit := 0
	for node := w.plan.Phones; w.plan.Keeper(node); node++ {
		if w.wasHitDuring(node, from, until) {
			hit++
		}
	}
	return hit < fleet.Quorum && !w.wasHitDuring(w.node, 0, asleep.From)
}

// reportKeeping adds the keepers' figures and verdicts to a report that has its tables.
func (x *Examiner) reportKeeping(r *report.Report) {
	k := &x.tally.Keeping
	r.Promises.FalselySynced, r.Promises.Unpushed, r.Promises.Mispushed = k.FalselySynced, k.Unpushed, k.Mispushed
	r.UnpushedBeforeSubscribed = k.UnpushedEarly
	pushes := 0
	for _, made := range x.facts.Pushes {
		pushes += len(made)
	}
	r.PushesPerWake = ratio(float64(pushes), float64(k.PushWakes))
	sent, kept := make([]float64, len(r.Channels)), make([]float64, len(r.Channels))
	for channel, c := range x.ledgers {
		table := x.plan.Channels[channel].Table
		for i := range c.Sends {
			if _, isKept := c.Kept[c.Sends[i].Seq]; isKept {
				kept[table]++
			} else if !c.Sends[i].Returned || c.excused.has(c.Sends[i].Seq) {
				continue
			}
			sent[table]++
		}
	}
	for i := range r.Channels {
		figures, table := &r.Channels[i], &x.tally.Tables[i]
		figures.KeptShare, figures.PushMS = ratio(kept[i], sent[i]), table.Pushes.spread(millisecond)
		figures.KeeperSyncShare = ratio(float64(table.KeeperWakes), float64(table.Wakes.Total-table.Wakes.Endless))
	}
}
