package feed

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// In a busy channel a reader gets its bytes from the keepers that a guide names, which this file calls mirrors, though seats may be
// among them. Only the seats' heads say what it lacks. Whatever a mirror does not bring, the reader asks a seat for.

const (
	// A reader that has found mirrorTries busy waits for those, and turns to helpers. A crowd that asked the three seats too would swamp them.
	// It asks one more for each widenEvery that it has been behind, and the seats once no mirror is left.
	mirrorTries, widenEvery = 3, 15 * time.Second
	// A mirror that has failed or is full is left alone for shunFor. After maxFailures in a row, all are for directFor.
	shunFor, maxFailures, directFor = 5 * time.Second, 3, 2 * time.Second
	// Two keepers' guides may differ for a moment. So a reader moves to a better mirror at most every moveEvery.
	moveEvery = time.Second
	// A reader that has been turned away reads again after fullPause, so that it stays up to date while it links. If the fleet has
	// room, it tries one other keeper at once. A member that is short of CPU puts off linking, so the pause doubles while
	// nothing is new, up to longestFullPause. Its watch tells it of news.
	fullPause, longestFullPause = 300 * time.Millisecond, 10 * time.Second
)

type mirroring struct {
	// Leaf is true for a member that would rather follow a keeper, even if the fleet has no room for others.
	Leaf bool
	// mirrors holds them in the reader's order of preference. It stays with chosen, unless that is nil, for as long as that serves.
	mirrors []*holder
	chosen  *holder
	// moves is true if a better one is new. It does not leave its own for that before moveAt.
	moves  bool
	moveAt mono.Time
	// leaveLateAt is when it may next leave one for being late, and turnedAt when one last turned it away.
	leaveLateAt, turnedAt mono.Time
	// turnedWith is the last bundle of the log at that time, and turnedPause the last pause.
	turnedWith  wire.ID
	turnedPause time.Duration
	// eager is true if a mirror is to be read before any seat has named its heads.
	eager bool
	// misplaced, unless nil, is a read that began before the reader knew of mirrors.
	misplaced *read
	// shunnedMirror is the last that has not brought what it should, or nil.
	shunnedMirror *holder
	// failures counts the reads from mirrors that have failed in a row. No mirror is asked before directUntil.
	failures    int
	directUntil mono.Time
	// grownAt is when a mirror's bytes last added to the log, or to a long bundle that it lacks.
	grownAt mono.Time
	// beats is true while the present stream does.
	beats    bool
	approach approach
}

// SetMirrors takes the keepers to read from, best first. The reader moves only if its own has gone, or a better one is new.
func (r *Reader) SetMirrors(now mono.Time, keepers []fleet.Keeper) {
	before := r.mirrors
	r.mirrors = nil
	for i, k := range keepers {
		if at := slices.IndexFunc(before, func(h *holder) bool { return h.Keeper == k }); at >= 0 {
			r.mirrors = append(r.mirrors, before[at])
			continue
		}
		r.mirrors = append(r.mirrors, &holder{Keeper: k, mirror: true})
		if i == 0 {
			r.moves = r.chosen != nil
		}
	}
	if !slices.Contains(r.mirrors, r.chosen) {
		r.chosen = nil
	}
	if d := r.read; d != nil && d.holder.mirror && !d.flows && !slices.Contains(r.mirrors, d.holder) {
		r.closeRead()
	}
	if d := r.read; d != nil && len(before) == 0 && len(keepers) > 0 && d.holder.Keeper != keepers[0] {
		r.misplaced = d
	}
	if !slices.Equal(before, r.mirrors) {
		r.wake(now)
	}
}

// Anticipate has the best mirror read at once. That saves a phone which wakes in a busy channel the round trip of its look.
func (r *Reader) Anticipate() { r.eager = true }

// bestMirror returns the one to read from now, or nil.
func (r *Reader) bestMirror(now mono.Time) *holder {
	if now < r.directUntil {
		return nil
	}
	if r.moves && now >= r.moveAt {
		r.chosen, r.moves, r.moveAt = nil, false, now.Add(moveEvery)
	}
	if h := r.chosen; h != nil && now >= h.restUntil && !r.failing(h) {
		return h
	}
	busy := 0
	for _, h := range r.mirrors {
		switch {
		case now >= h.restUntil && !r.failing(h):
			r.chosen = h
			return h
		case now < h.restUntil && h.busy:
			if busy, r.due = busy+1, min(r.due, h.restUntil); busy == r.tries(now) {
				return nil
			}
		}
	}
	return nil
}

