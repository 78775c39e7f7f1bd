package judge_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

// twin judges as docs/scenarios.md reads, with whole sets and no thought of cost.
type twin struct {
	plan    *plan.Plan
	history *plan.History
	memory  []*memory
	// eras lists each phone's memories. A set-back begins a new one.
	eras  [][]*memory
	sends map[name]*call
	pasts map[name][]name
	first map[pair]mono.Time
	want  report.Report
}

type name struct {
	channel int
	seq     plan.Seq
}

type pair struct {
	name
	phone int
}

type call struct {
	author            int
	due, confirmed    mono.Time
	returned, refused bool
}

type memory struct {
	from        mono.Time
	notes       []note
	order       []name
	got, called map[name]bool
	since       map[name]mono.Time // sent or got
	skipMarkers []skipMarker
	// late holds what it got marked, and gaps the reports of what was given up.
	late map[name]bool
	gaps []note
	// early lists, for each delivery in this era, what it came before.
	early []delivery
}

type delivery struct {
	name
	at     mono.Time
	before []name
}

// skipMarker is a message that an app was told, or chose, not to get.
type skipMarker struct {
	name
	at      mono.Time
	grounds judge.Grounds
}

type note struct {
	name
	at         mono.Time
	sent, late bool
}

func newMemory(from mono.Time) *memory {
	return &memory{from: from, got: map[name]bool{}, called: map[name]bool{}, since: map[name]mono.Time{}, late: map[name]bool{}}
}

func (m *memory) add(n note) {
	m.notes = append(m.notes, n)
	if _, ok := m.since[n.name]; !ok {
		m.since[n.name] = n.at
	}
	if !n.sent && !m.got[n.name] {
		m.got[n.name], m.late[n.name], m.order = true, n.late, append(m.order, n.name)
	}
}

func (m *memory) has(n name, at mono.Time) bool {
	since, ok := m.since[n]
	return ok && since <= at
}

// gaveUp reports whether anything in a channel had been reported as given up by a time.
func (m *memory) gaveUp(channel int, at mono.Time) bool {
	return slices.ContainsFunc(m.gaps, func(g note) bool { return g.channel == channel && g.at <= at })
}

// skips reports whether the app gets a message late or never, on one of the given grounds.
func (m *memory) skips(n name, grounds ...judge.Grounds) bool {
	sent := slices.ContainsFunc(m.notes, func(own note) bool { return own.name == n && own.sent })
	return (!m.got[n] || m.late[n]) && slices.ContainsFunc(m.skipMarkers, func(v skipMarker) bool {
		return v.name == n && slices.Contains(grounds, v.grounds) && (v.grounds != judge.Before || !sent && !m.called[n])
	})
}

func (m *memory) notOwed(n name) bool { return m.skips(n, judge.Before, judge.Unheld) }

func newTwin(p *plan.Plan, history *plan.History) *twin {
	w := &twin{plan: p, history: history, sends: map[name]*call{}, pasts: map[name][]name{}, first: map[pair]mono.Time{}}
	for phone := range p.Phones {
		w.memory = append(w.memory, newMemory(mono.LongAgo))
		w.eras = append(w.eras, []*memory{w.memory[phone]})
	}
	for channel, c := range p.Channels {
		var chain []name
		for seq := range plan.Seq(c.Backlog) {
			m := name{channel, seq}
			w.pasts[m], chain = chain, append(chain, m)
			for _, phone := range c.Members {
				if !history.Joiner(int(phone)) {
					w.memory[phone].add(note{name: m, at: mono.LongAgo + 1})
				}
			}
		}
	}
	return w
}

func (w *twin) memoryAt(phone int, at mono.Time) (then *memory) {
	for _, m := range w.eras[phone] {
		if m.from <= at {
			then = m
		}
	}
	return then
}

