package membership

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

const (
	// leastRetry and rarestRetry bound the pause before an unanswered frame is sent again.
	leastRetry, rarestRetry = 100 * time.Millisecond, 30 * time.Second
	// A member that still misses others reviewAfter a link came up asks a neighbour whether they have left. It does that at
	// most every reviewEvery.
	reviewAfter, reviewEvery = 15 * time.Second, time.Hour
	// It also asks at once whenever a member list that is half full has grown by reviewStep, if it misses that many.
	reviewStep = 8
)

// Member is what a Tracker asks of its channel.
type Member interface {
	// Peers returns the links that are up, oldest first.
	Peers() []*mesh.Peer
	// Lost returns the members that the mesh would dial, and Expect adds one to them.
	Lost() []link.Contact
	Expect(link.Contact)
	// Registered returns the members that the introducers have last named, awake or not.
	Registered() []link.Contact
	// Headcount reports whether that is up to date, and otherwise asks them. Relisting reports whether one has just restarted.
	Headcount() bool
	Relisting() bool
	// Seek has the mesh dial every member that it knows.
	Seek()
	// Save has the member list written soon. SaveNow has it written at once, and calls done unless that fails.
	Save(folder.MemberList)
	SaveNow(done func())
	// Keeps reports whether the member is a fleet's keeper.
	Keeps() bool
	Log
}

// neighbour is one link's part in the member list.
type neighbour struct {
	// seen is the latest of this member's editions that it has taken in, and heard the latest of its own that this member has.
	seen, heard uint64
	// asked is true until it has sent its member list. A frame is sent again at due.
	asked bool
	due   mono.Time
	tries int
	handing
	// successor is nil until this member has begun to hand its log to it.
	successor *successor
	// owed is its SuccessorQuery, until this member can answer.
	owed *frame.SuccessorQuery
	// lastSuccessorQuery is the serial of its latest SuccessorQuery, or 0.
	lastSuccessorQuery uint64
}

// Tracker keeps one member's list of the others in one channel.
type Tracker struct {
	out    pace.Sender
	member Member
	list
	// stored is the latest edition that is known to be on disk, and storing the latest that is being written.
	stored, storing uint64
	// missed counts the members that are staying and not linked.
	missed int
	// base and keyBase are those of its Identity.
	base, keyBase link.MemberID
	seats         []seat // nil without a fleet
	// untold is a digest of the members that may lack that, or 0. Those in absentUntold are not linked.
	untold       uint64
	absentUntold []link.MemberID
	leavers      []leaver

	neighbours mesh.Table[neighbour]
	due        mono.Time
	// reviewAt is when the next review is, or mono.Never, and reviewedAt when the last was.
	reviewAt, reviewedAt mono.Time
	recallAt             mono.Time
	// fewest is the least count of members that are staying since growth last caused a review.
	fewest int
	departure
}

// Identity is who a member is at a start.
type Identity struct {
	// Stored is the ID that its settings gave it, and ID the one that it has. They differ in a backup.
	Stored, ID link.MemberID
	// Base is the ID that its key and device give with the number zero.
	Base link.MemberID
	// KeyBase, unless zero, is the same for its IDs from before format 5, which do not tell devices with one key apart.
	KeyBase link.MemberID
	// WasKeyBase is true if that was its first ID, as in format 1.
	WasKeyBase bool
	// Note is the last from BeginNote that is on disk, if any.
	Note []byte
}

// New returns the tracker of a stored member list. An empty member list starts from the members that the mesh remembers.
func New(now mono.Time, out pace.Sender, member Member, stored folder.MemberList, self Identity, leaving bool) *Tracker {
	k := &Tracker{out: out, member: member, due: mono.Never, reviewAt: mono.Never, reviewedAt: mono.LongAgo, recallAt: now}
	k.MemberList, k.edition, k.numbered, k.base, k.keyBase = stored, 1, 1, self.Base, self.KeyBase
	k.Members = slices.Clone(k.Members)
	if self.WasKeyBase {
		k.Self.ID = cmp.Or(k.Self.ID, self.KeyBase)
	}
	k.Self.ID = cmp.Or(k.Self.ID, self.Stored)
	k.Rename(now, self.Stored)
	k.takeNote(self.Note)
	k.Rename(now, self.ID)
	if len(stored.Members) == 0 {
		for _, c := range member.Lost() {
			k.hear(frame.Name{ID: c.ID})
			k.reached(c.ID, c.Addr)
		}
	}
	k.SetLeaving(now, leaving)
	k.settle(now)
	return k
}

