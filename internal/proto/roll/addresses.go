package roll

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// With no introducer, a member that knows only a leaver is cut off unless another dials it. So a leaver hands on every
// address that it has, and whoever has an address on its roll goes on dialling it.

// recallEvery is well within the week after which the mesh forgets a member.
const recallEvery = 24 * time.Hour

// handing is how far a leaver has told one neighbour its addresses, which take several frames.
type handing struct {
	// page is in every frame from the edition pageFrom on, so an answer to any of those shows that it has arrived.
	page     []link.Contact
	pageFrom uint64
	handed   []link.MemberID
}

// recall gives the mesh the roll's addresses. Its own list is stored later than the roll, and may be lost.
func (k *Keeper) recall() {
	for _, c := range k.Absent() {
		k.member.Expect(c)
	}
}

func (k *Keeper) tickRecall(now mono.Time) {
	if k.recallAt <= now {
		k.recallAt = now.Add(recallEvery)
		k.recall()
	}
}

// unhanded returns the addresses that a neighbour has yet to get. Those of the other neighbours count, since the two may never meet.
func (k *Keeper) unhanded(to *mesh.Peer) []link.Contact {
	if k.Crowd {
		return nil
	}
	contacts, handed := k.Absent(), k.neighbours.At(to).handed
	for _, p := range k.member.Peers() {
		if !p.Relayed && !k.Gone(idOf(p)) {
			contacts = append(contacts, p.Contact())
		}
	}
	return slices.DeleteFunc(contacts, func(c link.Contact) bool {
		return !c.Addr.IsValid() || c.ID == idOf(to) || slices.Contains(handed, c.ID)
	})
}

// turnPages goes on for the neighbours that have their page. Each new one is a new edition, which keeps the leaver waiting.
func (k *Keeper) turnPages(now mono.Time) {
	for _, p := range k.member.Peers() {
		n := k.neighbours.At(p)
		if n.seen < n.pageFrom {
			continue
		}
		for _, c := range n.page {
			n.handed = append(n.handed[max(0, len(n.handed)+1-mostHanded):], c.ID)
		}
		rest := k.unhanded(p)
		if n.page = rest[:min(len(rest), frame.MaxAbsent)]; len(n.page) > 0 {
			k.edition++
			n.pageFrom, n.due, n.tries = k.edition, now, 0
		}
	}
}

// mostHanded is over all that a roll and the mesh can list at once.
const mostHanded = 512