func (w *twin) setBack(now mono.Time, phone int, to mono.Time) {
	next := newMemory(now)
	for _, n := range w.memoryAt(phone, to).notes {
		if n.at <= to {
			next.add(n)
		}
	}
	for _, v := range w.memoryAt(phone, to).skipMarkers {
		if v.at <= to {
			next.skipMarkers = append(next.skipMarkers, v)
		}
	}
	for _, g := range w.memoryAt(phone, to).gaps {
		if g.at <= to {
			next.gaps = append(next.gaps, g)
		}
	}
	w.memory[phone], w.eras[phone] = next, append(w.eras[phone], next)
}

func (w *twin) call(phone int, m name, due mono.Time) *call {
	w.memory[phone].called[m] = true
	w.sends[m] = &call{author: phone, due: due / 1000 * 1000, confirmed: mono.Never}
	w.pasts[m] = slices.DeleteFunc(slices.Collect(maps.Keys(w.memory[phone].since)), func(n name) bool { return n.channel != m.channel })
	return w.sends[m]
}

func (w *twin) returned(now mono.Time, phone int, m name) {
	w.sends[m].returned = true
	w.memory[phone].add(note{name: m, at: now, sent: true})
}

func (w *twin) get(now mono.Time, phone int, m name, late bool) {
	mine := w.memory[phone]
	if mine.got[m] {
		w.want.Promises.Duplicated++
		return
	}
	mine.early = append(mine.early, delivery{m, now, slices.DeleteFunc(slices.Clone(w.pasts[m]), func(n name) bool { return mine.got[n] })})
	mine.add(note{name: m, at: now, late: late})
	if s := w.sends[m]; s == nil || s.author != phone {
		w.want.Deliveries++
		if _, ok := w.first[pair{m, phone}]; !ok {
			w.first[pair{m, phone}] = now
		}
	}
}

// overtaken reports whether a memory got a later message of m's author before m.
func (w *twin) overtaken(mine *memory, m name) bool {
	s := w.sends[m]
	return s != nil && slices.ContainsFunc(mine.order[:slices.Index(mine.order, m)], func(n name) bool {
		later := w.sends[n]
		return n.channel == m.channel && later != nil && later.author == s.author && later.due > s.due
	})
}

func (w *twin) members(m name, match func(phone int) bool) (n int64) {
	for _, phone := range w.plan.Channels[m.channel].Members {
		if match(int(phone)) {
			n++
		}
	}
	return n
}

func (w *twin) excused() map[name]bool {
	excused := map[name]bool{}
	for m := range w.pasts {
		existed := w.sends[m] == nil || w.sends[m].returned || w.members(m, func(p int) bool { return w.first[pair{m, p}] > 0 }) > 0
		if existed && w.members(m, func(p int) bool { return w.history.Remains(p) && w.memory[p].has(m, mono.Never) }) == 0 {
			excused[m] = true
		}
	}
	for before := 0; before < len(excused); {
		before = len(excused)
		for m, past := range w.pasts {
			if slices.ContainsFunc(past, func(n name) bool { return excused[n] }) {
				excused[m] = true
			}
		}
	}
	return excused
}

func (w *twin) inReach(a, b int, at mono.Time) bool {
	h := w.history
	return h.Running(a, at) && h.Running(b, at) && h.Passes(a, b, at) && h.Passes(b, a, at)
}

func (w *twin) caughtUp(hit plan.Hit, excused map[name]bool) mono.Time {
	if hit.Kind == scenario.Vanish {
		return mono.Never
	}
	var owed []name
	for m := range w.pasts {
		if !excused[m] && slices.Contains(w.plan.ChannelsOf(hit.Node), int32(m.channel)) &&
			w.members(m, func(p int) bool { return w.inReach(hit.Node, p, hit.End) && w.memoryAt(p, hit.End).has(m, hit.End) }) > 0 {
			owed = append(owed, m)
		}
	}
	for now := hit.End; now < w.plan.Scenario.Deadline(); now = now.Add(tick) {
		if !slices.ContainsFunc(owed, func(m name) bool {
			then := w.memoryAt(hit.Node, now)
			return !then.has(m, now) && !then.notOwed(m)
		}) {
			return now
		}
	}
	return mono.Never
}