// IsCrowd reports whether the members are too many to list.
func (k *Tracker) IsCrowd() bool { return k.Crowd }

// Gone reports whether a member has left, or another has taken its place.
func (k *Tracker) Gone(id link.MemberID) bool {
	if e := k.find(id); e != nil {
		return e.Tenure != frame.Staying
	}
	return slices.ContainsFunc(k.Departed, func(n frame.Name) bool { return n.ID == id })
}

// Unreached reports whether Absent would list anybody from the member list itself.
func (k *Tracker) Unreached() bool { return k.missed > 0 }

// Missed returns how many it would list. A crowd has more than any member list.
func (k *Tracker) Missed() int {
	if k.Crowd {
		return frame.MaxNames
	}
	return k.missed
}

// Absent returns the members that are known, not Gone and not linked. One that was never reached directly has no
// address. Of a crowd they are a sample.
func (k *Tracker) Absent() []link.Contact {
	absent := slices.DeleteFunc(k.member.Lost(), func(c link.Contact) bool { return k.Gone(c.ID) })
	for _, e := range k.Members {
		if k.misses(e) && !slices.ContainsFunc(absent, func(c link.Contact) bool { return c.ID == e.ID }) {
			absent = append(absent, link.Contact{ID: e.ID, Addr: e.Addr})
		}
	}
	return absent
}

func (k *Tracker) misses(e folder.ListedMember) bool {
	return e.Tenure == frame.Staying && !slices.ContainsFunc(k.member.Peers(), func(p *mesh.Peer) bool { return idOf(p) == e.ID })
}

func idOf(p *mesh.Peer) link.MemberID { return p.Contact().ID }

// Up puts a new neighbour on the member list. If the list calls it gone, it is asked.
func (k *Tracker) Up(now mono.Time, p *mesh.Peer) {
	if len(k.neighbours.Rows()) > 0 { // so that they do not move while one is in use
		k.neighbours.At(p)
	}
	k.hear(frame.Name{ID: idOf(p)})
	if !p.Relayed {
		k.reached(idOf(p), p.Contact().Addr)
	}
	k.askReplaced(now)
	if k.Gone(idOf(p)) {
		k.Compare(now, p)
	}
	if !k.Crowd && now.Sub(k.reviewedAt) >= reviewEvery {
		k.reviewAt = min(k.reviewAt, now.Add(reviewAfter))
	}
	k.settle(now)
}

// Down forgets a link, and leaves its member on the member list.
func (k *Tracker) Down(now mono.Time, p *mesh.Peer) {
	k.noteLeaver(now, p, false)
	if k.neighbours.Reset(p); p.HasLeft { // its goodbye may have overtaken its farewell
		k.noteLingering(idOf(p), false)
		k.member.LeaverHasGone(p)
	}
	k.settle(now)
}

// Compare has the member exchange member lists with a neighbour, unless it has on this link. It reports whether that is done.
func (k *Tracker) Compare(now mono.Time, p *mesh.Peer) bool {
	n := k.neighbours.At(p)
	if n.heard == 0 {
		k.ask(now, n)
	}
	return n.heard > 0
}

func (k *Tracker) ask(now mono.Time, n *neighbour) {
	if !n.asked {
		n.asked, n.due, n.tries, k.due = true, now, 0, now
	}
}

// settle follows any input.
func (k *Tracker) settle(now mono.Time) {
	k.reviewSeats(now)
	k.missed = k.count(k.misses)
	k.reviewGrowth(now)
	k.reviewUntold()
	k.tellOfNewcomers(now)
	if k.unsaved {
		saved := k.MemberList
		saved.Members, k.unsaved = slices.Clone(k.Members), false
		k.member.Save(saved)
	}
	if k.leaving() {
		k.listUnhanded()
		k.due = now
	}
}

// Receive handles a frame that is a MemberList, a SuccessorQuery or an Accepted.
func (k *Tracker) Receive(now mono.Time, kind frame.Kind, from *mesh.Peer, r *wire.Reader) {
	switch kind {
	case frame.KindMemberList:
		if f := frame.ReadMemberList(r); r.Err() == nil && f.Sender.ID == idOf(from) {
			k.receiveMemberList(now, from, &f)
		}
	case frame.KindSuccessorQuery:
		if f := frame.ReadSuccessorQuery(r); r.Err() == nil {
			k.receiveSuccessorQuery(now, from, &f)
		}
	case frame.KindAccepted:
		if f := frame.ReadAccepted(r); r.Err() == nil {
			k.receiveAccepted(now, from, f)
		}
	default:
		r.Fail()
	}
}

