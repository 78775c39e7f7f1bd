package visit

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A member that has just got much history offers it to others, by a call that one keeper answers once a visitor needs
// help. It offers again whenever its uplink has room, so the load follows the capacity with no accounts at the keeper.

const (
	// worthOffering is by how many bytes the log must grow before the member offers, and again after each offer in vain.
	worthOffering = 512 << 10
	// offerGap is the least time between two offers. The last visitor's load shows by then.
	offerGap = 750 * time.Millisecond
	// maxUnreached is after how many introductions in a row with no fetch a member concludes that nobody can reach it.
	maxUnreached = 3
	// helperPage is about how many bytes a helper sends in one answer. It is busy while it has helperBacklog of work.
	helperPage, helperBacklog = 32 << 10, 200 * time.Millisecond
)

// Spare is what a member can do for other visitors.
type Spare struct {
	// Rate is in bytes a second, and 0 if it can do nothing.
	Rate float64
	// Public is true if anybody can send it a first packet, and Relays if it is in the mesh.
	Public, Relays bool
}

type helping struct {
	// offer, unless nil, waits at the keeper in offerSeat. The next is not made before offerAt.
	offer     *session.Call
	offerSeat int
	offerAt   mono.Time
	// idleBytes is the size of the log at the last wake, or offer in vain.
	idleBytes int64
	// needed is true if the member has itself found a keeper busy since then.
	needed    bool
	unreached int
	given     flow.Meter
}

func (v *Visitor) stopHelping() {
	v.Sessions.Cancel(v.offer)
	v.helping = helping{offerSeat: int(v.Self[1]) % fleet.Seats, idleBytes: v.member.Bytes()}
}

func (v *Visitor) tickHelp(now mono.Time) {
	if v.offer != nil && v.failing(v.offerSeat) {
		v.Sessions.Cancel(v.offer)
		v.offer, v.offerSeat = nil, (v.offerSeat+1)%fleet.Seats
	}
	if v.offer != nil || len(v.rounds) > 0 {
		return
	}
	bytes := v.member.Bytes()
	if v.idleBytes = min(v.idleBytes, bytes); bytes-v.idleBytes < worthOffering && !v.needed {
		return
	}
	if now < v.offerAt {
		v.tickBy(v.offerAt)
		return
	}
	v.offerAt = now.Add(offerGap)
	switch spare := v.member.Spare(); {
	case spare.Rate == 0:
	case v.unreached == maxUnreached:
		v.stopHelping()
	case v.given.Rate(now, offerGap) > spare.Rate/3:
		v.tickBy(v.offerAt)
	default:
		v.offer = v.ask(now, v.offerSeat, kindOffer, []byte{flag(spare.Public)*byte(public) | flag(spare.Relays)*byte(relays)}, v.meet)
	}
}

func (v *Visitor) meet(now mono.Time, _ standing, rest *wire.Reader) {
	visitors, rate := readParties(rest), v.member.Spare().Rate
	if len(visitors) == 0 || rate == 0 {
		v.stopHelping()
		return
	}
	v.offer, v.offerAt, v.unreached = nil, now.Add(offerGap), v.unreached+1
	v.member.Invite(visitors[0].Addr, rate)
}

// Help answers a request to a member that is no keeper. Find returns its visitor of a channel, or nil.
func Help(now mono.Time, find func(wire.ChannelID) *Visitor, request session.Request) {
	r := wire.NewReader(request.Body)
	k, channel, shown := readHeading(&r)
	v, f := find(channel), readFetch(&r)
	if request.Early || k != kindFetch || r.Err() != nil || v == nil || !v.awake || !shown.equal(prove(v.Secret, request.From(), v.Self)) ||
		!v.member.Serves(request.From()) || f.from.Height < v.member.FetchFrom() || v.member.Spare().Rate == 0 {
		request.Answer(standing{refusal: fleet.Barred}.append(nil))
		return
	}
	v.unreached = 0
	answer := standing{}.append(nil)
	if float64(v.Sessions.Held()) > v.member.Spare().Rate*helperBacklog.Seconds() {
		request.Answer(appendBusy(answer, request.Addr()))
		return
	}
	answer = f.serve(answer, v.member, helperPage, v.member.Top())
	v.given.Add(now, offerGap, float64(len(answer)))
	request.Answer(answer)
}
