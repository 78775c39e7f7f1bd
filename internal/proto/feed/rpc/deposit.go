package rpc

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A deposit asks all three keepers for a receipt for one message, and brings each what it lacks for that.
// What the member has trimmed, skipped or given up, it disclaims instead.

const (
	// shortDeposit is up to how many bytes go to all three at once. More go to one at a time, since a keeper passes them
	// to its siblings much faster than a phone can.
	shortDeposit = 3000
	// otherWay is how long a keeper waits for a message that should reach it another way.
	otherWay = 500 * time.Millisecond
	// A keeper is first sent firstAncestors of what it lacks, and each next time ancestorGrowth times as many.
	firstAncestors, ancestorGrowth = 3, 8
	// maxListed is how many of the bundles above a keeper's log one deposit holds.
	maxListed = 1024
	// Up to maxAhead calls go ahead of their deposit, with messages from the first aheadBytes of those that are not kept.
	maxAhead, aheadBytes = 8, 8 << 10
)

// Depositor is a member as its deposits see it.
type Depositor interface {
	// Unkept returns the next messages to be kept, of up to about so many bytes. Each follows the one before. Spreading
	// is true if they will soon reach the keepers through the mesh.
	Unkept(bytes int) (messages []*wire.Bundle, spreading bool)
	// AuthorLimit returns how fast a keeper takes one author's messages.
	AuthorLimit() flow.Limit
	// OwnPack returns the bundle in which the member has packed and logged a message of its own, or nil.
	OwnPack(message wire.ID) *wire.Bundle
	// Kept says that a message is, with all that it follows down to a height.
	Kept(message *wire.Bundle, from uint64)
	// Disclaimer returns its word on an ID that a keeper lacks. It has none if it holds the ID or would wait for it.
	Disclaimer(id wire.ID) (_ frame.Disclaimer, ok bool)
}

type depositing struct {
	deposit *deposit // or nil
	// authored counts the bytes of the member's deposits against its limit.
	authored flow.Bucket
}

type deposit struct {
	poll
	// messages ends with the one that is asked about.
	messages  []*wire.Bundle
	spreading bool
	// surplus is true for a head that the member has not asked to be kept.
	surplus bool
	shares  [fleet.Seats]share
	// A receipt for a void message counts once the member has the records, so that it never takes the message for one that stands.
	records records
	// furtherAt is when it last got further.
	furtherAt mono.Time
	// ahead holds the calls that bring the packer later messages, up to the one with the ID aheadTo.
	ahead   []*session.Call
	aheadTo wire.ID
}

// share is one keeper's part in a deposit.
type share struct {
	receipt
	// long is true while more than shortDeposit is on its way there.
	long bool
	// interrupted is true if the keeper has stopped answering during that, or has missed its deadline. A new session is then no
	// sign that the upload gets anywhere.
	interrupted bool
	// movedAt is when the upload last got further at a fair pace, and trip is the keeper's last round trip, or 0.
	movedAt mono.Time
	trip    time.Duration
	// packed is true once it has been sent the messages in the member's bundles, and alone once that has not been enough.
	// A keeper names what a message waits for only if that is parked alone.
	packed, alone bool
	// ancestors is how many of those of what it lacks it is sent next.
	ancestors int
	parts     handing
}

func (d *deposit) last() *wire.Bundle { return d.messages[len(d.messages)-1] }

func (d *deposit) given(seat int) bool { return d.shares[seat].given() }

func (v *Client) stopDepositing() {
	if v.deposit != nil {
		v.deposit.cancel(v.Sessions)
		for _, call := range v.deposit.ahead {
			v.Sessions.Cancel(call)
		}
		v.deposit = nil
	}
}

func (v *Client) tickDeposit(now mono.Time) {
	v.uploads.waits = false
	if d := v.deposit; d != nil {
		counts := func(seat int) bool {
			if d.surplus {
				return d.given(seat)
			}
			if d.shares[seat].records != 0 && v.member.StoresRecords() {
				v.tickBy(now.Add(storingPause))
				return false
			}
			return d.shares[seat].had && d.records[seat] == 0 && !v.owesUnder(d.last().ID, d.shares[seat].holes)
		}
		if a, b, ok := d.agreed(counts); ok {
			if v.stopDepositing(); slices.Contains(v.surplus, d.last().ID) {
				v.deposited = append(v.deposited, d.last().ID)
			}
			if !d.surplus {
				v.member.Kept(d.last(), max(d.shares[a].wholeFrom, d.shares[b].wholeFrom))
			}
		}
	}
	// One that is stuck, or is surplus, makes way if other messages now come first.
	if d := v.deposit; d == nil || d.stuck || d.surplus {
		messages, spreading := v.member.Unkept(v.uploadBytes())
		surplus := len(messages) == 0
		if surplus {
			messages = v.nextSurplus()
		}
		if len(messages) == 0 {
			v.stopDepositing()
			return
		}
		if d == nil && !surplus && (v.awaitsUplink(now, messages) || !v.takeTurn(now, toSend)) {
			return
		}
		if d == nil || messages[0].ID != d.messages[0].ID && !v.precedes(now, d, messages[0]) || surplus != d.surplus {
			v.stopDepositing()
			v.deposit = &deposit{poll: poll{since: now}, messages: messages, spreading: spreading, surplus: surplus}
			v.keepToLimit(now, v.deposit)
		}
	}
	v.pursue(now, v.deposit)
	v.sendAhead(now, v.deposit)
}