func (k *Tracker) receiveMemberList(now mono.Time, from *mesh.Peer, f *frame.MemberList) {
	n, turn, edition := k.neighbours.At(from), k.Self.Turn, k.edition
	strangers := k.unknownCopies(f)
	if k.merge(f); k.edition != edition {
		k.askReplaced(now)
	}
	k.replace(now, strangers)
	k.noteLingering(f.Sender.ID, f.Sending)
	k.noteLeaver(now, from, f.Sender.Tenure == frame.Left)
	n.heard = max(n.heard, f.Edition)
	if f.Seen > n.seen && f.Seen <= k.numbered {
		if n.seen, n.tries = f.Seen, 0; n.notePage(f.Seen) {
			n.due = now
		}
	}
	n.asked = n.asked && f.Seen < k.edition
	// A member that is away may know only the leaver, so it must be dialled from here.
	for _, c := range f.Absent {
		if f.Sender.Tenure == frame.Left && !k.Crowd && !k.Gone(c.ID) {
			k.member.Expect(c)
		}
	}
	if k.Self.Turn != turn {
		k.ask(now, n)
	}
	k.due = now
	k.settle(now)
	if f.Asks {
		k.sendMemberList(now, from, k.frame(from, k.edition, k.contacts(), false), f.Edition)
	}
}

// contacts returns the addresses for a frame that is no page.
func (k *Tracker) contacts() []link.Contact {
	if k.leaving() {
		return nil
	}
	absent := slices.DeleteFunc(k.Absent(), func(c link.Contact) bool { return k.Crowd || !c.Addr.IsValid() })
	return absent[:min(len(absent), frame.MaxAbsent)]
}

func (k *Tracker) frame(to *mesh.Peer, number uint64, contacts []link.Contact, asks bool) []byte {
	f := frame.MemberList{Edition: number, Seen: k.neighbours.At(to).heard, Asks: asks, Crowd: k.Crowd, Sender: k.Self, Absent: contacts}
	f.Sending = k.leaving() && !k.deleted && k.member.Sending()
	for _, e := range k.Members {
		f.Names = append(f.Names, e.Name)
	}
	return f.Append(nil)
}

// sendMemberList takes the number of the page that the frame is or answers, so that those of one round do not replace each other.
func (k *Tracker) sendMemberList(now mono.Time, to *mesh.Peer, encoded []byte, page uint64) {
	k.send(now, to, pace.Key(frame.KindMemberList, page%mostPages), encoded)
}

func (k *Tracker) send(now mono.Time, to *mesh.Peer, key uint64, encoded []byte) {
	k.out.Send(now, to, pace.Terms{Class: pace.Control, Life: 2 * time.Second, Key: key}, encoded)
}

// Deadline returns when Tick is next due.
func (k *Tracker) Deadline() mono.Time { return min(k.due, k.reviewAt, k.recallAt) }

// Tick sends what is due.
func (k *Tracker) Tick(now mono.Time) {
	peers := k.member.Peers()
	if k.reviewAt <= now {
		if k.reviewAt = mono.Never; k.missed > 0 && len(peers) > 0 {
			k.reviewedAt = now
			k.ask(now, k.neighbours.At(peers[0]))
		}
	}
	k.due = mono.Never
	k.tickRecall(now)
	k.tickDeparture(now)
	if !k.leaving() && len(k.neighbours.Rows()) == 0 { // nothing is owed or asked, as is usual in a crowd
		return
	}
	for _, p := range peers {
		k.answerSuccessorQuery(now, p)
		n := k.neighbours.At(p)
		tells := n.asked || k.leaving() && (n.seen < k.edition || len(n.rest) > 0 && !n.waits)
		if !tells && (n.waits || !k.maySucceed(p)) {
			continue
		}
		// Neighbours take turns on a full uplink, so each further member list would delay the first successor.
		if wait := k.out.Wait(now, pace.Control); tells && n.due <= now && wait > leastRetry {
			n.due = now.Add(wait / 2)
		}
		if n.due <= now {
			if tells {
				k.tell(now, p)
			} else {
				k.querySuccessor(now, p)
			}
			// The pause doubles after every fourth try.
			n.due, n.tries = now.Add(backoff.Doubled(max(leastRetry, p.Timeout()), n.tries/4, rarestRetry)), n.tries+1
		}
		k.due = min(k.due, n.due)
	}
}
