package mirror

import (
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// Both calls begin with replica.KindMirror and then their own kind. A reader ignores fields that follow those that it knows.
const (
	// kindInvitation asks a keeper to mirror the channel with a link secret. The answer is 1 if it does. A keeper of an
	// earlier release answers nothing.
	kindInvitation = iota + 1
	// kindReport is a mirror's call to a seat, which answers with its orders.
	kindReport
)

const (
	// maxAsked is how many keys one report asks about.
	maxAsked = 1024
	// maxRedacted is how many posts one answer names. A mirror that has missed more drops its whole window.
	maxRedacted = 4096
)

type invitation struct {
	link wire.Secret
	// heavy is true if the channel's readers take much at present, and have not only reserved it.
	heavy bool
}

func (q invitation) append() []byte {
	return append(append([]byte{replica.KindMirror, kindInvitation}, q.link[:]...), flag(q.heavy))
}

func readInvitation(r *wire.Reader) (q invitation) {
	r.Fill(q.link[:])
	q.heavy = r.Len() > 0 && r.Byte() == 1
	return q
}

// load is what a keeper sends, in bytes a second.
type load struct {
	// channel is what one channel takes or has reserved, all adds what the other channels take, and budget is what they may.
	channel, all, budget float64
	// followers counts the channel's standing reads.
	followers int
	// following is the part of channel that they take or have reserved.
	following float64
}

// report tells a seat how a mirror is doing.
type report struct {
	channel wire.ChannelID
	// started is true once the mirror has been told where to begin, and ready while it serves and is not leaving.
	started, ready bool
	load
	// heard says which of that seat's redactions the mirror has applied.
	heard mark
	// asked holds the keys that wait to read an owned channel.
	asked []wire.Key
}

// mark is a place in the sequence of the posts that one run of a seat has redacted.
type mark struct{ run, count uint64 }

func (m mark) append(b []byte) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, m.run), m.count)
}

func readMark(r *wire.Reader) mark { return mark{r.Uint64(), r.Uvarint()} }

func (q report) append() []byte {
	b := append(append([]byte{replica.KindMirror, kindReport}, q.channel[:]...), flag(q.started), flag(q.ready))
	for _, n := range []float64{q.load.channel, q.all, q.budget, float64(q.followers), q.following} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	b = binary.AppendUvarint(q.heard.append(b), uint64(len(q.asked)))
	for _, key := range q.asked {
		b = append(b, key[:]...)
	}
	return b
}

func readReport(r *wire.Reader) (q report) {
	r.Fill(q.channel[:])
	q.started, q.ready = r.Byte() == 1, r.Byte() == 1
	q.load = load{float64(r.Uvarint()), float64(r.Uvarint()), float64(r.Uvarint()), r.Count(math.MaxInt32), float64(r.Uvarint())}
	q.heard, q.asked = readMark(r), make([]wire.Key, r.Count(maxAsked))
	for i := range q.asked {
		r.Fill(q.asked[i][:])
	}
	return q
}

// orders answer a report. The seat has read all their fields in one step.
type orders struct {
	// refusal, unless 0, is why the seat cannot vouch for the rest. Only wanted counts then.
	refusal fleet.Refusal
	// wanted is true if the seat's roster needs the mirror, and first if the seat is the one that packs and has heard from all mirrors.
	wanted, first bool
	// A mirror that has not started begins after the height begin. The seat has trimmed under the height kept.
	begin, kept uint64
	// records changes with each record of an owned channel, joins aside, and again when that has taken effect on disk.
	// Erasing is true in between.
	records uint64
	erasing bool
	// redacted holds the posts from the report's mark up to this one. If whole is false, the seat cannot name them all.
	mark     mark
	redacted []wire.PostID
	whole    bool
	// verdicts holds 0 for each key of the report that may read, and otherwise the refusal.
	verdicts []byte
	// guide is what the seat tells its readers.
	guide []byte
	// top is the greatest height in the seat's log. Earlier releases leave it out.
	top uint64
}

func (o orders) append() []byte {
	b := []byte{byte(o.refusal), flag(o.wanted), flag(o.first), flag(o.erasing), flag(o.whole)}
	b = binary.BigEndian.AppendUint64(binary.AppendUvarint(binary.AppendUvarint(b, o.begin), o.kept), o.records)
	b = binary.AppendUvarint(o.mark.append(b), uint64(len(o.redacted)))
	for _, post := range o.redacted {
		b = append(b, post[:]...)
	}
	return binary.AppendUvarint(appendSized(appendSized(b, o.verdicts), o.guide), o.top)
}

func parseOrders(answer []byte) (o orders) {
	r := wire.NewReader(answer)
	o.refusal, o.wanted, o.first, o.erasing, o.whole = fleet.Refusal(r.Byte()), r.Byte() == 1, r.Byte() == 1, r.Byte() == 1, r.Byte() == 1
	o.begin, o.kept, o.records, o.mark = r.Height(), r.Height(), r.Uint64(), readMark(&r)
	o.redacted = make([]wire.PostID, r.Count(maxRedacted))
	for i := range o.redacted {
		r.Fill(o.redacted[i][:])
	}
	if o.verdicts, o.guide = r.Sized(), r.Sized(); r.Err() != nil { // the seat runs an earlier release
		return orders{refusal: fleet.NotUnderstood}
	}
	if r.Len() > 0 {
		o.top = r.Height()
	}
	return o
}

func appendSized(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}
