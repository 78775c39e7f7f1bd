package seat

import (
	"encoding/binary"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// The first bytes of requests. Those under FirstKind are a phone's.
const (
	FirstKind = 64

	kindPoll = FirstKind + iota - 1
	kindPublish
	kindStatus
	kindAcceptLoss
)

// poll asks a keeper what is new. Like a report, it may be followed by later fields.
//
//	0x40 | list's number | generation | cursor | count, channels[16] whose tickets are wanted
//	generation  count | salt[8]
type poll struct {
	list       uint64
	generation Generation
	cursor     uint64
	tickets    []wire.ChannelID
}

func (q poll) append() []byte {
	b := q.generation.append(binary.AppendUvarint([]byte{kindPoll}, q.list))
	b = appendCount(binary.AppendUvarint(b, q.cursor), q.tickets)
	for _, channel := range q.tickets {
		b = append(b, channel[:]...)
	}
	return b
}

func readPoll(r *wire.Reader) poll {
	q := poll{list: r.Uvarint(), generation: readGeneration(r), cursor: r.Uvarint()}
	q.tickets = make([]wire.ChannelID, r.Count(chasedAtOnce))
	for i := range q.tickets {
		r.Fill(q.tickets[i][:])
	}
	return q
}

// report answers a poll. If the two have different lists, it holds only the number, and the list if that is the newer.
//
//	list's number | length, list | count, { generation, silent[1] } | whole[8] | ready[8] | covers[8]
//	              | cursor | ended[1] | count, { channel[16], count, heads } | count, { length, ticket }
type report struct {
	list  uint64
	newer []byte
	// rumours has one for each keeper of the list.
	rumours []rumour
	standing
	cursor  uint64
	ended   bool
	entries []entry
	tickets [][]byte
}

// rumour is what one keeper knows of another, or of itself.
type rumour struct {
	generation Generation
	silent     bool
}

// standing holds the shards in which a keeper's disk is whole, in which it is ready, and in which it covers for the third.
type standing struct{ whole, ready, covers shardSet }

type entry struct {
	channel wire.ChannelID
	heads   []wire.ID
}

func (r report) append() []byte {
	b := append(appendCount(binary.AppendUvarint(nil, r.list), r.newer), r.newer...)
	b = appendCount(b, r.rumours)
	for _, heard := range r.rumours {
		b = appendFlag(heard.generation.append(b), heard.silent)
	}
	for _, set := range []shardSet{r.whole, r.ready, r.covers} {
		b = binary.BigEndian.AppendUint64(b, uint64(set))
	}
	b = appendCount(appendFlag(binary.AppendUvarint(b, r.cursor), r.ended), r.entries)
	for _, e := range r.entries {
		b = appendCount(append(b, e.channel[:]...), e.heads)
		for _, id := range e.heads {
			b = wire.AppendID(b, id)
		}
	}
	b = appendCount(b, r.tickets)
	for _, ticket := range r.tickets {
		b = append(appendCount(b, ticket), ticket...)
	}
	return b
}

func parseReport(data []byte) (_ report, ok bool) {
	r := wire.NewReader(data)
	got := report{list: r.Uvarint(), newer: r.Sized()}
	for range r.Count(fleet.MaxKeepers) {
		got.rumours = append(got.rumours, rumour{readGeneration(&r), r.Byte() != 0})
	}
	got.standing = standing{shardSet(r.Uint64()), shardSet(r.Uint64()), shardSet(r.Uint64())}
	got.cursor, got.ended = r.Uvarint(), r.Byte() != 0
	got.entries = make([]entry, r.Count(r.Len()/len(wire.ChannelID{})))
	for i := range got.entries {
		e := &got.entries[i]
		r.Fill(e.channel[:])
		for range r.Count(r.Len() / wire.HashSize) {
			e.heads = append(e.heads, r.ID())
		}
	}
	for range r.Count(chasedAtOnce) {
		got.tickets = append(got.tickets, r.Sized())
	}
	return got, r.Err() == nil
}

func readGeneration(r *wire.Reader) Generation { return Generation{r.Uvarint(), r.Uint64()} }

func appendCount[T any](b []byte, list []T) []byte { return binary.AppendUvarint(b, uint64(len(list))) }

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}
