package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
)

// A recovery waits to hear from each member what it holds and whom it knows, and the two may never be awake together. So it leaves an
// appeal with the keepers, and each of those members leaves its testimony there. That names the appeal, and so is later than the loss.
//
//	request    its mark | the members that it awaits | its ID | its testimonies
//	answer     the appeals that await it, each a key and a mark | the testimonies for its own
//	testimony  an appeal's key and mark | a member list | heads
const kindSurvey kind = 31

const (
	// appealLife is how long a keeper remembers one, and maxAppeals how many for a channel.
	appealLife, maxAppeals = 24 * time.Hour, 8
	// appealEvery is how often a recovery that stays awake comes for testimonies.
	appealEvery = 10 * time.Second
	// maxTestified bounds the heads in one. A member that has more answers only on a link.
	maxTestified = 32
)

// Recovery is the part of a recovery.Machine that waits for members.
type Recovery interface {
	// Appeal returns the mark that it drew after the loss, and the members that have yet to answer.
	Appeal() (wire.FolderMark, []link.MemberID)
	// Testified takes the heads of one of them, whose member list has been taken.
	Testified(by link.MemberID, heads []wire.ID)
}

// MemberSource is the part of a membership.Tracker that says who is in the channel.
type MemberSource interface {
	Testimony() frame.MemberList
	TakeTestimony(now mono.Time, f *frame.MemberList)
}

// Parked is the part of a holdings.Holdings that knows what is held outside the log.
type Parked interface {
	LastParked(author wire.Key) []wire.ID
}

// appellant stands for one recovery.
type appellant struct {
	key  wire.Key
	mark wire.FolderMark
}

func (a appellant) append(b []byte) []byte { return append(append(b, a.key[:]...), a.mark[:]...) }

func readAppellant(r *wire.Reader) (a appellant) {
	r.Fill(a.key[:])
	r.Fill(a.mark[:])
	return a
}

type testimony struct {
	to         appellant
	memberList frame.MemberList
	heads      []wire.ID
}

func (t testimony) by() link.MemberID { return t.memberList.Sender.ID }

func appendTestimonies(b []byte, all []testimony) []byte {
	b = binary.AppendUvarint(b, uint64(len(all)))
	for _, t := range all {
		b = wire.AppendIDs(t.memberList.Append(t.to.append(b)), t.heads)
	}
	return b
}

func readTestimonies(r *wire.Reader) (all []testimony) {
	for range r.Count(frame.MaxNames) {
		t := testimony{to: readAppellant(r)}
		r.Byte()
		if t.memberList, t.heads = frame.ReadMemberList(r), r.IDs(nil, maxTestified); t.memberList.Sender.Tenure != frame.Staying { // a departure takes a link
			continue
		}
		all = append(all, t)
	}
	return all
}

// surveying is a client's part, as a recovery and as one that is asked.
type surveying struct {
	surveyCalls [fleet.Seats]*session.Call
	// noticed is true for a keeper that has appeals, and appellants holds those of them that await this member.
	noticed    [fleet.Seats]bool
	appellants [fleet.Seats][]appellant
	// appealed holds the members that its own appeal has last named there, at appealedAt.
	appealed   [fleet.Seats][]link.MemberID
	appealedAt [fleet.Seats]mono.Time
	testified  [fleet.Seats][]testimony
}

func (v *Client) stopSurveying() {
	for _, call := range v.surveyCalls {
		v.Sessions.Cancel(call)
	}
	v.surveying = surveying{}
}

// surveys reports whether a call is on its way to a keeper that answers.
func (v *Client) surveys(seat int) bool { return v.surveyCalls[seat] != nil && !v.failing(seat) }

// Survey makes the member's appeal, and answers those of others. It precedes each Tick.
func (v *Client) Survey(now mono.Time, recovery Recovery, memberList MemberSource, parked Parked) {
	if !v.awake {
		return
	}
	mark, awaited := recovery.Appeal()
	awaited = awaited[:min(len(awaited), frame.MaxNames)]
	for seat, appealed := range v.appealed {
		for _, t := range v.testified[seat] {
			if t.to.mark == mark {
				recovery.Testified(t.by(), t.heads)
			}
		}
		if len(awaited) == 0 && v.surveyCalls[seat] != nil && v.failing(seat) {
			v.Sessions.Cancel(v.surveyCalls[seat])
			v.surveyCalls[seat], v.appealed[seat] = nil, nil
			continue
		}
		renews := len(appealed) > 0 && (len(awaited) == 0 || now.Sub(v.appealedAt[seat]) >= appealEvery) ||
			slices.ContainsFunc(awaited, func(id link.MemberID) bool { return !slices.Contains(appealed, id) })
		if v.surveyCalls[seat] == nil && (renews || v.noticed[seat] || len(v.appellants[seat]) > 0) {
			v.appealed[seat], v.appealedAt[seat] = awaited, now
			v.askSurvey(now, seat, memberList, v.testify(appendMembers(mark[:], awaited), v.appellants[seat], memberList.Testimony(), parked))
		}
	}
}

