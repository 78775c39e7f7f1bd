package rpc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// In an owned channel a keeper names the digest of its records with its heads. If the client's differs, a look waits until
// each has what the other had. The client asks, the keeper answers and asks back, and the client's next question brings that answer.

// storingPause is how soon a keeper that is still writing records is asked again.
const storingPause = 20 * time.Millisecond

// RecordSync compares and exchanges a member's records of an owned channel. An aclsync.Exchange implements it.
type RecordSync interface {
	Owner() wire.Key
	CheckAttacher(key wire.Key) error
	Digest() uint64
	Credentials() []byte
	CredentialsOf(keys ...wire.Key) []byte
	Question(compare bool) []byte
	Answer(question []byte) []byte
	TakeAnswer(now mono.Time, answer []byte) (brought, whole bool, digest uint64)
	Sequel(answer []byte) []byte
	LongLacking(answer []byte) []record.ID
	TakeLong(now mono.Time, raw []byte) bool
	Raw(id record.ID) []byte
	// Pressing reports whether the member waits to hear that others have them.
	Pressing() bool
}

// records holds, by seat, the digest of a keeper's records, or 0 once the two have the same.
type records [fleet.Seats]uint64

type recording struct {
	banAsking
	// announced is what watches have named.
	announced records
	// stored holds the digest of the member's records that each keeper is known to have on disk.
	stored records
	// own is the member's digest as of the last answer, or 0.
	own uint64
	// bansUnder is the digest under which the member has asked the questions that keepers have answered with a ban.
	bansUnder uint64
	question  *session.Call
	// download is nil unless the question is a read of long records.
	download *download
	askAt    mono.Time
	talk     talk
	// inVain counts the last answers that brought nothing.
	inVain int
	// shown is the credentials that were sent to the keepers. A look counts no keeper that has yet to take them.
	shown   []byte
	showing [fleet.Seats]voter
	unshown [fleet.Seats]bool
}

// talk is how far an exchange has got with the keeper in one seat.
type talk struct {
	seat int
	// named is the digest that is being compared with, or 0 if the member only asks for what its messages need.
	named uint64
	// sequel continues the member's question, and counter is the keeper's. Either may be nil.
	sequel, counter []byte
	// fetched is true once the member has all that the keeper had, and given once the keeper has all of the member's.
	fetched, given bool
	// long is true while the call under way carries a further part of either.
	long bool
	// naming is the last answer, if that has named long records. They are read as a stream, unless that has been in vain.
	naming   []byte
	noStream bool
}

