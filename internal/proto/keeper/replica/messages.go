package replica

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
	// KindRoom is package keeper's: a channel and a token, which a sibling answers with its refusal.
	KindRoom
	// KindHandOn is package keeper's too: a keeper that is off the list hands on a part of an owned channel.
	KindHandOn
	// KindMirror is package mirror's: an invitation to mirror a channel, or a mirror's report.
	KindMirror
	// KindAges is package keeper's: some messages, of which a sibling says whether they have expired.
	KindAges
)

// poll asks a keeper what is new. Like a report, it may be followed by later fields.
//
//	0x40 | list's number | generation | cursor | count, { channel[16], height, count, IDs } | questions
//	questions   count, { channel[16], length, a question about its metadata }
//	generation  count | salt[8]
type poll struct {
	list       uint64
	generation Generation
	cursor     uint64
	wants      []Want
	questions  []metadataMessage
}

// metadataMessage is a question or an answer of package metadata.
type metadataMessage struct {
	channel wire.ChannelID
	body    []byte
}

func appendMetadataMessage(b []byte, list []metadataMessage) []byte {
	b = appendCount(b, list)
	for _, a := range list {
		b = appendSized(append(b, a.channel[:]...), a.body)
	}
	return b
}

func readMetadataMessage(r *wire.Reader) (list []metadataMessage) {
	for range r.Count(chasedAtOnce) {
		list = append(list, metadataMessage{readChannel(r), r.Sized()})
	}
	return list
}

func (q poll) append() []byte {
	b := q.generation.append(binary.AppendUvarint([]byte{kindPoll}, q.list))
	b = appendCount(binary.AppendUvarint(b, q.cursor), q.wants)
	for _, w := range q.wants {
		b = wire.AppendIDs(binary.AppendUvarint(append(b, w.Channel[:]...), w.Above), w.IDs)
	}
	return appendMetadataMessage(b, q.questions)
}

func readPoll(r *wire.Reader) poll {
	q := poll{list: r.Uvarint(), generation: readGeneration(r), cursor: r.Uvarint()}
	for range r.Count(chasedAtOnce) {
		q.wants = append(q.wants, Want{readChannel(r), r.Uvarint(), readIDs(r)})
	}
	if r.Len() > 0 {
		q.questions = readMetadataMessage(r)
	}
	return q
}

// report answers a poll. If the two have different lists, it holds only the number, and the list if that is the newer.
// The first release leaves out the last three lines, and a poll's questions. Later ones may leave out the last two, or the last.
//
//	list's number | length, list | count, { generation, silent[1] } | whole[8] | ready[8] | covers[8]
//	              | cursor | ended[1] | count, { channel[16], count, heads }
//	              | count, { channel[16], length, ticket, count, { length, bundle }, count, expired IDs }
//	              | abreast[8] | unused[1] | for each channel with heads above: its metadata's digest[8] | answers, laid out like questions
//	              | for each channel with heads above: count, damaged IDs
//	              | for each channel with bundles above: length, the cut of its expired history
type report struct {
	list  uint64
	newer []byte
	// rumours has one for each keeper of the list. A caller that may be a former run of its keeper gets only the sender's own.
	rumours []rumour
	standing
	cursor  uint64
	ended   bool
	entries []entry
	parcels []parcel
	answers []metadataMessage
}

// parcel answers a Want.
type parcel struct {
	channel wire.ChannelID
	ticket  []byte
	bundles [][]byte
	expired []wire.ID
	// cut describes the history under the expired IDs, or is empty.
	cut []byte
}

func (p parcel) size() int {
	size := len(p.ticket) + len(p.cut) + len(p.expired)*(wire.HashSize+4)
	for _, raw := range p.bundles {
		size += len(raw)
	}
	return size
}

// rumour is what one keeper knows of another, or of itself.
type rumour struct {
	generation Generation
	silent     bool
}

// standing holds the shards in which a keeper's disk is whole, in which it is ready, in which it covers for the third, and in which it is abreast.
type standing struct {
	whole, ready, covers, abreast shardSet
	// unused is that of its record.
	unused bool
	// unopened holds the shards in which it is not whole only because it has yet to open a channel.
	unopened shardSet
	// catchingUp holds the shards of which Seats.catchesUp is true.
	catchingUp shardSet
}

