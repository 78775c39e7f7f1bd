package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
	"kestrel.example/skein/internal/proto/outbox"
)

// keeping is the parts that decide what a member must keep, and what it may give up.
type keeping struct {
	outbox *outbox.Outbox

	// folds holds the empty bundles that this member has made for the messages in its outbox.
	folds    []wire.ID
	cited    citation
	vouching vouching
	starting starting
	// skipped counts the messages that lay under the floor, of which lastSkipped are the latest.
	skipped     uint64
	lastSkipped []wire.ID
}

func (c *Channel) openKeeping() {
	c.outbox = outbox.New(&c.links, (*member)(c), c.node.Key(), c.store.Outbox())
	c.starting.firstSummary = mono.Never
	c.outbox.Committed()
}

func (c *Channel) keepingDeadline() mono.Time { return c.outbox.Deadline() }

func (c *Channel) tickKeeping() { c.outbox.Tick() }

func (c *Channel) upKeeping(*neighbour.Link) { c.outbox.Up() }

func (c *Channel) downKeeping(link *neighbour.Link) {
	if link.Known {
		c.vouching.noteKeeper(link)
	}
	c.outbox.Down(link)
}

// committedKeeping notes that more of the log is on disk, and the first count of the unsaved messages.
func (c *Channel) committedKeeping(count int) {
	for _, b := range c.outbox.Saved(count) {
		c.saved(b)
		c.emit(Event{Kind: Saved, ID: b.ID})
	}
	c.outbox.Committed()
	c.chooseStart()
	if c.trims() {
		c.trim()
	}
}

// receiveKeeping handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveKeeping(kind frame.Kind, from *neighbour.Link, r *wire.Reader) bool {
	fetching := !c.choosingStart()
	switch kind {
	case frame.KindQuery:
		// A message that is asked about twice is not on its way here.
		if id := r.ID(); r.Err() == nil && c.outbox.Query(from, id) && fetching {
			c.fetcher.Head(from, id)
		}
	case frame.KindReceipt:
		if f := frame.ReadReceipt(r); r.Err() == nil {
			c.outbox.Receipt(from, f)
			c.vouch(from, f.ID)
		}
	default:
		return false
	}
	return true
}

func (m *member) Confirmed(id wire.ID) { (*Channel)(m).emit(Event{Kind: Confirmed, ID: id}) }

func (m *member) Forget(id wire.ID) { m.store.Confirm(id) }

func (m *member) Durable(id wire.ID) bool { return m.store.Durable(id) }

func (m *member) Settled(id wire.ID) bool { return m.store.Durable(id) || id.Height < m.Floor() }

// Unheld reports id as missing, unless neighbours have trimmed that height: then the member gives up
// all as far as id, and says so in its status. One that trims its own history takes any neighbour's
// word, since it may be among many that have come back late. Another needs that of half.
func (m *member) Unheld(id wire.ID) {
	c := (*Channel)(m)
	p := c.pollFloors(id)
	if p.trimmed > 0 && (p.trimmed >= p.untrimmed || c.trims()) && !m.damaged(id) && c.raiseFloor(id.Height+1) {
		return
	}
	c.emit(Event{Kind: Missing, ID: id})
	c.upkeep.missing = append(c.upkeep.missing, id)
}

func (m *member) Found(id wire.ID) {
	if at := slices.Index(m.upkeep.missing, id); at >= 0 {
		m.upkeep.missing = slices.Delete(m.upkeep.missing, at, at+1)
		(*Channel)(m).emit(Event{Kind: Found, ID: id})
	}
}