// stoppedAgain returns for how long later hits stopped the phone of a hit, or cut it off, before a time.
func (w *twin) stoppedAgain(hit plan.Hit, until mono.Time) (stopped time.Duration) {
	kinds := []scenario.Kind{scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Offline, scenario.Partition, scenario.Wipe, scenario.Rollback}
	for now := hit.End; now < until && until != mono.Never; now = now.Add(tick) {
		if slices.ContainsFunc(w.history.Hits, func(later plan.Hit) bool {
			return later.Node == hit.Node && later.At > hit.End && later.End <= until && later.Covers(now) && slices.Contains(kinds, later.Kind)
		}) {
			stopped += tick
		}
	}
	return stopped
}

// refusedInRecovery reports whether a send was refused within a minute of the loss of its author's disk, with none accepted after the first 5 s.
func (w *twin) refusedInRecovery(m name) bool {
	s := w.sends[m]
	return s.refused && slices.ContainsFunc(w.history.Hits, func(hit plan.Hit) bool {
		for other, o := range w.sends {
			if other.channel == m.channel && o.author == s.author && o.returned && hit.End.Add(5*time.Second) < o.due && o.due <= s.due {
				return false
			}
		}
		lostDisk := hit.Kind == scenario.Wipe || hit.Kind == scenario.Rollback
		return lostDisk && hit.Node == s.author && hit.End <= s.due && s.due.Sub(hit.End) <= time.Minute
	})
}

func (w *twin) drained(hit plan.Hit, excused map[name]bool) mono.Time {
	done := hit.End
	if done == mono.Never {
		return done
	}
	for _, n := range w.memoryAt(hit.Node, hit.End).notes {
		if n.sent && n.at <= hit.End {
			if confirmed := w.sends[n.name].confirmed; confirmed != mono.Never || !excused[n.name] && slices.Contains(w.memory[hit.Node].notes, n) {
				done = max(done, confirmed)
			}
		}
	}
	return done
}

type samples []report.Figure

func (s *samples) add(from, to mono.Time, unit time.Duration) {
	if to == mono.Never {
		*s = append(*s, report.Endless)
	} else {
		*s = append(*s, report.Figure(to-from)/report.Figure(unit))
	}
}

func (s samples) compare(t *testing.T, what string, got report.Spread) {
	t.Helper()
	if slices.Sort(s); got.Count != uint64(len(s)) {
		t.Errorf("%s has %d samples, want %d", what, got.Count, len(s))
	} else if len(s) > 0 {
		for share, figure := range map[float64]report.Figure{0.5: got.P50, 0.99: got.P99, 1: got.Max} {
			near(t, fmt.Sprint(what, " at ", share), figure, s[int(math.Ceil(share*float64(len(s))-1e-9))-1])
		}
	}
}

func (w *twin) compare(t *testing.T, r *report.Report) {
	excused := w.excused()
	w.compareCounts(t, r, excused)
	catchUps, drains := make([]samples, len(r.Faults)), make([]samples, len(r.Faults))
	back := map[plan.Hit]mono.Time{}
	for _, hit := range w.history.Hits {
		back[hit] = w.caughtUp(hit, excused)
		remains := w.history.Remains(hit.Node)
		if w.inReach(hit.Node, hit.Node, hit.End) && (remains || back[hit] != mono.Never) {
			catchUps[hit.Fault].add(hit.End.Add(w.stoppedAgain(hit, back[hit])), back[hit], time.Second)
		}
		if drained := w.drained(hit, excused); remains || drained != mono.Never {
			drains[hit.Fault].add(hit.End, drained, time.Second)
		}
	}
	for i, f := range r.Faults {
		catchUps[i].compare(t, fmt.Sprint("catch-up ", i), f.CatchUpS)
		drains[i].compare(t, fmt.Sprint("drain ", i), f.DrainS)
	}
	w.compareWaits(t, r, func(phone int, due mono.Time) bool {
		return !slices.ContainsFunc(w.history.Hits, func(hit plan.Hit) bool {
			return hit.Node == phone && hit.From() <= due.Add(10*time.Second) && due <= back[hit]
		})
	})
}

