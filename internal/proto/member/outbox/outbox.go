// Package outbox resends an author's messages until other members have them on disk. Every author runs it, and every
// member answers its queries with receipts.
//
// A saved message is in one of three states. It is unconfirmed, or confirmed while its author's log still lacks it, or both
// confirmed and logged, and then leaves the outbox. Neighbours are asked for receipts only once the log has it, so the
// second state comes from keepers' receipts: see early.go. A message that answers a preview may be in it for a whole
// catch-up, and cites what the log lacks. So each caller must say which states it means.
package outbox

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Log is what an outbox asks of the member's own history.
type Log interface {
	// Settled reports whether id is in the log on disk, or will never enter it.
	Settled(id wire.ID) bool
	// Had reports whether id is or was in the log on disk.
	Had(id wire.ID) bool
	// InDoubt reports whether Had may just have been false only because the disk has yet to give id back.
	InDoubt(id wire.ID) bool
	// WholeFrom returns the height from which the member has given nothing up.
	WholeFrom() uint64
	// Leaving reports whether the app has left the channel, so that the log is about to be deleted.
	Leaving() bool
	// Absent returns how many members it knows of and has no link to.
	Absent() int
	// KnowsMemberLists reports whether Absent counts all that the neighbours know of, and otherwise asks them.
	KnowsMemberLists() bool
	// Seeking reports whether it would link to any of so many other members even while it has no messages.
	Seeking(others int) bool
}

type entry struct {
	id     wire.ID
	bundle *wire.Bundle // nil for a pin
	// apart is true if later entries do not depend on this one, nor it on earlier ones.
	apart bool
	// saved is true once it is on disk, and logged once it is settled in the log.
	saved, logged bool
	// kept is true once two keepers have it.
	kept bool
	// confirmed is true if it was confirmed early, and only waits for the log.
	confirmed bool
	// pinned is true if a proof of the log waits for it.
	pinned bool
	// returned is true if it has no bundle, and yet needs the receipts of a message. See Returned.
	returned bool
	// answers holds the neighbours that have given a receipt for it, and whether they have had it.
	answers []answer
	// heldSince is when the first neighbour said that it has the entry, or zero.
	heldSince mono.Time
	// heldFor is how long neighbours had it on earlier links, in this run or before.
	heldFor time.Duration
	// restored is true if it was saved before the start.
	restored bool
	// refusedSince is when it was first refused, or zero. Once waitedOut, no further member is expected to take it.
	refusedSince mono.Time
	waitedOut    bool
	// reopened is true once a refusal of it has been dropped.
	reopened bool
}

// Outbox holds one member's messages in one channel, until they are both confirmed and in its log.
type Outbox struct {
	out  pace.Sender
	log  Log
	mark wire.FolderMark

	// chain holds the messages of which each depends on the one before, so their IDs ascend. The first
	// logged of them are in the log, and the last unsaved are not yet on disk.
	chain           []*entry
	logged, unsaved int
	// apart holds the pins, and the messages that later ones have bypassed.
	apart    []*entry
	messages int
	bytes    int

	witnesses mesh.Table[witness]
	linkedAt  mesh.Table[mono.Time] // apart, since most members never need a witness
	// owed holds the queries that this member cannot answer yet, up to mostDebts for each neighbour.
	owed []debt
	// dialledSince is when the member last lost a neighbour, or gained its first.
	dialledSince mono.Time
	// It has had messages, and so has looked for a quorum, from neededSince to neededAt with no long pause.
	neededSince, neededAt mono.Time
	// countedAt is up to when KeepersRefuse has counted.
	countedAt mono.Time
	due       mono.Time
	// Refused messages are next asked about at retryAt, which is zero while there are none, and then after retryGap.
	retryAt  mono.Time
	retryGap time.Duration
	// retried is the height up to which the present round has asked.
	retried uint64
	// held is the wait that was last stored.
	held folder.Held
	early
}

// New returns an empty outbox for the folder with that mark.
func New(out pace.Sender, log Log, mark wire.FolderMark) *Outbox {
	return &Outbox{out: out, log: log, mark: mark, due: mono.Never}
}

// Size returns how many messages the outbox holds, confirmed or not, and their bytes.
func (o *Outbox) Size() (messages, bytes int) { return o.messages, o.bytes }

// Last returns the message that the next one must depend on, or nil.
func (o *Outbox) Last() *wire.Bundle {
	if len(o.chain) == 0 {
		return nil
	}
	return o.chain[len(o.chain)-1].bundle
}

// AllLogged reports whether Last has been in the log on disk, or there is none.
func (o *Outbox) AllLogged() bool { return o.logged == len(o.chain) }

// Pending returns the newest saved message, if the log on disk lacks it.
func (o *Outbox) Pending() (wire.ID, bool) {
	if saved := len(o.chain) - o.unsaved; saved > o.logged {
		return o.chain[saved-1].id, true
	}
	return wire.ID{}, false
}

// Find returns the message with that ID, or nil, and whether it is on disk.
func (o *Outbox) Find(id wire.ID) (b *wire.Bundle, saved bool) {
	if e := o.find(id); e != nil {
		return e.bundle, e.saved && e.bundle != nil
	}
	return nil, false
}

// States selects among the saved messages.
type States uint8

const (
	// OnlyUnconfirmed is for what must still reach other members.
	OnlyUnconfirmed States = iota
	// AlsoConfirmed adds the confirmed messages that the log lacks. It is for all that the author has written beyond its log.
	AlsoConfirmed
)

