package recovery

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/appeal"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A recovery and a member that it waits for may never be awake together. So each neighbour does what keepers do: it remembers
// whom the recovery awaits, asks those for their testimony when they link to it, and hands that over when the recovery asks again.

// firstAppeal is the first pause before those frames are repeated. It grows to rarestRedial.
const firstAppeal = 300 * time.Millisecond

// Testifier is what a Relay needs of its channel.
type Testifier interface {
	appeal.MemberSource
	Key() wire.Key
	Peers() []*mesh.Peer
	// HeldFor returns the IDs that cover all that the member has, with the parked messages of one author.
	HeldFor(author wire.Key) []wire.ID
}

// Relay is one member's part in that: as the recovery, as the neighbour and as the one that is asked.
type Relay struct {
	out     pace.Sender
	member  Testifier
	machine *Machine
	board   appeal.Board
	// awaited holds the absent members that its own recovery waits for.
	awaited []link.MemberID
	// testified holds the appellants for which a neighbour has testified on its present link.
	testified mesh.Table[[]frame.Appellant]
	dueAt     mono.Time
	pause     time.Duration
}

// NewRelay returns one that has nothing to do.
func NewRelay(out pace.Sender, member Testifier, machine *Machine) *Relay {
	return &Relay{out: out, member: member, machine: machine, dueAt: mono.Never}
}

// Up follows a new link.
func (r *Relay) Up(now mono.Time) {
	if len(r.awaited) > 0 || r.board.Stand(now) {
		r.dueAt, r.pause = now, firstAppeal
	}
}

// Down forgets a neighbour.
func (r *Relay) Down(p *mesh.Peer) { r.testified.Reset(p) }

// Deadline returns when Tick is next due.
func (r *Relay) Deadline() mono.Time { return r.dueAt }

// Tick sends what is due. It must also follow each review of the recovery.
func (r *Relay) Tick(now mono.Time) {
	var awaited []link.MemberID
	_, absent := r.machine.Unanswered()
	for _, c := range absent[:min(len(absent), frame.MaxNames)] {
		if awaited = append(awaited, c.ID); !slices.Contains(r.awaited, c.ID) {
			r.dueAt, r.pause = now, firstAppeal
		}
	}
	if r.awaited = awaited; r.dueAt > now {
		return
	}
	r.dueAt = mono.Never
	r.board.Stand(now)
	for _, p := range r.member.Peers() {
		if p.Dialect().Has(link.Appeals) && r.ask(now, p) {
			r.dueAt = now.Add(r.pause)
		}
	}
	r.pause = backoff.Next(r.pause, rarestRedial)
}

// ask reports whether it has had anything to ask of a neighbour.
func (r *Relay) ask(now mono.Time, p *mesh.Peer) (asked bool) {
	if asked = len(r.awaited) > 0; asked {
		r.send(now, p, frame.KindAppeal, frame.Appeal{Mark: r.machine.stored.Mark, Awaited: r.awaited}.Append(nil))
	}
	for _, a := range r.board.Awaiting(p.Contact().ID) {
		if !slices.Contains(*r.testified.At(p), a) {
			r.send(now, p, frame.KindSubpoena, a.Append(nil))
			asked = true
		}
	}
	return asked
}

// send drops a testimony that does not fit a packet. Its member then answers only on a link to the appellant.
func (r *Relay) send(now mono.Time, to *mesh.Peer, kind frame.Kind, body []byte) {
	if f := frame.AppendSized(nil, kind, body); len(f) <= mesh.MaxPayload {
		r.out.Send(now, to, pace.Terms{Life: time.Second}, f)
	}
}

// Receive takes a sized frame from a neighbour, and ignores those of other kinds.
func (r *Relay) Receive(now mono.Time, kind frame.Kind, from *mesh.Peer, body []byte) {
	switch reader := wire.NewReader(body); kind {
	case frame.KindAppeal:
		if a := frame.ReadAppeal(&reader); reader.Err() == nil {
			r.takeAppeal(now, from, a)
		}
	case frame.KindSubpoena:
		if a := frame.ReadAppellant(&reader); reader.Err() == nil {
			r.testify(now, from, a)
		}
	case frame.KindTestimony:
		if t, ok := frame.ReadTestimony(&reader); ok {
			r.takeTestimony(now, from, t)
		}
	default:
	}
}

func (r *Relay) takeAppeal(now mono.Time, from *mesh.Peer, a frame.Appeal) {
	for _, t := range r.board.Renew(now, from.Key, a) {
		r.send(now, from, frame.KindTestimony, t.Append(nil))
	}
	if r.dueAt == mono.Never { // one of those that it awaits may be linked already
		r.Up(now)
	}
}

func (r *Relay) testify(now mono.Time, to *mesh.Peer, a frame.Appellant) {
	if heads := Highest(frame.MaxTestified+1, r.member.HeldFor(a.Key)); len(heads) <= frame.MaxTestified {
		r.send(now, to, frame.KindTestimony, frame.Testimony{To: a, MemberList: r.member.Testimony(), Heads: heads}.Append(nil))
	}
}

func (r *Relay) takeTestimony(now mono.Time, from *mesh.Peer, t frame.Testimony) {
	if t.To == (frame.Appellant{Key: r.member.Key(), Mark: r.machine.stored.Mark}) && slices.Contains(r.awaited, t.By()) {
		r.member.TakeTestimony(now, &t.MemberList)
		r.machine.Testified(t.By(), t.Heads)
		return
	}
	r.board.Take(from.Contact().ID, t)
	given := r.testified.At(from)
	*given = slices.DeleteFunc(r.board.Awaiting(from.Contact().ID), func(a frame.Appellant) bool { return a != t.To && !slices.Contains(*given, a) })
}

// HasHeardAll reports whether a survey is running, and has had an answer from every member. Its last round need not dial the absent ones.
func (m *Machine) HasHeardAll() bool {
	linked, absent := m.Unanswered()
	return m.running() && !m.stored.Recovery.KnowsLast && !m.member.IsCrowd() && !m.awaitsStrangers() && len(linked)+len(absent) == 0
}
