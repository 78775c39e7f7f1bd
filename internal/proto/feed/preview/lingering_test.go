package preview

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
)

func TestBriefHeadsCrowdOutNoLongOne(t *testing.T) {
	for _, length := range []uint64{Enough, 5000} {
		n, long := lingering{end: 1}, headSpan{wire.ID{Height: 1}, 0, 5000}
		n.add(long)
		for i := range uint64(2 * maxLingered) {
			n.add(headSpan{wire.ID{Height: 2 + i}, 5000 + i, 5000 + i + length})
		}
		kept := slices.Contains(n.at(100), long.id)
		if len(n.former) > maxLingered || kept != (length == Enough) || n.covers(100) != kept {
			t.Errorf("after heads that last %d entries, %d are noted; the first is: %v, and covered: %v", length, len(n.former), kept, n.covers(100))
		}
	}
}

// The keeper logs the other side of a partition just before the member falls asleep. That side begins with a mention, and nothing
// cites its end for 400 entries. The channel then goes on for so long that the note of that head is dropped.
func TestASummaryListsAMentionUnderAHeadWhoseNoteWasDropped(t *testing.T) {
	keeper, member := holdingstest.New(t), holdingstest.New(t)
	l, self := &Log{Channel: keeper.Channel, Store: keeper.Store}, wire.KeyOf(member.Key)
	author := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	write := func(count int, last *wire.Bundle, logs ...*holdingstest.Member) *wire.Bundle {
		for range count {
			last = wire.NewSolo(keeper.Channel, author, wire.Nonce{}, []wire.ID{last.ID}, nil)
			for _, m := range logs {
				m.Check(m.Store.Append(last))
			}
			if last.ID.Height%50 == 0 {
				keeper.Check(keeper.Store.Flush())
				l.NoteHeads()
			}
		}
		return last
	}
	root := wire.NewSolo(keeper.Channel, author, wire.Nonce{}, nil, nil)
	keeper.Check(keeper.Store.Append(root))
	member.Check(member.Store.Append(root))
	main := write(800, root, keeper, member)
	mentioning := wire.Draft{Deps: []wire.ID{root.ID}, Extensions: mention.Add(nil, keeper.Channel, []wire.Key{self})}.Sign(keeper.Channel, author)
	keeper.Check(keeper.Store.Append(mentioning))
	side := write(700, mentioning, keeper)
	main = write(400, write(20, main, keeper, member), keeper)
	keeper.Check(keeper.Store.Append(wire.NewSolo(keeper.Channel, author, wire.Nonce{}, ascending([]wire.ID{main.ID, side.ID}), nil)))
	keeper.Check(keeper.Store.Flush())
	member.Check(member.Store.Flush())
	l.NoteHeads()
	for i := range uint64(maxLingered) {
		l.lingering.add(headSpan{wire.ID{Height: 9000 + i}, 9000 + i, 9000 + i + Enough})
	}
	q := &Request{Span: Summary, Limit: 1, Landmarks: Landmarks(member.Store, self), Top: member.Store.Top(), Enough: Enough}
	check := NewCheck(*q, nil, func(l *Listed) bool { return !member.Store.Has(l.ID) })
	for ; q != nil; q = check.Next() {
		tally, err := l.tally(self, q)
		keeper.Check(err)
		check.Take(q, tally)
	}
	if _, mentions := check.result(); !slices.Equal(mentions.IDs, []wire.ID{mentioning.ID}) {
		t.Errorf("the mentions are %+v", mentions)
	}
}
