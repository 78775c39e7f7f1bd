package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/push"
)

// An app takes fleet.Barred to mean that its user is banned, and does not retry. The client then links to other members, and takes
// messages from any that has not heard of the ban. So before it believes that refusal, it asks the keepers for the records behind it.
// Those show whether the member is banned, or the fleet.

// banAsking is a client's state of that.
type banAsking struct {
	banCalls [fleet.Seats]*session.Call
	// explained is true for a keeper that has said why it refuses the member, and has not served it since.
	explained [fleet.Seats]bool
}

// doubtingBans wraps the receiver of a call that is being made. It has a refusal asked again until the keeper has explained it,
// and if other records came while the call was under way, since one of those may have lifted the ban.
func (v *Client) doubtingBans(seat int, done func(mono.Time, standing, *wire.Reader)) func(mono.Time, standing, *wire.Reader) {
	recordSync := v.member.RecordSync()
	if recordSync == nil {
		return done
	}
	asked := recordSync.Digest()
	return func(now mono.Time, s standing, rest *wire.Reader) {
		switch {
		case s.refusal == 0:
			v.explained[seat] = false
		case s.refusal == fleet.Barred && (recordSync.Digest() != asked || !v.explained[seat]):
			s.refusal = fleet.Opening
			v.askForBan(now, seat)
		}
		done(now, s, rest)
	}
}

// askForBan follows a keeper's refusal. One of an earlier release answers with no records.
func (v *Client) askForBan(now mono.Time, seat int) {
	recordSync := v.member.RecordSync()
	if recordSync == nil || v.explained[seat] || v.banCalls[seat] != nil {
		return
	}
	v.banCalls[seat] = v.call(now, seat, kindBan, nil, func(now mono.Time, s standing, rest *wire.Reader) {
		v.banCalls[seat], v.explained[seat] = nil, s.refusal == fleet.Barred
		if v.explained[seat] {
			recordSync.TakeAnswer(now, rest.Bytes(rest.Len()))
		}
	})
}

func (v *Client) stopAskingForBans() {
	for _, call := range v.banCalls {
		v.Sessions.Cancel(call)
	}
}

// showBan answers that question with the records about the member and the fleet. A link would show it the same.
func (d *Handler) showBan(request session.Request) {
	s := standing{list: d.keeper.List().Number}
	s.view, s.refusal = d.backend.Standing(request.From())
	answer := s.append(nil)
	if s.refusal == fleet.Barred {
		answer = append(answer, d.backend.RecordSync().CredentialsOf(request.From(), d.keeper.List().Fleet)...)
	}
	request.Answer(answer)
}

// explainBan returns the refusal for a call. A keeper whose fleet is banned serves nobody. A member that is awake then asks
// why, but one that previews or subscribes may be asleep. The end of a subscription keeps fleet.Barred, on which its member amends it.
func (d *Handler) explainBan(k kind, member wire.Key, refusal fleet.Refusal, fields *wire.Reader) fleet.Refusal {
	if refusal != fleet.Barred || d.Previews == nil || d.Previews.Records == nil || d.Previews.Records.Bars(member) {
		return refusal
	}
	if k == kindPreview || k == kindConfirm || k == kindSplit || k == kindSubscribe && push.ParseHeld(fields).Endpoint != "" {
		return fleet.Dismissed
	}
	return refusal
}
