package preview

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// State describes a keeper's log at one moment. It begins every reply.
//
//	whole from | count, IDs (heads) | 0, or 1 and the records' digest[8]
type State struct {
	// Heads holds the heads on disk that the keeper can still serve, in ascending order.
	Heads []wire.ID
	// The keeper has had every ancestor of those from the height WholeFrom on.
	WholeFrom uint64
	// Records is the digest of an owned channel's records, or 0.
	Records uint64
}

// Compare orders logs by how far they have come. The highest heads decide first. A message that was written offline shows only in a lower one.
func (s *State) Compare(other *State) int {
	for i := 1; i <= min(len(s.Heads), len(other.Heads)); i++ {
		if order := cmp.Compare(s.Heads[len(s.Heads)-i].Height, other.Heads[len(other.Heads)-i].Height); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(s.Heads), len(other.Heads))
}

func (s *State) append(b []byte) []byte {
	b = appendFlag(wire.AppendIDs(binary.AppendUvarint(b, s.WholeFrom), s.Heads), s.Records != 0)
	if s.Records != 0 {
		b = binary.BigEndian.AppendUint64(b, s.Records)
	}
	return b
}

func readState(r *wire.Reader) State {
	s := State{WholeFrom: r.Uvarint(), Heads: r.IDs(nil, MaxHeads)}
	if r.Byte() == 1 {
		s.Records = r.Uint64()
	}
	return s
}

// Reply answers a Request.
//
//	state | 1 if it has a page: (a bit for each noted ID | edge | more | new | count, entries | count, sized records | mentions | any tally)
//	mentions   only in a summary: 1 if complete | count, IDs
//	entry   position | 1 if late + 2 if a repeat | arrived, in Unix milliseconds | length, the message as a solo bundle
type Reply struct {
	State
	// Found is false if the request asked for no page, or the log has no such position or message. The rest is then empty.
	Found bool
	// Covered holds those of the request's Noted that Heads follow.
	Covered []wire.ID
	// Entries are oldest first. Raws holds their messages, which the reader must parse and verify.
	Entries []store.Entry
	Raws    [][]byte
	// Edge is the position from which to go on in the same direction, and More is true if the log has entries beyond it.
	Edge store.Position
	More bool
	// For a Summary, New counts the messages that the member lacks, and Mentions lists those that mention it. If there is a Tally,
	// the member's Check fills them in. Otherwise they are the keeper's estimate.
	New      int
	Mentions Mentions
	Tally    *Tally
	// Passes holds the records that admit the entries' authors to an owned channel.
	Passes [][]byte
}

const entryLate, entryRepeat = 1, 2

func (p *Reply) append(b []byte, q *Request) []byte {
	if b = appendFlag(p.State.append(b), p.Found); !p.Found {
		return b
	}
	b = appendSubset(b, q.Noted, func(id wire.ID) bool { return slices.Contains(p.Covered, id) })
	b = binary.AppendUvarint(appendFlag(appendPosition(b, p.Edge), p.More), uint64(p.New))
	b = binary.AppendUvarint(b, uint64(len(p.Entries)))
	for _, e := range p.Entries {
		var marks byte
		if e.Late {
			marks |= entryLate
		}
		if e.Repeat {
			marks |= entryRepeat
		}
		b = binary.AppendUvarint(append(appendPosition(b, e.Position), marks), uint64(max(0, e.Arrived.UnixMilli())))
		b = appendSized(b, e.Message.Alone().Raw)
	}
	b = binary.AppendUvarint(b, uint64(len(p.Passes)))
	for _, raw := range p.Passes {
		b = appendSized(b, raw)
	}
	if q.Span == Summary {
		b = p.Mentions.append(b)
	}
	if p.Tally != nil {
		b = p.Tally.append(b)
	}
	return b
}

// ReadReply reads the answer to q. It leaves each entry's Message nil.
func ReadReply(r *wire.Reader, q *Request) *Reply {
	p := &Reply{State: readState(r), Found: r.Byte() == 1}
	if !p.Found {
		return p
	}
	p.Covered, p.Edge, p.More, p.New = readSubset(r, q.Noted), readPosition(r), r.Byte() == 1, r.Count(math.MaxInt32)
	for range r.Count(q.Limit) {
		position, marks := readPosition(r), r.Byte()
		e := store.Entry{Position: position, Late: marks&entryLate != 0, Repeat: marks&entryRepeat != 0}
		if millis := int64(min(r.Uvarint(), math.MaxInt64)); millis > 0 {
			e.Arrived = time.UnixMilli(millis)
		}
		p.Entries, p.Raws = append(p.Entries, e), append(p.Raws, r.Sized())
	}
	for range r.Count(r.Len()) {
		p.Passes = append(p.Passes, slices.Clone(r.Sized())) // a stored record must not hold the whole answer
	}
	if q.Span == Summary && r.Len() > 0 {
		p.Mentions = readMentions(r, MaxMentions)
	}
	if q.Enough > 0 && r.Len() > 0 {
		p.Tally = readTally(r)
	}
	return p
}

// Confirmation answers a list of IDs.
//
//	state | a bit for each ID
type Confirmation struct {
	State
	// Had holds those that are or were on the keeper's disk.
	Had []wire.ID
}

// ReadConfirmation reads the answer to a question about ids.
func ReadConfirmation(r *wire.Reader, ids []wire.ID) Confirmation {
	return Confirmation{readState(r), readSubset(r, ids)}
}

func appendSized(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}