// testify appends the member's ID and its testimonies.
func (v *Client) testify(b []byte, appellants []appellant, memberList frame.MemberList, parked Parked) []byte {
	var all []testimony
	for _, a := range appellants {
		if heads := highest(v.member.Heads(), parked.LastParked(a.key)); len(heads) <= maxTestified {
			all = append(all, testimony{a, memberList, heads})
		}
	}
	return appendTestimonies(binary.BigEndian.AppendUint64(b, uint64(memberList.Sender.ID)), all)
}

func (v *Client) askSurvey(now mono.Time, seat int, memberList MemberSource, fields []byte) {
	testifies := len(v.appellants[seat]) > 0
	v.noticed[seat], v.appellants[seat] = false, nil
	v.surveyCalls[seat] = v.ask(now, seat, kindSurvey, fields, func(now mono.Time, s standing, rest *wire.Reader) {
		var appellants []appellant
		for range rest.Count(maxAppeals) {
			appellants = append(appellants, readAppellant(rest))
		}
		testified := readTestimonies(rest)
		if v.surveyCalls[seat] = nil; s.refusal != 0 || rest.Err() != nil {
			return
		}
		for _, t := range testified {
			memberList.TakeTestimony(now, &t.memberList)
		}
		if v.testified[seat] = testified; !testifies {
			v.appellants[seat] = appellants
		}
	})
}

// tickSurvey plans the next renewal.
func (v *Client) tickSurvey() {
	for seat, appealed := range v.appealed {
		if len(appealed) > 0 && v.surveyCalls[seat] == nil {
			v.tickBy(v.appealedAt[seat].Add(appealEvery))
		}
	}
}

// appeals holds a handler's, oldest first.
type appeals []*appeal

type appeal struct {
	appellant
	at      mono.Time
	awaited []link.MemberID
	// testified holds the latest word of each of those.
	testified []testimony
}

// stand drops those that have expired, and reports whether any are left.
func (a *appeals) stand(now mono.Time) bool {
	*a = slices.DeleteFunc(*a, func(old *appeal) bool { return now.Sub(old.at) >= appealLife })
	return len(*a) > 0
}

// renew puts one in the place of its earlier form. If it awaits nobody, that ends it.
func (a *appeals) renew(next *appeal) {
	if at := slices.IndexFunc(*a, func(old *appeal) bool { return old.appellant == next.appellant }); at >= 0 {
		next.testified = slices.DeleteFunc((*a)[at].testified, func(t testimony) bool { return !slices.Contains(next.awaited, t.by()) })
		*a = slices.Delete(*a, at, at+1)
	}
	if len(next.awaited) > 0 {
		*a = append(slices.Delete(*a, 0, max(0, len(*a)+1-maxAppeals)), next)
	}
}

// survey answers that call.
func (d *Handler) survey(now mono.Time, request session.Request, r *wire.Reader) fleet.Refusal {
	own := &appeal{appellant: appellant{key: request.From()}, at: now}
	r.Fill(own.mark[:])
	own.awaited = readMembers(r)
	self, given := link.MemberID(r.Uint64()), readTestimonies(r)
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	d.appeals.renew(own)
	answer := []byte{0}
	for _, a := range d.appeals {
		if !slices.Contains(a.awaited, self) {
			continue
		}
		if at := slices.IndexFunc(given, func(t testimony) bool { return t.to == a.appellant && t.by() == self }); at >= 0 {
			a.testified = append(slices.DeleteFunc(a.testified, func(t testimony) bool { return t.by() == self }), given[at])
		}
		answer[0]++
		answer = a.append(answer)
	}
	d.answer(request, appendTestimonies(answer, own.testified))
	return 0
}
