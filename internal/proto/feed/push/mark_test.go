package push

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func (*conferee) Full() bool       { return false }
func (*conferee) Had(wire.ID) bool { return true }

func newPusher() *Pusher {
	c := new(conferee)
	return New(1, c, NewSender(c, new(offload.Queue)), nil)
}

func row(serial uint64, endpoint string, mark Mark) []byte {
	return Subscription{Serial: serial, Target: mark.On(Target{Endpoint: endpoint})}.Append(nil)
}

func TestRowsMeanTheSameInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for want, rows := range map[string][][]byte{
		"bc": {row(10, "a", Mark{}), row(20, "b", Mark{Unit: 1, Successor: fleet.SumOf("a")}), row(30, "c", Mark{Unit: 2})},
		"a":  {row(10, "a", Mark{}), row(20, "b", Mark{Unit: 1}), row(30, "", Mark{Unit: 1, Successor: fleet.SumOf("z")})},
		"c":  {row(10, "a", Mark{}), row(30, "", Mark{Unit: 2, Successor: fleet.AnyEndpoint}), row(40, "c", Mark{Unit: 3})},
		"b":  {row(10, "b", Mark{Unit: 1}), row(20, "b", Mark{Unit: 2}), row(30, "c", Mark{Unit: 3, Muted: true})},
	} {
		for range 20 {
			random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			p, got := newPusher(), []byte{}
			p.TakeRows(1, slices.Concat(rows...))
			for _, row := range p.table.rows {
				if row.loud() {
					got = append(got, row.target.Endpoint...)
				}
			}
			if slices.Sort(got); string(got) != want {
				t.Fatalf("it pushes to %q, and not %q", got, want)
			}
		}
	}
}

func TestASiblingThatKnowsNoMarksIsShownEachKeysLatestRow(t *testing.T) {
	p, old, latest := newPusher(), newPusher(), row(20, "b", Mark{Unit: 2})
	p.TakeRows(1, slices.Concat(latest, row(10, "a", Mark{Unit: 1})))
	old.TakeRows(1, latest)
	if got := p.Confer(1, 1, append([]byte{askRows, 0}, make([]byte, 8*buckets)...)); !slices.Equal(got[1:], latest) {
		t.Errorf("it is sent %q", got)
	}
	question := wire.AppendIDs(binary.BigEndian.AppendUint64([]byte{askStage}, old.table.digest(allRows)), nil)
	if got := p.Confer(1, 1, question); !slices.Equal(got[1:9], question[1:9]) {
		t.Error("the tables differ for good")
	}
}

func FuzzCalls(f *testing.F) {
	f.Add(row(1, "a", Mark{}), row(9, "b", Mark{Unit: 1, Successor: fleet.AnyEndpoint}))
	f.Add(row(1, "a", Mark{Unit: 2}), []byte{askUnheeded})
	f.Fuzz(func(t *testing.T, rows, call []byte) {
		p := newPusher()
		p.TakeRows(1, rows)
		p.Subscribe(1, wire.Key{}, call, func(Answer) {})
		p.Amend(1, wire.Key{}, call, func(Answer) {})
		p.Confer(1, 1, call)
		p.askUnheeded(1, 1, 1)
		p.channel.(*conferee).answer(1, call)
		p.askStage(1, 1, 1)
		p.channel.(*conferee).answer(1, call)
		var sum uint64
		for _, row := range p.table.rows {
			sum ^= row.hash
		}
		if sum != p.Digest() {
			t.Error("the digest is not that of the rows")
		}
	})
}

// filing is a keeper that remembers its file.
type filing struct {
	conferee
	file [][]byte
}

func (f *filing) Save(rows [][]byte, _ bool, _ func(mono.Time, error)) { f.file = rows }

func TestAnOlderKeepersFileYieldsOnlyEachKeysLatestRow(t *testing.T) {
	rows, f := [][]byte{row(10, "a", Mark{}), row(20, "b", Mark{Unit: 1})}, new(filing)
	if p := New(1, f, nil, rows); len(p.table.rows) != 1 || p.table.rows[0].target.Endpoint != "b" {
		t.Errorf("an older keeper's file yields %d rows", len(p.table.rows))
	}
	New(1, f, nil, nil).TakeRows(1, slices.Concat(rows...))
	if p := New(1, f, nil, f.file); len(p.table.rows) != 2 {
		t.Errorf("its own file yields %d rows", len(p.table.rows))
	}
}