func (w *twin) compareWaits(t *testing.T, r *report.Report, live func(phone int, due mono.Time) bool) {
	waits, confirms, pairs := make([]samples, len(r.Channels)), make([]samples, len(r.Channels)), make([]int, len(r.Channels))
	for m, s := range w.sends {
		c := w.plan.Channels[m.channel]
		if pairs[c.Table] += len(c.Members) - 1; !live(s.author, s.due) || w.refusedInRecovery(m) {
			continue
		}
		confirms[c.Table].add(s.due, s.confirmed, time.Millisecond)
		for _, phone := range c.Members {
			arrived, ok := w.first[pair{m, int(phone)}]
			if !ok && slices.ContainsFunc(w.eras[phone], func(era *memory) bool { return era.notOwed(m) }) {
				continue
			}
			if !ok {
				arrived = mono.Never
			}
			if int(phone) != s.author && live(int(phone), s.due) {
				waits[c.Table].add(s.due, arrived, time.Millisecond)
			}
		}
	}
	for i, c := range r.Channels {
		waits[i].compare(t, fmt.Sprint("wait ", i), c.WaitMS)
		confirms[i].compare(t, fmt.Sprint("confirm ", i), c.ConfirmMS)
		near(t, "live share", c.LiveShare, report.Figure(len(waits[i]))/report.Figure(max(pairs[i], 1)))
	}
}

func (w *twin) compareCounts(t *testing.T, r *report.Report, excused map[name]bool) {
	want := w.want
	count := func(total *int64, counts bool) {
		if counts {
			*total++
		}
	}
	for m := range w.pasts {
		s := w.sends[m]
		promised := s == nil || s.returned
		count(&want.Excused, promised && excused[m])
		if promised && !excused[m] {
			absent := w.members(m, func(p int) bool { return w.history.Remains(p) && !w.memory[p].got[m] })
			skipped := w.members(m, func(p int) bool { return w.history.Remains(p) && !w.memory[p].got[m] && w.memory[p].notOwed(m) })
			want.Promises.Lost, want.Skipped = want.Promises.Lost+absent-skipped, want.Skipped+skipped
		}
		if s != nil {
			remembered := slices.ContainsFunc(w.memory[s.author].notes, func(n note) bool { return n.sent && n.name == m })
			holders := w.members(m, func(p int) bool { return w.first[pair{m, p}] > 0 && w.first[pair{m, p}] <= s.confirmed })
			count(&want.Sent, s.returned)
			count(&want.Refused, s.refused)
			count(&want.Unconfirmed, s.confirmed == mono.Never && remembered && w.history.Remains(s.author))
			count(&want.Unshared, s.confirmed == mono.Never && remembered && w.history.Remains(s.author) &&
				w.members(m, func(p int) bool { return p != s.author && w.history.Remains(p) && w.memory[p].got[m] }) == 0)
			count(&want.Promises.FalselyConfirmed, s.confirmed != mono.Never && holders == 0)
		}
	}
	for _, era := range slices.Concat(w.eras...) {
		for _, d := range era.early {
			gaveUp := era.gaveUp(d.channel, d.at)
			count(&want.Late, era.late[d.name])
			count(&want.Promises.WronglyLate, era.late[d.name] && !gaveUp && !w.overtaken(era, d.name))
			count(&want.Promises.Reordered, slices.ContainsFunc(d.before, func(n name) bool {
				return !era.skips(n, judge.Before, judge.Unheld, judge.Withheld)
			}))
		}
		for n := range era.got {
			count(&want.Promises.WronglyMissing, !era.late[n] && slices.ContainsFunc(era.gaps, func(g note) bool { return g.name == n && g.at >= era.from }))
		}
	}
	describe := func(r *report.Report) string {
		return fmt.Sprintf("%+v, %d sent, %d refused, %d excused, %d deliveries, %d unconfirmed, %d unshared, %d skipped, %d late",
			r.Promises, r.Sent, r.Refused, r.Excused, r.Deliveries, r.Unconfirmed, r.Unshared, r.Skipped, r.Late)
	}
	if describe(r) != describe(&want) {
		t.Errorf("got  %s\nwant %s", describe(r), describe(&want))
	}
}
