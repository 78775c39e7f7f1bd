package rpc

import (
	"encoding/binary"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

// A member that has much history offers it to others, by a call that one keeper answers once a client needs help. It offers
// again whenever it serves nobody, so the load follows the capacity with no accounts at the keeper. A member that is still catching
// up from busy keepers offers what it has so far, so the supply grows with the demand.

const (
	// The log must grow by worthOffering bytes before the member offers, and by worthRepeating after each offer in vain.
	worthOffering, worthRepeating = 128 << 10, 512 << 10
	// A client that was introduced gets offerGap to begin its read. It may not need to. But after usualUnreached in a row the
	// member is probably hard to reach, and the gap doubles with each further one, up to maxUnreached.
	offerGap, usualUnreached, maxUnreached = 500 * time.Millisecond, 3, 9
	// A helper looks every helpCheck whether it is free again, and what its uplink has to spare.
	helpCheck = 100 * time.Millisecond
	// A helper serves the backlogs of up to maxHelped readers of one channel at once. It has up to maxReads, followers included.
	maxHelped, maxReads = 2, 12
	// maxHelpers is how many a keeper introduces at once, and referGap the least time from a request for that in vain to the next.
	maxHelpers, referGap = 6, 300 * time.Millisecond
	// After eagerRefers in vain, a client that has no helper waits a referGap longer each time, up to longestReferGap.
	eagerRefers, longestReferGap = 3, 5 * time.Second
	// A keeper's word on an owned channel's records counts for recordsLife, if no watch renews it.
	recordsLife = 5 * time.Second
)

// Spare is what a member can do for other clients.
type Spare struct {
	// Rate is the most that it may send them, in bytes a second. It is 0 if it can do nothing.
	Rate float64
	// Public is true if anybody can send it a first packet, and Relays if it is in the mesh.
	Public, Relays bool
	// Symmetric is true if it is known to be behind a NAT through which only public members can be reached.
	Symmetric bool
	// Informed is true if it has compared an owned channel's records with its neighbours.
	Informed bool
}

type helping struct {
	// offer, unless nil, waits at the keeper in offerSeat. The next is not made before offerAt.
	offer     *session.Call
	offerSeat int
	offerAt   mono.Time
	// idleBytes is the size of the log at the last wake, or offer in vain. It must grow by worth from there.
	idleBytes, worth int64
	// needed is true if the member has itself found a keeper busy since then.
	needed bool
	// unreached counts the introductions since the last read.
	unreached int
	// informed is true while it may take its records for the latest.
	informed bool
	// look is its latest one, which began at lookAt.
	look   Round
	lookAt mono.Time
}

func (v *Client) stopHelping() {
	v.Sessions.Cancel(v.offer)
	v.helping = helping{offerSeat: int(v.Self[1]) % fleet.Seats, idleBytes: v.member.Bytes(), worth: worthOffering, informed: v.informed, look: v.look, lookAt: v.lookAt}
}

func (v *Client) tickHelp(now mono.Time) {
	if v.look != v.begun {
		v.look, v.lookAt = v.begun, now
	}
	if v.server != nil && v.tickServing(now) {
		return
	}
	if v.offer != nil && v.failing(v.offerSeat) {
		v.Sessions.Cancel(v.offer)
		v.offer, v.offerSeat = nil, (v.offerSeat+1)%fleet.Seats
	}
	if v.offer != nil {
		return
	}
	bytes, behind := v.member.Bytes(), v.isBehind(now)
	v.idleBytes = min(v.idleBytes, bytes)
	if grown := bytes-v.idleBytes >= v.worth; !grown && (behind || !v.needed) || behind && !v.needed {
		return
	}
	if now < v.offerAt {
		v.tickBy(v.offerAt)
		return
	}
	v.offerAt = now.Add(offerGap)
	spare := v.member.Spare()
	if spare.Rate == 0 || !v.isInformed(now) || v.referral != nil && v.referral.symmetric {
		return
	}
	t, top := traits(flag(spare.Public))*public|traits(flag(spare.Relays))*relays, uint64(0)
	if behind {
		top = max(v.member.Top(), 1)
	}
	v.offer = v.ask(now, v.offerSeat, kindOffer, binary.AppendUvarint([]byte{byte(t)}, top), func(now mono.Time, _ standing, rest *wire.Reader) {
		v.meet(now, readParties(rest), behind)
	})
}

func (v *Client) isBehind(now mono.Time) bool {
	return len(v.rounds) > 0 || v.reader.Lag(now) >= feed.CatchUpLag
}

// tickServing reports whether the member is sending a backlog.
func (v *Client) tickServing(now mono.Time) bool {
	if v.server.Streams() == 0 {
		return false
	}
	v.informed = v.isInformed(now)
	v.Sessions.Yield(v.member.Spare().Rate)
	v.server.Tick(now)
	v.tickBy(min(v.server.Deadline(), now.Add(helpCheck)))
	return v.server.Backlogs(v.Self) > 0
}

// isInformed reports whether a ban would have reached the member by now. Whoever serves must enforce bans, and an open channel has none.
func (v *Client) isInformed(now mono.Time) bool {
	recordSync := v.member.RecordSync()
	if recordSync == nil {
		return true
	}
	if _, digest := v.differing(recordSync.Digest()); digest != 0 {
		return false
	}
	looked := len(v.rounds) > 0 && v.rounds[len(v.rounds)-1].answered() && v.look == v.begun && now.Sub(v.lookAt) < recordsLife
	return looked || v.Assured() && !v.failing(v.watched) || v.member.Spare().Informed
}

// meet takes the answer to an offer. A keeper soon returns that of a member that is behind, which then has more to offer.
func (v *Client) meet(now mono.Time, clients []fleet.Keeper, behind bool) {
	switch rate := v.member.Spare().Rate; {
	case len(clients) > 0 && rate > 0:
		v.offer, v.offerAt, v.unreached = nil, now.Add(offerGap<<max(v.unreached-usualUnreached, 0)), min(v.unreached+1, maxUnreached)
		v.member.Invite(clients[0].Addr, rate)
	case behind:
		v.offer = nil
	default:
		v.stopHelping()
		v.worth = worthRepeating
	}
}

// Help answers a request to a member that is no keeper. Find returns its client of a channel, or nil.
func Help(now mono.Time, find func(wire.ChannelID) *Client, request session.Request) {
	r := wire.NewReader(request.Body)
	k, channel, shown := readHeading(&r)
	v, q := find(channel), feed.ReadRequest(&r)
	if v != nil {
		v.informed = v.isInformed(now)
	}
	if request.Early || k != kindRead || r.Err() != nil || v == nil || !shown.equal(prove(v.Secret, request.From(), v.Self)) ||
		!v.helps(request.From()) || max(q.Top+1, q.Floor) < v.member.FetchFrom() {
		request.Answer(standing{refusal: fleet.Barred}.append(nil))
		return
	}
	if v.unreached = 0; v.server == nil {
		v.server = feed.NewServer(v.member, helper{v}, true)
	}
	if v.server.Backlogs(request.From()) >= maxHelped || v.server.Streams() >= maxReads {
		request.Answer(helper{v}.Busy(request))
		return
	}
	q.Once = q.Once || v.reader.Secondhand() || v.isBehind(now) // only a live member is followed
	v.server.Serve(now, request, &q)
	v.tickBy(now.Add(helpCheck))
	v.Touch()
}

func (v *Client) helps(key wire.Key) bool {
	return v.awake && v.informed && v.member.Serves(key) && v.member.Spare().Rate > 0
}

// helper is a member as its feed.Server sees it.
type helper struct{ v *Client }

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

// referral is the state of a client that has found a keeper busy.
type referral struct {
	call    *session.Call
	askAt   mono.Time
	referee int
	// unanswered counts the requests since a keeper last introduced a helper.
	unanswered int
	// seenAs is its address as the keeper in the seat seenBy has seen it. Symmetric is true if another has seen a different one.
	seenAs    netip.AddrPort
	seenBy    int
	symmetric bool
}

// foundBusy takes the member's address as the keeper that refuses its read sees it.
func (v *Client) foundBusy(seenAs netip.AddrPort) { v.needHelp().noteSeen(v.readSeat(), seenAs) }

func (r *referral) noteSeen(seat int, seenAs netip.AddrPort) {
	if !r.seenAs.IsValid() || seat == r.seenBy && seat >= 0 {
		r.seenAs, r.seenBy = seenAs, seat
	}
	r.symmetric = r.symmetric || seenAs.IsValid() && seenAs != r.seenAs
}

func (v *Client) needHelp() *referral {
	if v.needed = true; v.referral == nil {
		v.referral = &referral{referee: int(v.Self[2])}
	}
	return v.referral
}

// seekHelpers asks the keepers in turn for so many helpers. A keeper compares the address that it sees with the one that another
// has seen, and so gives a member behind a symmetric NAT only helpers that it can reach.
func (v *Client) seekHelpers(now mono.Time, count int) {
	r := v.needHelp()
	if r.call != nil && !v.Sessions.Failing(r.call.To) {
		return
	}
	if now < r.askAt {
		v.tickBy(r.askAt)
		return
	}
	v.Sessions.Cancel(r.call)
	if r.referee = (r.referee + 1) % fleet.Seats; r.askAt == 0 && r.referee == r.seenBy {
		r.referee = (r.referee + 1) % fleet.Seats
	}
	seat, spare := r.referee, v.member.Spare()
	if r.askAt == 0 && !r.seenAs.IsValid() && !spare.Relays && !spare.Public && !spare.Symmetric {
		count = 0 // the first answer only tells the member an address for the next keeper to compare
	}
	q := referRequest{min(count, maxHelpers), r.symmetric || spare.Symmetric, v.reader.Cut(), uint64(v.reader.Helpers()), r.seenAs}
	if r.unanswered++; v.reader.Helpers() > 0 {
		r.unanswered = 0
	}
	r.askAt = now.Add(min(referGap*time.Duration(max(1+r.unanswered-eagerRefers, 1)), longestReferGap))
	r.call = v.ask(now, seat, kindRefer, q.append(nil), func(now mono.Time, _ standing, rest *wire.Reader) {
		helpers, top := readParties(rest), optional(rest)
		if r.call = nil; rest.Len() > 0 {
			r.noteSeen(seat, rest.Addr())
		}
		if len(helpers) > 0 || count == 0 {
			r.askAt, r.unanswered = now, 0
		}
		for _, helper := range helpers {
			v.reader.AddHelper(now, helper, top)
		}
	})
}
