package preview

import (
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/format/wire"
)

// Tally is one step of a count. It has a number for the messages above the member's Top, which the member cannot have. Anything lower
// is listed, since only the member knows whether it has that.
//
//	above | lowest | 0, or 1 and next and rest | 1 if complete | count, IDs (mentions) | count, listed
//	listed   ID | flags | a message's author, mark and date, or a bundle's chain, if the flags say so
type Tally struct {
	// Above counts the messages to show that the keeper has read in this step. None of them is under the height Lowest.
	Above  int
	Lowest uint64
	// Next is the record at which to go on, or zero at the end of the log. Rest estimates what the member lacks from there.
	Next wire.ID
	Rest int
	// Mentions holds those above Top, with one more than a summary lists if there are more.
	Mentions Mentions
	Listed   []Listed
}

// Listed is a message or a bundle that the member may lack.
type Listed struct {
	ID wire.ID
	// Counts is true of another author's message that an app would show, and Mentions if that mentions the member.
	Counts, Mentions bool
	// Open is true if the keeper has not looked at it, nor at what it cites. A member that lacks it must ask about it.
	Open bool
	// Under its Floor a member cannot go by IDs. So there a message comes with the fields by which a cut knows it, and a packed bundle with its chain.
	Header *wire.Message
	Chain  *wire.Chain
}

const listedCounts, listedMentions, listedOpen, listedHeader, listedFormat1, listedChain = 1, 2, 4, 8, 16, 32

func (t *Tally) append(b []byte) []byte {
	more := t.Next != wire.ID{}
	if b = appendFlag(binary.AppendUvarint(binary.AppendUvarint(b, uint64(t.Above)), t.Lowest), more); more {
		b = binary.AppendUvarint(wire.AppendID(b, t.Next), uint64(t.Rest))
	}
	b = binary.AppendUvarint(t.Mentions.append(b), uint64(len(t.Listed)))
	for i := range t.Listed {
		b = t.Listed[i].append(b)
	}
	return b
}

func readTally(r *wire.Reader) *Tally {
	t := &Tally{Above: r.Count(math.MaxInt32), Lowest: r.Uvarint()}
	if r.Byte() == 1 {
		t.Next, t.Rest = r.ID(), r.Count(math.MaxInt32)
	}
	t.Mentions = readMentions(r, MaxMentions+1)
	for range r.Count(r.Len() / wire.HashSize) {
		t.Listed = append(t.Listed, readListed(r))
	}
	return t
}

func (l *Listed) append(b []byte) []byte {
	m := l.Header
	b = append(wire.AppendID(b, l.ID), bit(l.Counts, listedCounts)|bit(l.Mentions, listedMentions)|bit(l.Open, listedOpen)|
		bit(m != nil, listedHeader)|bit(m != nil && m.Format1, listedFormat1)|bit(l.Chain != nil, listedChain))
	if m != nil {
		mark := m.Mark()
		b = binary.AppendUvarint(append(append(b, m.Author[:]...), mark[:]...), m.Date)
	}
	if l.Chain != nil {
		b = append(b, l.Chain[:]...)
	}
	return b
}

func readListed(r *wire.Reader) Listed {
	id, flags := r.ID(), r.Byte()
	l := Listed{ID: id, Counts: flags&listedCounts != 0, Mentions: flags&listedMentions != 0, Open: flags&listedOpen != 0}
	if flags&listedHeader != 0 {
		l.Header = &wire.Message{ID: id, Format1: flags&listedFormat1 != 0}
		r.Fill(l.Header.Author[:])
		r.Fill(l.Header.Nonce[:len(wire.FolderMark{})])
		l.Header.Date = r.Uvarint()
	}
	if flags&listedChain != 0 {
		l.Chain = new(wire.Chain)
		r.Fill(l.Chain[:])
	}
	return l
}

func bit(set bool, value byte) byte {
	if set {
		return value
	}
	return 0
}
