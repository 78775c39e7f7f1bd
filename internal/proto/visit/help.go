package visit

import (
	"cmp"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

// A member that has just got much history offers it to others, by a call that one keeper answers once a visitor needs
// help. It offers again whenever it serves nobody, so the load follows the capacity with no accounts at the keeper.

const (
	// worthOffering is by how many bytes the log must grow before the member offers, and again after each offer in vain.
	worthOffering = 512 << 10
	// offerGap is the least time between two offers. The last visitor's load shows by then.
	offerGap = 750 * time.Millisecond
	// maxUnreached is after how many introductions in a row with no read a member concludes that nobody can reach it.
	maxUnreached = 3
	// maxHelped is how many reads of one channel a helper serves at once.
	maxHelped = 2
	// maxHelpers is how many a keeper introduces at once, and referGap the least time between two requests for that.
	maxHelpers, referGap = 6, 300 * time.Millisecond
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
}

func (v *Visitor) stopHelping() {
	v.Sessions.Cancel(v.offer)
	v.helping = helping{offerSeat: int(v.Self[1]) % fleet.Seats, idleBytes: v.member.Bytes()}
}

func (v *Visitor) tickHelp(now mono.Time) {
	if v.server != nil {
		v.server.Tick(now)
		v.tickBy(v.server.Deadline())
	}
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
	case v.server != nil && v.server.Streams() > 0:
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
	v, q := find(channel), feed.ReadRequest(&r)
	if request.Early || k != kindRead || r.Err() != nil || v == nil || !shown.equal(prove(v.Secret, request.From(), v.Self)) ||
		!v.helps(request.From()) || max(q.Top+1, q.Floor) < v.member.FetchFrom() {
		request.Answer(standing{refusal: fleet.Barred}.append(nil))
		return
	}
	if v.unreached = 0; v.server == nil {
		v.server = feed.NewServer(v.member, helper{v}, false)
	}
	if v.server.Streams() >= maxHelped {
		request.Answer(helper{v}.Busy(request))
		return
	}
	v.server.Serve(now, request, &q)
}

func (v *Visitor) helps(key wire.Key) bool {
	return v.awake && v.member.Serves(key) && v.member.Spare().Rate > 0
}

// helper is a member as its feed.Server sees it.
type helper struct{ v *Visitor }

func (h helper) Refusal(reader wire.Key) []byte {
	if h.v.helps(reader) {
		return nil
	}
	return standing{refusal: fleet.Barred}.append(nil)
}

func (h helper) Busy(request session.Request) []byte {
	return appendBusy(standing{}.append(nil), request.Addr())
}

func (h helper) Swamped(mono.Time) bool { return false }
func (h helper) Erasures() uint64       { return erasures(h.v.member) }

func (h helper) Touch() {
	h.v.tickBy(h.v.server.Deadline())
	h.v.Touch()
}

// referral is the state of a visitor that has found a keeper busy.
type referral struct {
	call    *session.Call
	askAt   mono.Time
	referee int
	// seenAs is its address as the first busy keeper saw it. Symmetric is true if two have differed.
	seenAs    netip.AddrPort
	symmetric bool
}

func (v *Visitor) foundBusy(seenAs netip.AddrPort) {
	r := v.needHelp()
	r.seenAs = cmp.Or(r.seenAs, seenAs)
	r.symmetric = r.symmetric || seenAs != r.seenAs
}

func (v *Visitor) needHelp() *referral {
	if v.needed = true; v.referral == nil {
		v.referral = &referral{referee: int(v.Self[2])}
	}
	return v.referral
}

// seekHelper asks the keepers in turn for a helper.
func (v *Visitor) seekHelper(now mono.Time) {
	r := v.needHelp()
	if r.call != nil && !v.Sessions.Failing(r.call.To) {
		return
	}
	if now < r.askAt {
		v.tickBy(r.askAt)
		return
	}
	v.Sessions.Cancel(r.call)
	r.referee, r.askAt = (r.referee+1)%fleet.Seats, now.Add(referGap)
	r.call = v.ask(now, r.referee, kindRefer, []byte{1, flag(r.symmetric)}, func(now mono.Time, _ standing, rest *wire.Reader) {
		r.call = nil
		for _, p := range readParties(rest) {
			v.reader.AddHelper(now, p)
		}
	})
}