// precedes reports whether a deposit had better go on than make way for the member's next message. That follows it, and so
// would wait for the same, but from the start. It need not if keepers have settled this one, or are on another branch.
func (v *Client) precedes(now mono.Time, d *deposit, next *wire.Bundle) bool {
	given := 0
	for seat := range d.shares {
		given += int(flag(d.given(seat)))
	}
	later := d.last().Publisher == v.Self && next.Publisher == v.Self && next.ID.Height > d.messages[0].ID.Height
	return later && !d.surplus && given < fleet.Quorum && now.Sub(d.since) < longestQueue
}

// keepToLimit delays a new deposit while the member is over its limit. A keeper would drop the page after its upload.
func (v *Client) keepToLimit(now mono.Time, d *deposit) {
	if d.spreading || d.surplus {
		return
	}
	limit := v.member.AuthorLimit()
	if v.authored.Left(now, limit) <= 0 {
		for seat := range d.voters {
			d.voters[seat].againAt = v.authored.Refilled(now, limit)
		}
	}
	for _, b := range d.messages {
		v.authored.Spend(now, limit, len(b.Raw))
	}
}

// sendAhead gives the packer of a busy channel the short messages that were saved after a deposit began. They would otherwise wait
// for its receipts. Their own deposit follows as usual, so the answer is ignored.
func (v *Client) sendAhead(now mono.Time, d *deposit) {
	if !v.streams || d.spreading || d.surplus || d.stuck || len(d.ahead) == maxAhead || v.uploads.small > 0 || v.KeepersLag() {
		return
	}
	messages, _ := v.member.Unkept(aheadBytes)
	sent := cmp.Or(d.aheadTo, d.last().ID)
	at := slices.IndexFunc(messages, func(b *wire.Bundle) bool { return b.ID == sent })
	seat := slices.IndexFunc(v.keepers[:], func(k fleet.Keeper) bool { return !v.Sessions.Failing(session.Server(k)) })
	if later := messages[at+1:]; at >= 0 && seat >= 0 && len(later) > 0 && !GoesToOne(later) {
		call := ForwardCall(v.Secret, v.Self, v.keepers[seat], later)
		d.ahead, d.aheadTo = append(d.ahead, call), later[len(later)-1].ID
		v.Sessions.Call(now, call)
	}
}

// pursue asks the keepers whose turn has come.
func (v *Client) pursue(now mono.Time, d *deposit) {
	first := int(v.Self[0]) % fleet.Seats // it gets what is long
	if v.Intake.Pace.Avoids(v.keepers[first].Key) {
		first++
	}
	for i := range d.voters {
		seat := (i + first) % fleet.Seats
		v.watchUpload(now, d, seat)
		if d.voters[seat].ready(now, &v.channelCaller) {
			v.askReceipt(now, d, seat)
		}
	}
	if v.uploading(d) {
		d.since, d.furtherAt = now, now
	}
	d.judge(now, &v.channelCaller)
}

// uploading reports whether a long deposit is on its way to a keeper that answers.
func (v *Client) uploading(d *deposit) bool {
	for seat, s := range d.shares {
		if s.long && !s.interrupted && !v.failing(seat) {
			return true
		}
	}
	return false
}