// tries returns how many busy mirrors are enough to wait for.
func (r *Reader) tries(now mono.Time) int { return mirrorTries + int(r.Lag(now)/widenEvery) }

// mirrorsAreBusy reports whether the reader is to wait for those that have said so.
func (r *Reader) mirrorsAreBusy(now mono.Time) bool {
	busy := 0
	for _, h := range r.mirrors {
		if h.busy && now < h.restUntil {
			busy++
		}
	}
	return busy >= r.tries(now) && now >= r.directUntil && r.bestMirror(now) == nil
}

// mirrorFor returns a mirror that may have what the seats have named, or nil. Seat is the one that would be read, or nil if all are busy.
func (r *Reader) mirrorFor(now mono.Time, seat *holder, gaps []wire.ID) *holder {
	h := r.bestMirror(now)
	if h == nil {
		return nil
	}
	for _, k := range r.keepers {
		if k == seat || seat == nil && k.busy {
			h.heads = k.heads
		}
	}
	wants := r.wantsOf(h, gaps)
	tried := func(id wire.ID) bool { return h.asked[id] }
	if len(h.asked) > maxSkipped {
		h.asked = nil
	}
	if len(wants) == 0 || slices.ContainsFunc(wants, tried) || len(gaps) > 0 && gaps[0].Height < r.config.Member.FetchFrom() {
		return nil
	}
	return h
}

// toFollow returns the holder whose stream is to stay open, or nil.
func (r *Reader) toFollow(now mono.Time) *holder {
	if r.followed == nil && !r.eager {
		return nil
	}
	if r.eager = false; r.followed == nil && r.read != nil {
		return nil
	}
	if h := r.bestMirror(now); h != nil {
		return h
	}
	return r.followed
}

// noteGrowth follows a batch that has added to the log.
func (r *Reader) noteGrowth(now mono.Time, d *read) {
	if r.silences = 0; d.holder.mirror {
		r.failures, r.grownAt = 0, now
	}
}

// watchMirror ends a read that its keeper has turned away, or that should go to another mirror.
func (r *Reader) watchMirror(now mono.Time) {
	d := r.read
	switch {
	case d == nil:
	case d.full:
		r.closeRead()
		if d.holder.busy = false; !r.Roomy || now.Sub(r.turnedAt) < fullPause {
			r.pauseAfterFull(now)
		}
		r.turnedAt = now
		if d.holder.mirror {
			d.holder.restUntil = now.Add(shunFor)
		}
	case d == r.misplaced && !d.atEnd && d.atEndAt == 0:
		r.closeRead()
	case !d.holder.mirror:
	case r.leavesLate(now, d):
		r.leaveLateAt = now.Add(leaveLateEvery)
		r.ShunMirror(now)
	}
}

func (r *Reader) pauseAfterFull(now mono.Time) {
	if latest := r.latest(); latest != r.turnedWith {
		r.turnedWith, r.turnedPause = latest, 0
	}
	r.turnedPause = max(backoff.Next(r.turnedPause, longestFullPause), fullPause)
	r.followAt = now.Add(r.turnedPause)
}

// ShunMirror leaves the mirror that is being read, since that has not brought what it should. It reports whether there is one.
func (r *Reader) ShunMirror(now mono.Time) bool {
	d := r.read
	if d == nil || !d.holder.mirror {
		return false
	}
	r.closeRead()
	r.shunnedMirror = d.holder
	r.mirrorFailed(now, d.holder)
	r.wake(now)
	return true
}

func (r *Reader) mirrorFailed(now mono.Time, h *holder) {
	h.busy, h.restUntil = false, now.Add(shunFor)
	if r.failures++; r.failures >= maxFailures {
		r.failures, r.directUntil = 0, now.Add(directFor)
	}
}

// mirrorRefused takes a refusal that is neither for being busy, nor a request to ask again.
func (r *Reader) mirrorRefused(now mono.Time, h *holder, why Refusal) {
	if r.mirrorFailed(now, h); !why.Passing { // the others would say the same
		r.directUntil = now.Add(directFor)
	}
}

// FailedMirror returns the one whose read has last failed, if that is still among them.
func (r *Reader) FailedMirror() (_ fleet.Keeper, failed bool) {
	if !slices.Contains(r.mirrors, r.shunnedMirror) {
		return fleet.Keeper{}, false
	}
	return r.shunnedMirror.Keeper, true
}

// HasMirrors reports whether SetMirrors has named any since the last Stop.
func (r *Reader) HasMirrors() bool { return len(r.mirrors) > 0 }
