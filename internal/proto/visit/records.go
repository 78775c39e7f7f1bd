package visit

import (
	"bytes"
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// In an owned channel a keeper names the digest of its records with its heads. If the visitor's differs, a look waits until
// each has what the other had. The visitor asks, the keeper answers and asks back, and the visitor's next question brings that answer.

// storingPause is how soon a keeper that is still writing records is asked again.
const storingPause = 20 * time.Millisecond

// Papers is a member's records. A papers.Exchange implements it.
type Papers interface {
	Digest() uint64
	Credentials() []byte
	Question(compare bool) []byte
	Answer(question []byte) []byte
	TakeAnswer(now mono.Time, answer []byte) (brought, whole bool, digest uint64)
}

// records holds, by seat, the digest of a keeper's records, or 0 once the two have the same.
type records [fleet.Seats]uint64

type recording struct {
	// announced is what watches have named.
	announced records
	// own is the member's digest as of the last answer, or 0.
	own      uint64
	question *session.Call
	askAt    mono.Time
	// counter, unless nil, is the question of the keeper in that seat.
	counter     []byte
	counterSeat int
	// inVain counts the last answers that brought nothing.
	inVain int
	// shown is the credentials that were sent to the keepers. A look waits for the calls in showing.
	shown   []byte
	showing [fleet.Seats]*session.Call
}

func (v *Visitor) allRecords() []*records {
	all := []*records{&v.announced}
	for _, r := range v.rounds {
		all = append(all, &r.records)
	}
	if v.deposit != nil {
		all = append(all, &v.deposit.records)
	}
	return all
}

// differing returns a seat whose keeper has yet to compare with the member, and its digest, or 0.
func (v *Visitor) differing(own uint64) (seat int, digest uint64) {
	for _, r := range v.allRecords() {
		for i, named := range r {
			if named == own {
				r[i] = 0
			} else if named != 0 && !v.failing(i) && (digest == 0 || i == v.counterSeat) {
				seat, digest = i, named
			}
		}
	}
	return seat, digest
}

func (v *Visitor) stopRecording() {
	v.Sessions.Cancel(v.question)
	for _, call := range v.showing {
		v.Sessions.Cancel(call)
	}
	v.recording = recording{}
}

// show hands the member's credentials to each keeper once in a wake, since digests leave out joins.
func (v *Visitor) show(now mono.Time, credentials []byte) {
	if bytes.Equal(credentials, v.shown) {
		return
	}
	v.shown = credentials
	for seat, call := range v.showing {
		v.Sessions.Cancel(call)
		v.showing[seat] = v.ask(now, seat, kindRecords, appendSized([]byte{0}, credentials), func(mono.Time, standing, *wire.Reader) { v.showing[seat] = nil })
	}
}

func (v *Visitor) tickRecords(now mono.Time) {
	papers := v.member.Papers()
	if papers == nil {
		return
	}
	v.show(now, papers.Credentials())
	if v.own != 0 && v.own != papers.Digest() && v.current { // the app has signed one
		v.want(now)
	}
	v.own = papers.Digest()
	seat, named := v.differing(v.own)
	if now < v.askAt {
		v.tickBy(v.askAt)
	}
	if v.question != nil && !v.Sessions.Failing(v.question.To) || v.inVain >= fleet.Seats || now < v.askAt {
		return
	}
	v.Sessions.Cancel(v.question)
	question := papers.Question(named != 0)
	if v.question = nil; question == nil {
		return
	}
	if named == 0 {
		seat = (v.namedBy + v.inVain) % fleet.Seats
		for i := 1; i < fleet.Seats && v.failing(seat); i++ {
			seat = (seat + 1) % fleet.Seats
		}
	}
	var gift []byte
	if v.counter != nil && v.counterSeat == seat && named != 0 {
		gift = papers.Answer(v.counter)
	}
	v.question = v.ask(now, seat, kindRecords, append(appendSized([]byte{flag(named != 0)}, gift), question...), func(now mono.Time, _ standing, rest *wire.Reader) {
		unsaved, took, counter := rest.Byte() == 1, rest.Byte() == 1, rest.Sized()
		brought, whole, theirs := papers.TakeAnswer(now, rest.Bytes(rest.Len()))
		v.question, v.own, v.counter, v.counterSeat = nil, papers.Digest(), nil, seat
		switch v.inVain++; {
		case !whole || named == 0:
		case unsaved:
			v.inVain, v.askAt = 0, now.Add(storingPause)
		case theirs != v.own && (gift == nil || took):
			v.inVain, v.counter = 0, counter
		default: // they may differ for good in what each has refused
			v.inVain = 0
			for _, r := range v.allRecords() {
				if r[seat] == named {
					r[seat] = 0
				}
			}
		}
		if brought {
			v.inVain = 0
			for i := range v.sources { // an erased bundle is refused until its records have come
				v.sources[i].tried = nil
			}
		}
		v.summoned = v.summoned || v.inVain >= fleet.Seats
	})
}

func appendSized(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

// records answers whether the keeper is still writing, whether it took any of the gift, its own question, and the answer.
func (d *Desk) records(now mono.Time, papers Papers, compare bool, gift, question []byte) []byte {
	took, _, _ := papers.TakeAnswer(now, gift)
	d.shelf.Touch()
	var counter []byte
	if compare {
		counter = papers.Question(true)
	}
	return append(appendSized([]byte{flag(d.shelf.StoresRecords()), flag(took)}, counter), papers.Answer(question)...)
}