func (v *Client) allRecords() []*records {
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
func (v *Client) differing(own uint64) (seat int, digest uint64) {
	for _, r := range v.allRecords() {
		for i, named := range r {
			if named == own {
				r[i], v.stored[i] = 0, own
			} else if named != 0 && !v.failing(i) && (digest == 0 || i == v.talk.seat) {
				seat, digest = i, named
			}
		}
	}
	return seat, digest
}

// RecordsKept reports whether two keepers are known to have all the member's records, but for joins.
func (v *Client) RecordsKept() bool {
	count, own := 0, v.member.RecordSync().Digest()
	for _, digest := range v.stored {
		if digest == own {
			count++
		}
	}
	return count >= fleet.Quorum
}

func (v *Client) stopRecording() {
	v.Sessions.Cancel(v.question)
	v.stopDownload()
	v.stopAskingForBans()
	for _, showing := range v.showing {
		v.Sessions.Cancel(showing.call)
	}
	v.recording = recording{}
}

// show hands the member's credentials to each keeper once in a wake, since digests leave out joins. A keeper that puts
// the call off is asked again whenever a look has its heads, and so would count it.
func (v *Client) show(now mono.Time, credentials []byte) {
	changed := !bytes.Equal(credentials, v.shown)
	v.shown = credentials
	for seat := range v.showing {
		showing := &v.showing[seat]
		if changed {
			v.Sessions.Cancel(showing.call)
			*showing, v.unshown[seat] = voter{}, true
		}
		hasHeads := func(r *round) bool { return r.voters[seat].view != (fleet.View{}) }
		if !v.unshown[seat] || !changed && !slices.ContainsFunc(v.rounds, hasHeads) || !showing.ready(now, &v.channelCaller) {
			continue
		}
		showing.call = v.ask(now, seat, kindRecords, appendSized([]byte{0}, credentials), func(now mono.Time, s standing, _ *wire.Reader) {
			showing.answered(now, s)
			v.unshown[seat] = s.refusal == fleet.Opening
		})
	}
}

func (v *Client) tickRecords(now mono.Time) {
	recordSync := v.member.RecordSync()
	if recordSync == nil {
		return
	}
	v.show(now, recordSync.Credentials())
	v.forgetOldBans(recordSync.Digest())
	if v.own != recordSync.Digest() { // the app has signed one, or a neighbour has sent it
		if v.talk.given, v.talk.counter = false, nil; v.own != 0 && v.current {
			v.want(now)
		}
	}
	v.own = recordSync.Digest()
	seat, named := v.differing(v.own)
	if recordSync.Pressing() && len(v.rounds) == 0 && !v.RecordsKept() {
		v.want(now)
	}
	switch {
	case v.question != nil && !v.Sessions.Failing(v.question.To):
		for i := 0; v.talk.long && i < len(v.rounds); i++ { // the mesh would only carry the same record again
			v.rounds[i].since = now
		}
	case now < v.askAt:
		v.tickBy(v.askAt)
	case v.inVain < fleet.Seats:
		if named == 0 {
			seat = (max(0, v.readSeat()) + v.inVain) % fleet.Seats
			for i := 1; i < fleet.Seats && v.failing(seat); i++ {
				seat = (seat + 1) % fleet.Seats
			}
		}
		if seat != v.talk.seat || named != v.talk.named {
			v.talk = talk{seat: seat, named: named}
		}
		v.askRecords(now, recordSync)
	}
}

// forgetOldBans drops the refusals that the client has stored, once it has other records.
func (v *Client) forgetOldBans(digest uint64) {
	if v.bansUnder == digest {
		return
	}
	v.bansUnder = digest
	for _, r := range v.rounds {
		r.forgetBans()
	}
	if v.deposit != nil {
		v.deposit.forgetBans()
	}
	if v.fill != nil {
		v.fill.forgetBans()
	}
}

func (v *Client) askRecords(now mono.Time, recordSync RecordSync) {
	v.Sessions.Cancel(v.question)
	v.stopDownload()
	t, own := &v.talk, v.own
	if ids := recordSync.LongLacking(t.naming); len(ids) > 0 && !t.noStream {
		v.question = v.downloadRecords(now, t.seat, ids, func(brought bool) {
			v.question, t.sequel, t.noStream = nil, recordSync.Sequel(t.naming), !brought
			if brought {
				v.reader.Retry()
			}
		})
		return
	}
	question := recordSync.Question(t.named != 0 && !t.fetched)
	if v.question = nil; question == nil {
		if t.sequel = nil; t.named == 0 {
			t.long = false
			return
		}
	}
	var gift []byte
	if t.counter != nil {
		gift = recordSync.Answer(t.counter)
	}
	fields := slices.Concat(appendSized([]byte{flag(t.named != 0)}, gift), question, t.sequel)
	v.question = v.ask(now, t.seat, kindRecords, fields, func(now mono.Time, s standing, rest *wire.Reader) {
		unsaved, wantsMore, counter, answer := rest.Byte() == 1, rest.Byte() == 1, rest.Sized(), rest.Bytes(rest.Len())
		outdated := recordSync.Digest() != own
		brought, whole, theirs := recordSync.TakeAnswer(now, answer)
		v.question, v.own = nil, recordSync.Digest()
		t.naming = nil
		if len(recordSync.LongLacking(answer)) > 0 {
			t.naming = answer
		}
		t.sequel, t.fetched = recordSync.Sequel(answer), t.fetched || whole || theirs == v.own
		// A keeper that knows no sequels asks for the same again, however little of it a gift has room for.
		spurned := gift != nil && !wantsMore && !isWhole(gift)
		t.given = theirs == v.own || !outdated && (t.given || gift != nil && !wantsMore && !spurned && s.refusal == 0)
		if t.counter, t.long = nil, t.sequel != nil || wantsMore; !t.given && !outdated && len(counter) > 0 {
			t.counter = counter
		}
		switch {
		case t.named != 0 && t.fetched && t.given && s.refusal == 0:
			v.inVain = 0
			v.endTalk(now, unsaved)
		case brought || t.long || t.named != 0 && whole && !spurned:
			v.inVain = 0
		default:
			v.inVain, v.talk = v.inVain+1, talk{seat: (t.seat + 1) % fleet.Seats}
		}
		if brought { // an erased bundle is refused until its records have come
			v.reader.Retry()
		}
		v.summoned = v.summoned || v.inVain >= fleet.Seats
	})
}

// endTalk notes that the two have compared, once the keeper has all on disk. They may differ for good in what each has refused.
func (v *Client) endTalk(now mono.Time, unsaved bool) {
	t := v.talk
	if unsaved {
		v.askAt, v.talk.long, v.talk.given = now.Add(storingPause), false, false // a crash may yet take them
		return
	}
	v.talk, v.stored[t.seat] = talk{seat: t.seat}, v.own
	v.storeRecord(folder.RecordPart{}) // it may have come over a link meanwhile
	for _, r := range v.allRecords() {
		if r[t.seat] == t.named {
			r[t.seat] = 0
		}
	}
}

// isWhole reports whether an answer has got to the end of what was asked.
func isWhole(answer []byte) bool { return answer[0] == 1 }

func appendSized(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

// takeGift is a keeper's. It returns its next question, and whether the answer to that may bring more.
func takeGift(now mono.Time, recordSync RecordSync, gift []byte) (counter []byte, wantsMore bool) {
	took, _, _ := recordSync.TakeAnswer(now, gift)
	sequel := recordSync.Sequel(gift)
	return append(recordSync.Question(true), sequel...), took || sequel != nil
}

// records answers whether the keeper is still writing, whether it wants a further gift, its own question, and the answer.
func (d *Handler) records(now mono.Time, recordSync RecordSync, compare bool, gift, question []byte) []byte {
	counter, wantsMore := takeGift(now, recordSync, gift)
	if d.backend.Touch(); !compare {
		counter = nil
	}
	return append(appendSized([]byte{flag(d.backend.StoresRecords()), flag(wantsMore)}, counter), recordSync.Answer(question)...)
}