func (v *Client) askReceipt(now mono.Time, d *deposit, seat int) {
	share, voter := &d.shares[seat], &d.voters[seat]
	share.alone = share.alone || share.packed && slices.Contains(share.lacks, d.last().ID)
	var p page
	if !share.had && voter.refusal == 0 {
		p = v.supply(d, share)
	}
	if p.bytes > shortDeposit && v.uploading(d) {
		p = page{}
	}
	share.packed = share.packed || slices.ContainsFunc(p.bundles, func(b *wire.Bundle) bool { return !b.Solo() && b.Find(d.last().ID) != nil })
	if v.uploads.small > 0 && !share.parts.whole {
		if long := share.parts.firstLong(&p, share.lacks); long != nil {
			v.handPart(now, d, seat, long)
			return
		}
	}
	wait := otherWay
	if share.long = p.bytes > shortDeposit; p.bytes > 0 && len(share.lacks) > 0 || d == v.fill && voter.pause == 0 {
		wait = 0
	}
	known := v.holes[seat]
	request := slip{d.last().ID, wait, known.digest(), v.disclaim(share.lacks, &p), true}
	voter.call = v.ask(now, seat, kindDeposit, request.append(p.bundles), func(now mono.Time, s standing, rest *wire.Reader) {
		before := share.receipt
		v.noteReceipt(share.long)
		if share.receipt, share.long = readReceipt(rest, known), false; rest.Err() != nil {
			share.receipt = receipt{}
		} else if share.had {
			v.heardHoles(seat, share.holes)
		}
		if voter.answered(now, s); share.records != before.records {
			d.records[seat], v.inVain = share.records, 0
		}
		if len(share.lacks) > 0 && (!slices.Equal(share.lacks, before.lacks) || p.full() && share.top > before.top) { // it has got further
			voter.againAt, voter.pause, d.furtherAt = now, 0, now
		}
		// What is parked and waits for no bundle waits for its author's pass, which a keeper asks its neighbours for.
		v.summoned = v.summoned || d.surplus && s.refusal == 0 && !d.given(seat) && len(share.lacks) == 0
	})
	voter.call.Urgent = true
}

// disclaim returns the member's word on what a keeper lacks, and on what it will lack once it has a page.
func (v *Client) disclaim(lacks []wire.ID, p *page) (all []frame.Disclaimer) {
	if len(lacks) == 0 {
		return nil
	}
	seen := map[wire.ID]bool{}
	add := func(id wire.ID, citer *wire.Bundle) {
		if seen[id] || p.places[id] > 0 || len(all) == maxNamed {
			return
		}
		seen[id] = true
		if d, ok := v.member.Disclaimer(id); ok {
			d.Unsure = d.Unsure && (citer == nil || !v.member.Settled(citer.ID))
			all = append(all, d)
		}
	}
	for _, b := range p.bundles {
		for _, id := range b.Cites {
			add(id, b)
		}
	}
	for _, id := range lacks {
		add(id, nil)
	}
	return all
}

// supply returns what to send a keeper, lowest first. Messages that the member has packed go in its bundles. The keeper will need
// those in any case, and if it had the messages first, every log would get them in two forms.
func (v *Client) supply(d *deposit, share *share) (p page) {
	if p.limit = v.uploadBytes(); len(share.lacks) == 0 && d.spreading {
		return p
	}
	// All that is higher than its log is new to it.
	if first := slices.IndexFunc(share.lacks, func(id wire.ID) bool { return v.member.Bundle(id) != nil }); first >= 0 && share.top+1 < share.lacks[first].Height {
		for _, id := range v.member.List(wire.ID{Height: share.top + 1}, share.lacks[first].Height, make([]wire.ID, 0, maxListed)) {
			if p.add(v.member.Bundle(id)); p.full() {
				return p
			}
		}
	}
	if len(share.lacks) == 0 || slices.Contains(share.lacks, d.last().ID) {
		var last *wire.Bundle
		for _, b := range d.messages {
			if last == nil || last.Find(b.ID) == nil {
				last = cmp.Or(v.packFor(share, b.ID), b)
				p.add(last)
			}
		}
	}
	// Of a lower branch it is sent ever more, so that a long one takes few round trips.
	queue := slices.Clone(share.lacks)
	for i := 0; i < len(queue) && i < len(share.lacks)+share.ancestors && !p.full(); i++ {
		if b := cmp.Or(v.packFor(share, queue[i]), v.member.Bundle(queue[i])); p.add(b) {
			queue = append(queue, b.Parents...)
		}
	}
	if len(share.lacks) > 0 {
		share.ancestors = min(max(firstAncestors, share.ancestors*ancestorGrowth), pageBytes)
	}
	slices.SortFunc(p.bundles, func(a, b *wire.Bundle) int { return a.ID.Compare(b.ID) })
	return p
}

// packFor returns the bundle in which a keeper is to get one of the member's messages, or nil if that goes alone. On a thin line all
// do, since a short wake may end before the first bundle has arrived, and nothing would be confirmed.
func (v *Client) packFor(share *share, message wire.ID) *wire.Bundle {
	if share.alone || v.uploads.small > 0 {
		return nil
	}
	return v.member.OwnPack(message)
}