// List returns up to limit of the saved messages whose IDs follow after, in ascending order.
func (o *Outbox) List(states States, after wire.ID, limit int) (messages []*wire.Message) {
	add := func(e *entry) {
		if e.saved && e.bundle != nil && e.id.Compare(after) > 0 && (states == AlsoConfirmed || !e.confirmed) {
			messages = append(messages, &e.bundle.Messages[0])
		}
	}
	from, _ := o.search(after.Next())
	for i := from; i < len(o.chain) && len(messages) < limit; i++ {
		add(o.chain[i])
	}
	for _, e := range o.apart {
		add(e)
	}
	slices.SortFunc(messages, func(a, b *wire.Message) int { return a.ID.Compare(b.ID) })
	return messages[:min(limit, len(messages))]
}

func (o *Outbox) search(id wire.ID) (at int, found bool) {
	return slices.BinarySearchFunc(o.chain, id, func(e *entry, id wire.ID) int { return e.id.Compare(id) })
}

func (o *Outbox) find(id wire.ID) *entry {
	if at, found := o.search(id); found {
		return o.chain[at]
	}
	if at := slices.IndexFunc(o.apart, func(e *entry) bool { return e.id == id }); at >= 0 {
		return o.apart[at]
	}
	return nil
}

// Unlogged yields the saved messages that the log lacks, oldest first, apart from the bypassed ones.
func (o *Outbox) Unlogged(yield func(*wire.Bundle) bool) {
	for _, e := range o.chain[o.logged : len(o.chain)-o.unsaved] {
		if !yield(e.bundle) {
			return
		}
	}
}

// Add takes a message that is written but not yet synced. It must depend on Last.
func (o *Outbox) Add(b *wire.Bundle) {
	o.chain, o.unsaved = append(o.chain, &entry{id: b.ID, bundle: b}), o.unsaved+1
	o.messages, o.bytes = o.messages+1, o.bytes+len(b.Raw)
}

// Restore takes a message that was saved before the start. One that later ones have bypassed stays apart
// from the chain, and so does one that cannot depend on Last.
func (o *Outbox) Restore(b *wire.Bundle, bypassed bool) {
	e := &entry{id: b.ID, bundle: b, saved: true, restored: true}
	o.messages, o.bytes = o.messages+1, o.bytes+len(b.Raw)
	if last := o.Last(); bypassed || last != nil && b.ID.Height <= last.ID.Height {
		e.apart, o.apart = true, append(o.apart, e)
	} else {
		o.chain = append(o.chain, e)
	}
	e.heldFor = o.resumedWait(e)
}

// Unsaved returns how many messages are not yet synced.
func (o *Outbox) Unsaved() int { return o.unsaved }

// Saved notes that the oldest count of the unsaved messages are on disk, and returns them.
func (o *Outbox) Saved(count int) (saved []*wire.Bundle) {
	for _, e := range o.chain[len(o.chain)-o.unsaved:][:count] {
		e.saved, saved = true, append(saved, e.bundle)
	}
	o.unsaved -= count
	return saved
}

// Abandon drops the unsaved messages after a failed sync, and returns their IDs.
func (o *Outbox) Abandon() (ids []wire.ID) {
	kept := len(o.chain) - o.unsaved
	for _, e := range o.chain[kept:] {
		ids = append(ids, e.id)
		o.uncount(e)
	}
	o.chain, o.unsaved = o.chain[:kept], 0
	return ids
}

func (o *Outbox) uncount(e *entry) {
	if e.bundle != nil {
		o.messages, o.bytes = o.messages-1, o.bytes-len(e.bundle.Raw)
	}
	if e.confirmed {
		o.earlyMessages, o.earlyBytes = o.earlyMessages-1, o.earlyBytes-len(e.bundle.Raw)
	}
}

// Pin asks for one receipt for a bundle in the log. It is confirmed like a message.
func (o *Outbox) Pin(now mono.Time, id wire.ID) {
	if e := o.find(id); e != nil {
		e.pinned = true
	} else {
		o.apart = append(o.apart, &entry{id: id, apart: true, saved: true, logged: true})
	}
	o.due = now
}

// Unpin drops the pins that are not needed.
func (o *Outbox) Unpin(needed func(wire.ID) bool) {
	o.apart = slices.DeleteFunc(o.apart, func(e *entry) bool { return e.bundle == nil && !needed(e.id) })
}

// Rewind notes that the log has been cut back, so that messages may have left it. It drops the pins.
func (o *Outbox) Rewind(now mono.Time) {
	o.Unpin(func(wire.ID) bool { return false })
	o.logged = 0
	for _, e := range slices.Concat(o.chain, o.apart) {
		e.logged = false
	}
	o.Committed(now, nil)
}

// Committed notes that more of the log is on disk.
func (o *Outbox) Committed(now mono.Time, peers []*mesh.Peer) {
	for ; o.logged < len(o.chain)-o.unsaved && o.log.Settled(o.chain[o.logged].id); o.logged++ {
		o.chain[o.logged].logged, o.due = true, now
	}
	for _, e := range o.apart {
		if !e.logged && o.log.Settled(e.id) {
			e.logged, o.due = true, now
		}
	}
	o.answerOwed(now, peers)
}

// Stranded returns how many messages cannot be confirmed as things stand: those that were bypassed, and
// those that every neighbour has given up.
func (o *Outbox) Stranded(peers []*mesh.Peer) (count int) {
	for _, e := range o.apart {
		if e.bundle != nil && !e.logged {
			count++
		}
	}
	for _, e := range o.chain[:o.logged] {
		if !e.refused() || !e.waitedOut || o.awaited(e, peers) {
			break
		}
		count++
	}
	return count
}
