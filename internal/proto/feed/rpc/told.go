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

// A member that has not heard of the fleet cannot find the keepers, so the others link to it to tell it. Members that
// sleep seldom meet each other, but each of them meets the keepers. So every member registers with the keepers once,
// and asks them who else has registered before it opens any link for this purpose. Both use the call kindTold.

// toldTimeout is how long a member waits for the keepers' answers before it links without them.
const toldTimeout = time.Second

// MemberList is the part of a membership.Tracker that knows who has heard of the fleet.
type MemberList interface {
	// HaveFleet takes a keeper's word that those members have its fleet.
	HaveFleet(now mono.Time, members []link.MemberID)
	// NeedsRegistering is true until MarkRegistered has been called for the member's present ID and keepers.
	NeedsRegistering() bool
	MarkRegistered(now mono.Time)
}

// Registration is what a keeper needs, beside the key that the session has proved, to work out a caller's member ID.
// A caller therefore cannot register the ID of another key.
type Registration struct {
	Device link.Device
	Folder link.Folder
}

// telling is the state of the kindTold calls in one wake.
type telling struct {
	toldCalls [fleet.Seats]*session.Call
	// toldAt is when the last calls began, or 0. They asked about the members in toldAbout.
	toldAt    mono.Time
	toldAbout []link.MemberID
	// toldUntil is when the member stops waiting for the answers to its first question, or 0 if it does not wait.
	toldUntil mono.Time
	// toldReplies counts the last calls that have ended.
	toldReplies int
}

func (v *Client) stopTelling() {
	for _, call := range v.toldCalls {
		v.Sessions.Cancel(call)
	}
	v.telling = telling{}
}

// AwaitsWhoIsTold reports whether the keepers' answers may still spare the member a link. It may be called on nil.
func (v *Client) AwaitsWhoIsTold() bool { return v != nil && v.toldUntil != 0 }

// AskWhoIsTold asks the keepers which of the given members have the fleet, once in a wake for each member. The same
// call registers this member, if the member list says that it needs to.
func (v *Client) AskWhoIsTold(now mono.Time, memberList MemberList, members []link.MemberID, self Registration) {
	if v.toldUntil > now && v.Queued() && !v.urgent || v.toldUntil != 0 && v.toldReplies < fleet.Quorum && v.waitsForLine() && now.Sub(v.toldAt) < crowdPatience {
		v.toldUntil = now.Add(toldTimeout)
	}
	if now >= v.toldUntil {
		v.toldUntil = 0
	} else {
		v.tickBy(v.toldUntil)
	}
	registers := memberList.NeedsRegistering()
	hasQuestion := slices.ContainsFunc(members, func(id link.MemberID) bool { return !slices.Contains(v.toldAbout, id) })
	if !v.awake || !hasQuestion && (!registers || v.toldAt != 0) {
		return
	}
	if next := v.toldAt.Add(checkEvery); len(v.toldAbout) > 0 && now < next {
		v.tickBy(next)
		return
	}
	if hasQuestion && len(v.toldAbout) == 0 {
		v.toldUntil = now.Add(toldTimeout)
		v.tickBy(v.toldUntil)
	}
	v.toldAbout, v.toldAt, v.toldReplies = members, max(now, 1), 0
	request := frame.AppendMembers(nil, members)
	if registers {
		request = self.append(request)
	}
	answers, registrations := 0, 0
	for seat, call := range v.toldCalls {
		v.Sessions.Cancel(call)
		v.toldCalls[seat] = v.call(now, seat, kindTold, request, func(now mono.Time, s standing, rest *wire.Reader) {
			told := frame.ReadMembers(rest)
			if v.toldReplies++; s.refusal != 0 || rest.Err() != nil {
				return
			}
			memberList.HaveFleet(now, told)
			// A member registers with two keepers, so any two answers name all who have registered.
			if answers++; answers == fleet.Quorum && v.toldUntil != 0 {
				v.toldUntil = now // the next tick ends the wait, and tells a Sync that lingers
			}
			if rest.Byte() == 1 { // a keeper of an earlier release ignores a registration, and sends no such byte
				registrations++
			}
			if registrations == fleet.Quorum {
				memberList.MarkRegistered(now)
			}
		})
	}
}

// answerWhoIsTold is the keeper's end of AskWhoIsTold.
func (d *Handler) answerWhoIsTold(request session.Request, r *wire.Reader) {
	members := frame.ReadMembers(r)
	registers := r.Len() > 0
	var caller Registration
	if registers {
		caller = Registration{link.Device(r.Uvarint()), link.Folder(r.Uvarint())}
	}
	if r.Err() != nil {
		return
	}
	answer := frame.AppendMembers(nil, d.backend.WithFleet(members))
	if registers {
		d.backend.Register(request.From(), caller)
		answer = append(answer, 1)
	}
	d.answer(request, answer)
}

func (r Registration) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.Device)), uint64(r.Folder))
}
