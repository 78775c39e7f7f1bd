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
	"kestrel.example/skein/internal/proto/shared/appeal"
)

// A recovery waits to hear from each member what it holds and whom it knows, and the two may never be awake together. So it leaves an
// appeal with the keepers, and each of those members leaves its testimony there. That names the appeal, and so is later than the loss.
//
//	request    its mark | the members that it awaits | its ID | its testimonies
//	answer     the appeals that await it, each a key and a mark | the testimonies for its own
const kindSurvey kind = 31

// appealEvery is how often a recovery that stays awake comes for testimonies.
const appealEvery = 10 * time.Second

// Recovery is the part of a recovery.Machine that waits for members.
type Recovery interface {
	// Appeal returns the mark that it drew after the loss, and the members that have yet to answer.
	Appeal() (wire.FolderMark, []link.MemberID)
	// Testified takes the heads of one of them, whose member list has been taken.
	Testified(by link.MemberID, heads []wire.ID)
}

// Parked is the part of a holdings.Holdings that knows what is held outside the log.
type Parked interface {
	LastParked(author wire.Key) []wire.ID
}

func appendTestimonies(b []byte, all []frame.Testimony) []byte {
	b = binary.AppendUvarint(b, uint64(len(all)))
	for _, t := range all {
		b = t.Append(b)
	}
	return b
}

func readTestimonies(r *wire.Reader) (all []frame.Testimony) {
	for range r.Count(frame.MaxNames) {
		if t, ok := frame.ReadTestimony(r); ok {
			all = append(all, t)
		}
	}
	return all
}

// surveying is a client's part, as a recovery and as one that is asked.
type surveying struct {
	surveyCalls [fleet.Seats]*session.Call
	// noticed is true for a keeper that has appeals, and appellants holds those of them that await this member.
	noticed    [fleet.Seats]bool
	appellants [fleet.Seats][]frame.Appellant
	// appealed holds the members that its own appeal has last named there, at appealedAt.
	appealed   [fleet.Seats][]link.MemberID
	appealedAt [fleet.Seats]mono.Time
	testified  [fleet.Seats][]frame.Testimony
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
func (v *Client) Survey(now mono.Time, recovery Recovery, memberList appeal.MemberSource, parked Parked) {
	if !v.awake {
		return
	}
	mark, awaited := recovery.Appeal()
	awaited = awaited[:min(len(awaited), frame.MaxNames)]
	for seat, appealed := range v.appealed {
		for _, t := range v.testified[seat] {
			if t.To.Mark == mark {
				recovery.Testified(t.By(), t.Heads)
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
			v.askSurvey(now, seat, memberList, v.testify(frame.Appeal{Mark: mark, Awaited: awaited}.Append(nil), v.appellants[seat], memberList.Testimony(), parked))
		}
	}
}

// testify appends the member's ID and its testimonies.
func (v *Client) testify(b []byte, appellants []frame.Appellant, memberList frame.MemberList, parked Parked) []byte {
	var all []frame.Testimony
	for _, a := range appellants {
		if heads := highest(v.member.Heads(), parked.LastParked(a.Key)); len(heads) <= frame.MaxTestified {
			all = append(all, frame.Testimony{To: a, MemberList: memberList, Heads: heads})
		}
	}
	return appendTestimonies(binary.BigEndian.AppendUint64(b, uint64(memberList.Sender.ID)), all)
}

func (v *Client) askSurvey(now mono.Time, seat int, memberList appeal.MemberSource, fields []byte) {
	testifies := len(v.appellants[seat]) > 0
	v.noticed[seat], v.appellants[seat] = false, nil
	v.surveyCalls[seat] = v.ask(now, seat, kindSurvey, fields, func(now mono.Time, s standing, rest *wire.Reader) {
		var appellants []frame.Appellant
		for range rest.Count(appeal.Max) {
			appellants = append(appellants, frame.ReadAppellant(rest))
		}
		testified := readTestimonies(rest)
		if v.surveyCalls[seat] = nil; s.refusal != 0 || rest.Err() != nil {
			return
		}
		for _, t := range testified {
			memberList.TakeTestimony(now, &t.MemberList)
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

// appeals holds a handler's.
type appeals = appeal.Board

// survey answers that call.
func (d *Handler) survey(now mono.Time, request session.Request, r *wire.Reader) fleet.Refusal {
	own, self, given := frame.ReadAppeal(r), link.MemberID(r.Uint64()), readTestimonies(r)
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	for _, t := range given {
		d.appeals.Take(self, t)
	}
	testified := d.appeals.Renew(now, request.From(), own)
	awaiting := d.appeals.Awaiting(self)
	answer := []byte{byte(len(awaiting))}
	for _, a := range awaiting {
		answer = a.Append(answer)
	}
	d.answer(request, appendTestimonies(answer, testified))
	return 0
}
