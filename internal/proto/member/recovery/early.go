package recovery

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
)

// An older copy may send before it learns what it is, and those messages may repeat heights of their chain. If its clock
// was set back too, or they have no date, readers take them for history. So it publishes them again in a packed bundle.

// Early holds what a member has sent until it knows whether it is such a copy. Its zero value holds nothing.
type Early struct {
	// sent ascends. The first savedBefore are from before the start.
	sent        []*wire.Bundle
	savedBefore int
	// undated is true if some of those may be from a release that dated no message.
	undated bool
	// topAtStart is the greatest height that the log had then. No message that the folder had sent and confirmed is higher.
	topAtStart uint64
	// wroteTo is the height of the last message since then, be it in sent or not.
	wroteTo uint64
	// citedAt holds, for those from before the start, the height of the lowest bundle that has come and cites or holds one.
	citedAt map[wire.ID]uint64
	// forgottenTop and forgottenDate are the greatest among the messages of their chain that the folder has forgotten.
	forgottenTop, forgottenDate uint64
}

// NewEarly takes the outbox and the top of the log at a start.
func NewEarly(saved []*wire.Bundle, top uint64, undated bool) Early {
	return Early{sent: saved, savedBefore: len(saved), undated: undated, topAtStart: top, citedAt: map[wire.ID]uint64{}}
}

// Len counts the messages.
func (e *Early) Len() int { return len(e.sent) }

// Add takes a new message.
func (e *Early) Add(b *wire.Bundle) { e.sent = append(e.sent, b) }

// Wrote takes every new message, also after the member has stopped adding them.
func (e *Early) Wrote(id wire.ID) { e.wroteTo = max(e.wroteTo, id.Height) }

// InChain reports whether m is of the chain of the early messages.
func (e *Early) InChain(m *wire.Message) bool {
	return len(e.sent) > 0 && m.Chain() == e.sent[0].Chain()
}

// Forgotten takes a message that the folder has sent and does not have.
func (e *Early) Forgotten(m *wire.Message) {
	if e.forgottenTop = max(e.forgottenTop, m.ID.Height); e.InChain(m) {
		e.forgottenDate = max(e.forgottenDate, m.Date)
	}
}

// Arrived takes a bundle that is new to the member.
func (e *Early) Arrived(b *wire.Bundle) {
	for _, id := range slices.Concat(b.Cites, b.Contents.Messages) {
		if _, saved := slices.BinarySearchFunc(e.sent[:e.savedBefore], id, func(own *wire.Bundle, id wire.ID) int { return own.ID.Compare(id) }); saved {
			e.citedAt[id] = min(cmp.Or(e.citedAt[id], b.ID.Height), b.ID.Height)
		}
	}
}

// Outrun reports whether a borrowed cut shows that the chain has gone further than this folder knows. That is all that is
// left of history that nobody keeps.
func (e *Early) Outrun(borrowed cut.Cut) bool {
	if len(e.sent) == 0 {
		return false
	}
	last := e.sent[len(e.sent)-1]
	outrun := borrowed.Covers(last.Chain(), max(last.ID.Height, e.topAtStart, e.wroteTo)+1)
	if outrun && len(e.sent) > e.savedBefore {
		e.forgottenDate = max(e.forgottenDate, borrowed.Latest(last.Chain()))
	}
	return outrun
}

// Unshared returns the messages without those that were in the outbox when the copy was made. The folder went on to
// deliver those, so they are cited no higher than its later messages.
func (e *Early) Unshared() []*wire.Bundle {
	for i, b := range slices.Backward(e.sent) {
		if at, cited := e.citedAt[b.ID]; cited && at <= e.forgottenTop {
			return e.sent[i+1:]
		}
	}
	return e.sent
}

// MayRepeat reports whether the date of an early message does not show it to be new. This release leaves out the date only
// while it follows a stream, and so repeats no height.
func (e *Early) MayRepeat(b *wire.Bundle) bool {
	date := b.Messages[0].Date
	return date == 0 && e.undated || date > 0 && date <= e.forgottenDate
}

// Fitting returns how many of the messages go in one packed bundle, with room to spare for its parents. Readers report
// all that they have trimmed of a bundle that may repeat, so it holds only such messages, or none.
func (e *Early) Fitting(messages []*wire.Bundle) (count int) {
	bytes, cites := 0, 0
	for _, b := range messages[:min(len(messages), wire.MaxMessages)] {
		bytes, cites = bytes+len(b.Raw), cites+len(b.Cites)
		if count > 0 && (bytes > wire.MaxBundle/4 || cites > wire.MaxCites/2 || e.MayRepeat(b) != e.MayRepeat(messages[0])) {
			break
		}
		count++
	}
	return count
}
