package history

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// ReadingTime is the least time for which an entry can be read before retention takes it.
	ReadingTime = time.Second
	// retryTime is how long an app has to notice that the disk can be read again.
	retryTime = 10 * time.Second
	// HeldMessages is how many unconfirmed messages Hold looks at. The log is trimmed from its start and later
	// messages cite later heads, so keeping the first cite that is still in the log keeps all the others.
	HeldMessages = 16
	// An idle channel is looked at trimsPerAge times within its age limit, and at least every rarestTrim. The
	// monotonic clock stops while a phone sleeps, so a longer wait could be many times longer than planned.
	trimsPerAge = 8
	rarestTrim  = 10 * time.Minute
	// spareFor is how long a confirmed message stays for a neighbour that lags: a full outbox takes 42 s to publish.
	spareFor = 45 * time.Second
	// A member asks whether others have its log once it has packed nothing for PackingPause, and every proveEvery
	// while it packs.
	PackingPause, proveEvery = time.Second, 10 * time.Second
	mostDoublings            = 4
)

// Trimmer decides what retention must leave in the log, whatever the limits are. It keeps two rules: the app
// gets time to read each entry, and whoever cites holds. Places in the log are the indexes of entries. The zero
// value is ready for use.
type Trimmer struct {
	// readable was the log's end at least ReadingTime ago, and nextReadable was its end at markedAt.
	readable, nextReadable uint64
	markedAt               mono.Time
	// proven is how far others have the log. The open proof began at provingAt, and ahead is a later one that may overtake it.
	proven      uint64
	open, ahead proof
	provingAt   mono.Time
	// replaced counts the proofs in a row that did not end, up to mostDoublings.
	replaced uint8
	// heldFor is the oldest unconfirmed message whose cites were last kept.
	heldFor wire.ID
	// spared holds the messages that stay for a neighbour, oldest first.
	spared   []spared
	shortRun shortRun
}

// proof shows that others have the log up to end, once all its pins are confirmed.
type proof struct {
	pins []wire.ID
	end  uint64
}

// confirm strikes a pin, and reports whether that was the last.
func (p *proof) confirm(id wire.ID) bool {
	before := len(p.pins)
	p.pins = slices.DeleteFunc(p.pins, func(pin wire.ID) bool { return pin == id })
	return before > 0 && len(p.pins) == 0
}

type spared struct {
	id    wire.ID
	since mono.Time
}

// Spare keeps messages for a while that were confirmed without a neighbour's receipt. That neighbour may only be
// slow, and the quicker ones may trim them at once.
func (t *Trimmer) Spare(now mono.Time, ids []wire.ID) {
	t.EndSparing(now, 0)
	for _, id := range ids {
		t.spared = append(t.spared, spared{id, now})
	}
}

// EndSparing lets go of the messages that have been spared for long enough. That is never longer than the age limit,
// if there is one, since all that follows them in the log stays too.
func (t *Trimmer) EndSparing(now mono.Time, ageLimit time.Duration) {
	longest := min(spareFor, cmp.Or(ageLimit, spareFor))
	t.spared = slices.DeleteFunc(t.spared, func(s spared) bool { return now.Sub(s.since) >= longest })
}

// Grace returns by how much an age limit is longer while the member offers old heads. Their ancestors are fetched from the
// newest, and would expire from the oldest.
func (h *History) Grace(ageLimit time.Duration) time.Duration {
	if len(h.oldHeads) == 0 {
		return 0
	}
	return min(spareFor, ageLimit/trimsPerAge)
}

// Unreadable notes that reads have been failing until now, so that the app has had no time to read any entry.
func (t *Trimmer) Unreadable(now mono.Time) {
	t.readable, t.nextReadable, t.markedAt = 0, 0, now.Add(retryTime-2*ReadingTime)
	t.shortRun.over = true
}

// Hold is what must stay in the log.
type Hold struct {
	// UpTo is the last entry that the app has had time to read.
	UpTo uint64
	// Keep must stay, with all that follows it in the log.
	Keep []wire.ID
}

