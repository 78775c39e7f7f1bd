package visit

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
//	testimony  an appeal's key and mark | a roll | heads
const kindCanvass kind = 31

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
	// Testified takes the heads of one of them, whose roll has been taken.
	Testified(by link.MemberID, heads []wire.ID)
}

// Fellows is the part of a roll.Keeper that says who is in the channel.
type Fellows interface {
	Testimony() frame.Roll
	TakeTestimony(now mono.Time, f *frame.Roll)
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
	to    appellant
	roll  frame.Roll
	heads []wire.ID
}

func (t testimony) by() link.MemberID { return t.roll.Sender.ID }

func appendTestimonies(b []byte, all []testimony) []byte {
	b = binary.AppendUvarint(b, uint64(len(all)))
	for _, t := range all {
		b = wire.AppendIDs(t.roll.Append(t.to.append(b)), t.heads)
	}
	return b
}

func readTestimonies(r *wire.Reader) (all []testimony) {
	for range r.Count(frame.MaxNames) {
		t := testimony{to: readAppellant(r)}
		r.Byte()
		if t.roll, t.heads = frame.ReadRoll(r), r.IDs(nil, maxTestified); t.roll.Sender.Tenure != frame.Staying { // a departure takes a link
			continue
		}
		all = append(all, t)
	}
	return all
}

// canvassing is a visitor's part, as a recovery and as one that is asked.
type canvassing struct {
	canvassCalls [fleet.Seats]*session.Call
	// noticed is true for a keeper that has appeals, and appellants holds those of them that await this member.
	noticed    [fleet.Seats]bool
	appellants [fleet.Seats][]appellant
	// appealed holds the members that its own appeal has last named there, at appealedAt.
	appealed   [fleet.Seats][]link.MemberID
	appealedAt [fleet.Seats]mono.Time
	testified  [fleet.Seats][]testimony
}

func (v *Visitor) stopCanvassing() {
	for _, call := range v.canvassCalls {
		v.Sessions.Cancel(call)
	}
	v.canvassing = canvassing{}
}

// canvasses reports whether a call is on its way to a keeper that answers.
func (v *Visitor) canvasses(seat int) bool { return v.canvassCalls[seat] != nil && !v.failing(seat) }

// Canvass makes the member's appeal, and answers those of others. It precedes each Tick.
func (v *Visitor) Canvass(now mono.Time, recovery Recovery, roll Fellows, parked Parked) {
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
		if len(awaited) == 0 && v.canvassCalls[seat] != nil && v.failing(seat) {
			v.Sessions.Cancel(v.canvassCalls[seat])
			v.canvassCalls[seat], v.appealed[seat] = nil, nil
			continue
		}
		renews := len(appealed) > 0 && (len(awaited) == 0 || now.Sub(v.appealedAt[seat]) >= appealEvery) ||
			slices.ContainsFunc(awaited, func(id link.MemberID) bool { return !slices.Contains(appealed, id) })
		if v.canvassCalls[seat] == nil && (renews || v.noticed[seat] || len(v.appellants[seat]) > 0) {
			v.appealed[seat], v.appealedAt[seat] = awaited, now
			v.askCanvass(now, seat, roll, v.testify(appendMembers(mark[:], awaited), v.appellants[seat], roll.Testimony(), parked))
		}
	}
}

// testify appends the member's ID and its testimonies.
func (v *Visitor) testify(b []byte, appellants []appellant, roll frame.Roll, parked Parked) []byte {
	var all []testimony
	for _, a := range appellants {
		if heads := highest(v.member.Heads(), parked.LastParked(a.key)); len(heads) <= maxTestified {
			all = append(all, testimony{a, roll, heads})
		}
	}
	return appendTestimonies(binary.BigEndian.AppendUint64(b, uint64(roll.Sender.ID)), all)
}

func (v *Visitor) askCanvass(now mono.Time, seat int, roll Fellows, fields []byte) {
	testifies := len(v.appellants[seat]) > 0
	v.noticed[seat], v.appellants[seat] = false, nil
	v.canvassCalls[seat] = v.ask(now, seat, kindCanvass, fields, func(now mono.Time, s standing, rest *wire.Reader) {
		var appellants []appellant
		for range rest.Count(maxAppeals) {
			appellants = append(appellants, readAppellant(rest))
		}
		testified := readTestimonies(rest)
		if v.canvassCalls[seat] = nil; s.refusal != 0 || rest.Err() != nil {
			return
		}
		for _, t := range testified {
			roll.TakeTestimony(now, &t.roll)
		}
		if v.testified[seat] = testified; !testifies {
			v.appellants[seat] = appellants
		}
	})
}

// tickCanvass plans the next renewal.
func (v *Visitor) tickCanvass() {
	for seat, appealed := range v.appealed {
		if len(appealed) > 0 && v.canvassCalls[seat] == nil {
			v.tickBy(v.appealedAt[seat].Add(appealEvery))
		}
	}
}

// appeals holds a desk's, oldest first.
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

// canvass answers that call.
func (d *Desk) canvass(now mono.Time, request session.Request, r *wire.Reader) fleet.Refusal {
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
