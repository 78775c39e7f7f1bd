package folder

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// maxKeptApart bounds both the earlier spans of a Kept, and its single IDs.
const maxKeptApart = 256

// Kept says which of the member's own messages the keepers have given receipts for. Its lists are never changed in place.
type Kept struct {
	// All the folder's messages under Mark are kept within the span, and within those in Earlier, which ascend.
	// A new span begins above each ID that the keepers have passed.
	Mark wire.FolderMark `json:"mark"`
	Span
	Earlier []Span `json:"earlier,omitempty"`
	// Apart holds the latest that are in no span, such as those of another mark.
	Apart []wire.ID `json:"apart,omitempty"`
	// Last is the one of the latest receipts.
	Last wire.ID `json:"last,omitzero"`
}

// Span holds the heights from one up to another.
type Span struct {
	From uint64 `json:"from,omitempty"`
	UpTo uint64 `json:"up_to"`
}

// LastRun returns the messages that the latest receipts were for.
func (k Kept) LastRun() ConfirmedRun {
	if k.UpTo == k.Last.Height && !slices.Contains(k.Apart, k.Last) {
		return ConfirmedRun{From: k.From, Last: k.Last}
	}
	return ConfirmedRun{From: k.Last.Height, Last: k.Last}
}

// Covers reports whether m, which this folder's key has signed, is in a span.
func (k Kept) Covers(m *wire.Message) bool {
	has := func(s Span) bool { return s.From <= m.ID.Height && m.ID.Height <= s.UpTo }
	return m.Mark() == k.Mark && (has(k.Span) || slices.ContainsFunc(k.Earlier, has))
}

// With adds a message that is kept with all that it follows down to a height.
func (k Kept) With(m *wire.Message, from uint64) Kept {
	if m.Mark() != k.Mark {
		k.Mark, k.Span, k.Earlier = m.Mark(), Span{}, nil
	}
	added := Span{min(from, m.ID.Height), m.ID.Height}
	var lower, higher []Span
	for _, s := range append(slices.Clip(k.Earlier), k.Span) {
		switch {
		case s.UpTo == 0:
		case s.UpTo+1 < added.From:
			lower = append(lower, s)
		case added.UpTo+1 < s.From:
			higher = append(higher, s)
		default:
			added = Span{min(added.From, s.From), max(added.UpTo, s.UpTo)}
		}
	}
	all := slices.Concat(lower, []Span{added}, higher)
	last := len(all) - 1
	k.Earlier, k.Span, k.Last = all[max(0, last-maxKeptApart):last], all[last], m.ID
	return k
}

// WithApart adds one message alone.
func (k Kept) WithApart(id wire.ID) Kept {
	k.Apart, k.Last = slices.Concat(k.Apart[max(0, len(k.Apart)+1-maxKeptApart):], []wire.ID{id}), id
	return k
}