// Hold returns what must stay in a log that ends at end. unconfirmed holds the member's oldest messages that can
// still be confirmed, up to HeldMessages. What they cite stays, since a reader that has forgotten it must fetch
// it again. The outbox serves the messages themselves.
func (t *Trimmer) Hold(now mono.Time, end uint64, unconfirmed []*wire.Message) Hold {
	if now.Sub(t.markedAt) >= ReadingTime {
		t.readable, t.nextReadable, t.markedAt = t.nextReadable, end, now
	}
	h := Hold{UpTo: t.readable}
	t.EndSparing(now, 0)
	for _, s := range t.spared {
		h.Keep = append(h.Keep, s.id)
	}
	t.heldFor = wire.ID{}
	for i, m := range unconfirmed {
		t.heldFor = unconfirmed[0].ID
		for _, dep := range m.Deps {
			if i == 0 || dep != unconfirmed[i-1].ID {
				h.Keep = append(h.Keep, dep)
			}
		}
	}
	return h
}

// ProofDue reports whether a member that last packed a bundle at that time should prove its log ahead of need. An age
// limit may be set, or entries come of age, while it is offline and nobody can be asked. One that is asking for receipts
// anyway does not wait for a pause, so that its bundles are proven when its messages are confirmed.
func (t *Trimmer) ProofDue(now, packedAt mono.Time, asking bool) bool {
	return packedAt >= t.provingAt && (asking || now.Sub(packedAt) >= PackingPause || now.Sub(t.provingAt) >= proveEvery)
}

// Proven returns how far other members have the log. Past it, this member's packed bundles and unconfirmed
// messages must stay.
func (t *Trimmer) Proven() uint64 { return t.proven }

// Prove starts to find out whether others have the log up to end, unless that is already under way. It returns
// the IDs to pin, which is to ask receipts for. Receipts for all heads prove the whole log.
func (t *Trimmer) Prove(now mono.Time, end uint64, heads []wire.ID) []wire.ID {
	switch at, stale := t.ReplaceAt(end); {
	case len(t.open.pins) == 0:
		t.replaced = 0
	case stale && at <= now:
		t.replaced = min(t.replaced+1, mostDoublings)
	default:
		return nil
	}
	t.open, t.ahead, t.provingAt = proof{slices.Clone(heads), end}, proof{}, now
	return heads
}

// ProveAhead is Prove for a member that cannot wait for the open proof to end: its app may put it to sleep as soon as its
// messages are confirmed. Only the latest such proof is kept.
func (t *Trimmer) ProveAhead(end uint64, heads []wire.ID) []wire.ID {
	if len(t.open.pins) == 0 || end <= max(t.open.end, t.ahead.end) {
		return nil
	}
	t.ahead = proof{slices.Clone(heads), end}
	return heads
}

// Pinned reports whether a proof waits for id.
func (t *Trimmer) Pinned(id wire.ID) bool {
	return slices.Contains(t.open.pins, id) || slices.Contains(t.ahead.pins, id)
}

// ReplaceAt returns when an open proof of a shorter log gives way to a new one, if there is such a proof. Nobody may be able to
// answer for its heads any more. Each waits twice as long as the last, so that slow neighbours finish one.
func (t *Trimmer) ReplaceAt(end uint64) (at mono.Time, stale bool) {
	return t.provingAt.Add(2 * proveEvery << t.replaced), len(t.open.pins) > 0 && end != t.open.end
}

// Confirmed notes that a message or a pin is confirmed, and reports whether less may have to stay now.
func (t *Trimmer) Confirmed(id wire.ID) bool {
	switch open, ahead := t.open.confirm(id), t.ahead.confirm(id); {
	case ahead:
		t.proven, t.open, t.ahead = t.ahead.end, proof{}, proof{}
	case open:
		t.proven, t.open, t.ahead, t.replaced = t.open.end, t.ahead, proof{}, 0
	default:
		return id == t.heldFor
	}
	return true
}

// Wait returns how soon time alone may let more go from a log that ends at end, or false if it cannot.
func (t *Trimmer) Wait(end uint64, ageLimit time.Duration) (time.Duration, bool) {
	if t.readable != end || len(t.spared) > 0 {
		return ReadingTime, true
	}
	return min(max(time.Second, ageLimit/trimsPerAge), rarestTrim), ageLimit > 0
}
