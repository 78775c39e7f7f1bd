package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// keptStoreGap is how often the settings are written for the sake of what is kept.
	keptStoreGap = 2 * time.Second
	// maxInquired bounds the messages outside that record which the keepers are asked about, and those that they have answered for.
	maxInquired = 256
)

// securing is how far a member's messages are kept. Its newest covers the earlier ones, so the member goes on with that
// one after neighbours have confirmed it and it has left the outbox.
type securing struct {
	// newest is the last message that it has saved, until that is kept.
	newest wire.ID
	// inquired holds further messages that the app waits for, and alsoKept the latest answers.
	inquired, alsoKept []wire.ID
	// keptStoredAt is when the settings were last written for that, and keptMoved is true if they have changed since.
	keptStoredAt mono.Time
	keptMoved    bool
}

// Kept reports whether two keepers are known to have a message.
func (c *Channel) Kept(id wire.ID) bool {
	if c.visitor == nil || c.left {
		return false
	}
	if slices.Contains(c.alsoKept, id) {
		return true
	}
	b := (*visited)(c).Bundle(id)
	return b != nil && c.inOwnChain(b) && c.settings.Fleet.Kept.Covers(&b.Messages[0])
}

// inOwnChain goes by the present mark alone. An earlier one may have been given up because its chain has forked.
func (c *Channel) inOwnChain(b *wire.Bundle) bool {
	return b.Solo() && b.Messages[0].SentBy(c.node.Key(), c.settings.Mark) && !slices.Contains(c.settings.Bypassed, b.ID)
}

// AskKept has the keepers get a message of the log, whoever wrote it. The event Kept follows. The member's own need no such call.
func (c *Channel) AskKept(now mono.Time, id wire.ID) {
	if c.node.now = now; c.visitor != nil && c.Unconfirmed(id) == nil && !c.Kept(id) && !slices.Contains(c.inquired, id) && len(c.inquired) < maxInquired {
		c.inquired = append(c.inquired, id)
		c.visitor.Changed(now)
		c.touch()
		c.node.settle()
	}
}

func (v *visited) Unkept(bytes int) (messages []*wire.Bundle, spreading bool) {
	c := (*Channel)(v)
	// A crew packs what it is handed, and an author a burst. The keepers would spread each message once more, alone.
	if messages = c.outbox.Unkept(bytes); c.held.HoldsForStart() {
		return nil, false
	} else if len(messages) > 0 {
		return messages, len(c.peers()) > 0 && (len(messages) > 1 || c.election.Working(c.now()))
	}
	pending := func(id wire.ID) *wire.Bundle {
		if id == (wire.ID{}) || c.Kept(id) {
			return nil
		}
		return v.Bundle(id)
	}
	if b := pending(c.newest); b != nil {
		return []*wire.Bundle{b}, true
	}
	for c.newest = (wire.ID{}); len(c.inquired) > 0; c.inquired = c.inquired[1:] {
		if b := pending(c.inquired[0]); b != nil {
			return []*wire.Bundle{b}, true
		}
	}
	return nil, false
}

func (v *visited) Kept(b *wire.Bundle, from uint64) {
	c, kept := (*Channel)(v), &v.settings.Fleet.Kept
	c.notePublished(b.Covers)
	if c.outbox.Kept(c.now(), b.ID, from); c.inOwnChain(b) {
		*kept, c.keptMoved = kept.With(&b.Messages[0], from), true
	}
	if !c.Kept(b.ID) {
		c.alsoKept = append(c.alsoKept[max(0, len(c.alsoKept)+1-maxInquired):], b.ID)
	}
	c.emit(Event{Kind: Kept, ID: b.ID})
}

func (c *Channel) storeKeptAt() mono.Time {
	if !c.keptMoved {
		return mono.Never
	}
	return max(c.now(), c.keptStoredAt.Add(keptStoreGap))
}

// storeKept writes the settings as a chore, since nobody waits for them.
func (c *Channel) storeKept() {
	c.keptMoved, c.keptStoredAt = false, c.now()
	c.writer.StoreSettingsLater()
}
