package judge

import (
	"slices"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// liveHorizon is how long after a send, in microseconds, both phones of a live pair must not be out.
const liveHorizon = 10e6

// recovery is the second round's finding on one hit of a phone.
type recovery struct {
	Phone, Fault int
	// The phone is out from From to CaughtUp, which may be never. The hit itself ends at End.
	From, End, CaughtUp, Drained int64
	// Isolated says that the hit ended with the phone still down or offline, so with nobody in reach.
	Isolated bool
}

// follow does the second round for the worker's story.
func (w *worker) follow() {
	for hit := range w.history.Of(w.node) {
		w.sheet.Recoveries = append(w.sheet.Recoveries, w.recovery(hit))
	}
}

func (w *worker) recovery(hit plan.Hit) recovery {
	r := recovery{Phone: w.node, Fault: hit.Fault, From: micros(hit.From()), End: never, CaughtUp: never, Drained: never}
	if hit.Kind == scenario.Vanish {
		return r
	}
	r.End = micros(hit.End)
	r.CaughtUp, r.Drained = r.End, w.drained(r.End)
	side, ok := w.sideAt(w.node, hit.End)
	if r.Isolated = !ok; ok && len(w.threads) > 0 {
		r.CaughtUp = w.caughtUp(side, r.End)
	}
	return r
}

// caughtUp returns when the app first had, all at once, what the apps on its side had at end, but for
// what it was not owed.
func (w *worker) caughtUp(side uint64, end int64) int64 {
	lives := w.threads[0].lives
	for life := w.threads[0].lifeAt(end); life < len(lives); life++ {
		done := max(end, lives[life].from)
		for i := range w.threads {
			t := &w.threads[i]
			w.times = w.hadSince(t, life, w.times)
			c := w.ledgers[t.channel]
			w.skip(t, life)
			for seq, since := range w.times {
				if since > done && c.due(uint32(seq), side, end) && !w.skipped.free.has(c.bySeq[seq]) {
					done = since
				}
			}
		}
		if done < lives[life].to {
			return done
		}
	}
	return never
}

// drained returns when all that the app had sent by end was confirmed. It does not wait for what is
// excused, or for what the app was made to forget before it heard.
func (w *worker) drained(end int64) int64 {
	done := end
	for i := range w.threads {
		t := &w.threads[i]
		for _, s := range t.remembered(t.lifeAt(end), end) {
			if s.Confirmed != never {
				done = max(done, s.Confirmed)
			} else if !w.ledgers[t.channel].excused.has(s.Seq) && slices.Contains(t.remembered(len(t.lives)-1, never), s) {
				return never
			}
		}
	}
	return done
}

// remembered returns the sends that had returned by a time, as far as the app knows in one life.
func (t *thread) remembered(life int, at int64) []*send {
	var sends []*send
	for _, events := range [][]event{t.lives[life].kept, t.fresh(life)} {
		for _, e := range events {
			if e.kind == returned && e.at <= at {
				sends = append(sends, t.sends[e.seq])
			}
		}
	}
	return sends
}

// live reports whether a phone with the given recoveries is not out at a send or soon after.
func live(recoveries []recovery, due int64) bool {
	for i := range recoveries {
		if r := &recoveries[i]; r.From <= due+liveHorizon && due <= r.CaughtUp {
			return false
		}
	}
	return true
}