type entry struct {
	channel wire.ChannelID
	heads   []wire.ID
	// metadata is the digest of that, or 0.
	metadata uint64
	// damaged holds the highest IDs whose records the keeper cannot supply: see Host.Damaged.
	damaged []wire.ID
}

func (r report) append() []byte {
	b := appendSized(binary.AppendUvarint(nil, r.list), r.newer)
	b = appendCount(b, r.rumours)
	for _, heard := range r.rumours {
		b = appendFlag(heard.generation.append(b), heard.silent)
	}
	for _, set := range []shardSet{r.whole, r.ready, r.covers} {
		b = binary.BigEndian.AppendUint64(b, uint64(set))
	}
	b = appendCount(appendFlag(binary.AppendUvarint(b, r.cursor), r.ended), r.entries)
	for _, e := range r.entries {
		b = wire.AppendIDs(append(b, e.channel[:]...), e.heads)
	}
	b = appendCount(b, r.parcels)
	for _, p := range r.parcels {
		b = appendCount(appendSized(append(b, p.channel[:]...), p.ticket), p.bundles)
		for _, raw := range p.bundles {
			b = appendSized(b, raw)
		}
		b = wire.AppendIDs(b, p.expired)
	}
	b = appendFlag(binary.BigEndian.AppendUint64(b, uint64(r.abreast)), r.unused)
	for _, e := range r.entries {
		b = binary.BigEndian.AppendUint64(b, e.metadata)
	}
	b = appendMetadataMessage(b, r.answers)
	for _, e := range r.entries {
		b = wire.AppendIDs(b, e.damaged)
	}
	for _, p := range r.parcels {
		b = appendSized(b, p.cut)
	}
	if r.unopened|r.catchingUp != 0 {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(r.unopened)), uint64(r.catchingUp))
	}
	return b
}

func parseReport(data []byte) (_ report, ok bool) {
	r := wire.NewReader(data)
	got := report{list: r.Uvarint(), newer: r.Sized()}
	for range r.Count(fleet.MaxKeepers) {
		got.rumours = append(got.rumours, rumour{readGeneration(&r), r.Byte() != 0})
	}
	got.standing = standing{whole: shardSet(r.Uint64()), ready: shardSet(r.Uint64()), covers: shardSet(r.Uint64())}
	got.cursor, got.ended = r.Uvarint(), r.Byte() != 0
	for range r.Count(r.Len() / len(wire.ChannelID{})) {
		got.entries = append(got.entries, entry{channel: readChannel(&r), heads: readIDs(&r)})
	}
	for range r.Count(chasedAtOnce) {
		p := parcel{channel: readChannel(&r), ticket: r.Sized()}
		for range r.Count(r.Len() / len(wire.Signature{})) {
			p.bundles = append(p.bundles, r.Sized())
		}
		p.expired = readIDs(&r)
		got.parcels = append(got.parcels, p)
	}
	if got.abreast = got.ready; r.Len() > 0 {
		got.abreast, got.unused = shardSet(r.Uint64()), r.Byte() != 0
		for i := range got.entries {
			got.entries[i].metadata = r.Uint64()
		}
		got.answers = readMetadataMessage(&r)
	}
	if r.Len() > 0 {
		for i := range got.entries {
			got.entries[i].damaged = readIDs(&r)
		}
	}
	if r.Len() > 0 {
		for i := range got.parcels {
			got.parcels[i].cut = r.Sized()
		}
	}
	if r.Len() > 0 {
		got.unopened, got.catchingUp = shardSet(r.Uint64()), shardSet(r.Uint64())
	}
	return got, r.Err() == nil
}

func readGeneration(r *wire.Reader) Generation { return Generation{r.Uvarint(), r.Uint64()} }

func appendCount[T any](b []byte, list []T) []byte { return binary.AppendUvarint(b, uint64(len(list))) }

func readChannel(r *wire.Reader) (channel wire.ChannelID) {
	r.Fill(channel[:])
	return channel
}

func readIDs(r *wire.Reader) []wire.ID { return r.IDs(nil, r.Len()/wire.HashSize) }

func appendSized(b, data []byte) []byte { return append(appendCount(b, data), data...) }

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}
