package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/session"
)

// Keepers may have lost a channel, be out of reach, or have too little uplink for its backlog. The member then needs links, and it takes a
// good part of a short wake to find that out. So it stores the finding, and its next wake links at once, beside its look.
//
// The finding lapses unless that wake confirms it. A wake that has linked cannot confirm a trickle, since its own links may be the cause.

// lineProbe uses the requests for helpers to tell slow keepers from a slow line.
type lineProbe struct {
	call *session.Call // or nil
	// cells is how many packets of streams the node had got when the call was made.
	cells uint64
}

// reviewUnserved follows tickReading.
func (v *Client) reviewUnserved(now mono.Time) {
	trickles := v.lineWasIdle(now) && v.reader.Stalled(now) && v.mayLinkForTrickle()
	// A look that waits at a gap may never end, though the keepers have sent all that they have.
	served := v.current || len(v.rounds) > 0 && v.rounds[0].answered() && (v.inherited || !v.Pulling())
	if served || v.channelLost() || trickles {
		v.noteThin(func(t *folder.Thin) { t.Unserved = !served })
	}
}

// mayLinkForTrickle is false in a large or busy channel. Its clients would jam its mesh, so they wait for helpers.
func (v *Client) mayLinkForTrickle() bool {
	return !v.reader.Slicing() && !v.streams && !v.member.Crowd() && !v.HasFollowers() && !v.inherited
}

// noteBarrenWake precedes a sleep. A wake may be too short to find a trickle out, though its reads have brought nothing at all.
func (v *Client) noteBarrenWake(now mono.Time) {
	if v.awake && v.reader.Barren(now) && v.mayLinkForTrickle() {
		v.noteThin(func(t *folder.Thin) { t.Unserved = true })
	}
}

// yieldsToOthers reports whether the finding is not to be acted on, since the channel has yet to have its turn, or keepers answer the
// node's other channels. If all of those linked at once on a thin line, no look would ever end the finding.
func (v *Client) yieldsToOthers() bool {
	return v.Gate.applies() && (len(v.rounds) == 0 || v.othersServed && v.Gate.agreedAt != 0)
}

// HasNeighbour says that the member has a link. If its keepers are silent all the same, it is not its own line that is down.
func (v *Client) HasNeighbour() {
	if !v.keepersSilent() || v.member.Crowd() {
		return
	}
	v.noteThin(func(t *folder.Thin) { t.Unserved = true })
	if !v.online {
		v.online = true
		v.tickBy(0)
	}
}

// keepersSilent is false once two have answered the look. If they then seem to die, the member's own links may have filled its line.
func (v *Client) keepersSilent() bool {
	return v.lookStuck() && !v.rounds[0].answered() && v.rounds[0].willing(&v.channelCaller) < fleet.Quorum
}

// keepersGone reports whether the keepers can supply nothing: they have lost the channel, or are silent while a neighbour answers.
func (v *Client) keepersGone() bool { return v.channelLost() || v.online && v.keepersSilent() }

// lineWasIdle reports whether a request for helpers has just ended, and no packet of a stream has come in its whole round trip.
// On a thin line the answer would have waited behind some.
func (v *Client) lineWasIdle(now mono.Time) bool {
	var call *session.Call
	if v.referral != nil {
		call = v.referral.call
	}
	last := v.probe
	if call == last.call {
		return false
	}
	v.probe = lineProbe{call, v.Sessions.Line(now).Cells}
	return last.call != nil && last.cells == v.probe.cells
}
