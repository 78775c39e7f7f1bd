package membership

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// With no introducer, a member that knows only a leaver is cut off unless another dials it. So a leaver hands on every
// address that it has, and whoever has an address on its member list goes on dialling it.

// recallEvery is well within the week after which the mesh forgets a member.
const recallEvery = 24 * time.Hour

// handing is how far a leaver has told one neighbour its addresses, which take several frames.
type handing struct {
	// rest holds those that it has yet to get, and handed those that it has.
	rest   []link.Contact
	handed []link.MemberID
	// waits is true while it is other neighbours' turn to get theirs.
	waits bool
	// pages holds the latest that were sent. An answer gives the greatest number that has arrived, so it shows that of one only.
	pages []page
}

// page is the addresses in one frame, which has a number of its own in place of the edition.
type page struct {
	number   uint64
	contacts []link.Contact
}

const (
	// mostPages is how many are sent together. A full member list's addresses fit.
	mostPages = frame.MaxNames / frame.MaxAbsent
	// keptPages lets an answer count that comes after its page has been sent again a few times.
	keptPages = 4 * mostPages
	// mostPaged is how many neighbours get pages at a time. One successor is enough, and pages for all would fill a phone's line.
	mostPaged = 8
)

// recall gives the mesh the member list's addresses. Its own list is stored later than the member list, and may be lost.
func (k *Tracker) recall() {
	for _, c := range k.Absent() {
		k.member.Expect(c)
	}
}

// RecallSoon has the next tick give the mesh the member list's addresses. The mesh keeps only a few of the links that it did not need.
func (k *Tracker) RecallSoon(now mono.Time) { k.recallAt = now }

func (k *Tracker) tickRecall(now mono.Time) {
	if k.recallAt <= now {
		k.recallAt = now.Add(recallEvery)
		k.recall()
	}
}

// addresses returns all that a leaver has. Those of its neighbours count, since they may never meet.
func (k *Tracker) addresses() []link.Contact {
	if k.Crowd {
		return nil
	}
	contacts := k.Absent()
	for _, p := range k.member.Peers() {
		if !p.Relayed && !k.Gone(idOf(p)) {
			contacts = append(contacts, p.Contact())
		}
	}
	return contacts
}

// unhanded returns those of the addresses that a neighbour has yet to get.
func (k *Tracker) unhanded(to *mesh.Peer, contacts []link.Contact) []link.Contact {
	handed := k.neighbours.At(to).handed
	return slices.DeleteFunc(slices.Clone(contacts), func(c link.Contact) bool {
		return !c.Addr.IsValid() || c.ID == idOf(to) || slices.Contains(handed, c.ID)
	})
}

// listUnhanded finds what each neighbour has yet to get. What is owed is fixed for each edition, or every link that a
// waiting leaver makes would void its successor's answer. A member that links later gets the addresses itself.
func (k *Tracker) listUnhanded() {
	if k.listed != k.edition {
		k.listed, k.toHand = k.edition, k.addresses()
	}
	paged := 0
	for _, p := range k.member.Peers() {
		n := k.neighbours.At(p)
		if n.rest = k.unhanded(p, k.toHand); len(n.rest) > 0 {
			paged++
		}
		n.waits = len(n.rest) > 0 && paged > mostPaged
	}
}

// lacksMemberList reports whether a leaver's neighbour has yet to show that it has the present member list, and all addresses.
func (k *Tracker) lacksMemberList(p *mesh.Peer) bool {
	n := k.neighbours.At(p)
	return n.seen < k.edition || len(n.rest) > 0
}

// tell sends a neighbour the member list, once for each page of addresses that a leaver owes it.
func (k *Tracker) tell(now mono.Time, p *mesh.Peer) {
	n := k.neighbours.At(p)
	if n.waits || len(n.rest) == 0 {
		k.sendMemberList(now, p, k.frame(p, k.edition, k.contacts(), true), 0)
		return
	}
	for contacts := range slices.Chunk(n.rest[:min(len(n.rest), mostPages*frame.MaxAbsent)], frame.MaxAbsent) {
		k.numbered++
		n.pages = append(n.pages[max(0, len(n.pages)+1-keptPages):], page{k.numbered, contacts})
		k.sendMemberList(now, p, k.frame(p, k.numbered, contacts, true), k.numbered)
	}
}

// notePage takes the number in an answer. It reports whether no later page is on its way.
func (h *handing) notePage(seen uint64) (last bool) {
	if at := slices.IndexFunc(h.pages, func(p page) bool { return p.number == seen }); at >= 0 {
		for _, c := range h.pages[at].contacts {
			h.handed = append(h.handed[max(0, len(h.handed)+1-mostHanded):], c.ID)
		}
	}
	h.pages = slices.DeleteFunc(h.pages, func(p page) bool { return p.number <= seen })
	return len(h.pages) == 0
}

// mostHanded is over all that a member list and the mesh can list at once.
const mostHanded = 512
