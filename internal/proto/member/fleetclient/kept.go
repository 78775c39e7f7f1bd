package fleetclient

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/store/disk"
)

const (
	// keptStoreGap is how often the settings are written for the sake of what is kept.
	keptStoreGap = 2 * time.Second
	// maxInquired bounds the messages outside that record which the keepers are asked about, and those that they have answered for.
	maxInquired = 256
)

// kept is how far a member's messages are kept. Its newest covers the earlier ones, so the member goes on with that
// one after neighbours have confirmed it and it has left the outbox.
type kept struct {
	// newest is the last message that it has saved, until that is kept.
	newest wire.ID
	// inquired holds further messages that the app waits for, and answered the latest answers.
	inquired, answered []wire.ID
	// verifying holds those that the member no longer has, as after a join from now. It can only ask about them.
	verifying []wire.ID
	// storedAt is when the settings were last written for that, and moved is true if they have changed since.
	storedAt mono.Time
	moved    bool
}

// Saved takes the member's newest message.
func (g *Client) Saved(id wire.ID) { g.kept.newest = id }

// RecallSaved reads the ID of the member's newest message from the folder, unless Saved has given one.
func (g *Client) RecallSaved(fs disk.FS, channel wire.ChannelID) {
	if g.kept.newest == (wire.ID{}) && g.config.Settings.Sent {
		note, _ := folder.LoadLastSent(fs, channel) // without it, the next message covers the earlier ones
		g.kept.newest = note.ID
		if stored := &g.config.Settings.Fleet.Kept; stored.Last == (wire.ID{}) && stored.UpTo == note.ID.Height { // older folders lack it
			stored.Last = note.ID
		}
	}
}

// IsKept reports whether two keepers are known to have a message.
func (g *Client) IsKept(id wire.ID) bool {
	if g.member.Client() == nil || g.closed {
		return false
	}
	if slices.Contains(g.kept.answered, id) || slices.Contains(g.config.Settings.Fleet.Kept.Apart, id) {
		return true
	}
	b := g.member.Bundle(id)
	return b != nil && g.inOwnChain(b) && g.config.Settings.Fleet.Kept.Covers(&b.Messages[0])
}

// inOwnChain goes by the present mark alone. An earlier one may have been given up because its chain has forked.
func (g *Client) inOwnChain(b *wire.Bundle) bool {
	return b.Solo() && b.Messages[0].SentBy(g.config.Self, g.config.Settings.Mark) && !slices.Contains(g.config.Settings.Bypassed, b.ID)
}

// Inquire has the keepers get a message, and reports whether that is anything new.
func (g *Client) Inquire(id wire.ID) bool {
	k := &g.kept
	if g.IsKept(id) || slices.Contains(k.inquired, id) || slices.Contains(k.verifying, id) || len(k.inquired)+len(k.verifying) == maxInquired {
		return false
	}
	if g.member.Bundle(id) != nil {
		k.inquired = append(k.inquired, id)
		return true
	}
	k.verifying = append(k.verifying, id)
	g.start(rpc.VerifyKept(g.member.Now(), g.member.Calls(), g.member.Client().List(), id), func(err error) {
		if k.verifying = slices.DeleteFunc(k.verifying, func(other wire.ID) bool { return other == id }); err == nil {
			k.answer(id)
			g.member.StatusChanged()
		}
	})
	return true
}

func (k *kept) answer(id wire.ID) {
	k.answered = append(k.answered[max(0, len(k.answered)+1-maxInquired):], id)
}

// NextUnkept returns the message to bring the keepers once the outbox has none, or nil.
func (g *Client) NextUnkept() *wire.Bundle {
	k := &g.kept
	if b := g.unkept(k.newest); b != nil {
		return b
	}
	for k.newest = (wire.ID{}); len(k.inquired) > 0; k.inquired = k.inquired[1:] {
		if b := g.unkept(k.inquired[0]); b != nil {
			return b
		}
	}
	return nil
}

func (g *Client) unkept(id wire.ID) *wire.Bundle {
	if id == (wire.ID{}) || g.IsKept(id) {
		return nil
	}
	return g.member.Bundle(id)
}

// Kept notes that a message is, with all that it follows down to a height.
func (g *Client) Kept(b *wire.Bundle, from uint64) {
	k, stored := &g.kept, &g.config.Settings.Fleet
	switch {
	case g.inOwnChain(b):
		stored.Kept, k.moved = stored.Kept.With(&b.Messages[0], from), true
	case g.IsKept(b.ID):
	case b.Solo() && b.Publisher == g.config.Self:
		stored.Kept, k.moved = stored.Kept.WithApart(b.ID), true
	default:
		k.answer(b.ID)
	}
}

// audit forgets the receipts if the keepers have lost the last of those messages, and then calls next.
func (a *attaching) audit(next func()) {
	last := a.config.Settings.Fleet.Kept.Last
	if last == (wire.ID{}) {
		next()
		return
	}
	a.run(rpc.Audit(a.member.Now(), a.member.Calls(), a.pass.List, last), func(err error) {
		if errors.Is(err, fleet.Broken) {
			a.forgetKept()
		} else if err != nil {
			a.end(err)
			return
		}
		next()
	})
}

// forgetKept follows the news of a loss. The keepers are then given the messages again.
func (g *Client) forgetKept() {
	stored := &g.config.Settings.Fleet
	g.kept.newest = cmp.Or(g.kept.newest, stored.Kept.Last)
	stored.Kept, g.kept.answered, g.kept.moved, g.kept.storedAt = folder.Kept{}, nil, true, mono.LongAgo
	g.member.StatusChanged()
	if v := g.member.Client(); v != nil {
		v.Changed(g.member.Now())
	}
}

// Unstored reports whether that has changed the settings since they were last written for it.
func (g *Client) Unstored() bool { return g.kept.moved }

func (g *Client) storeKeptAt() mono.Time {
	if !g.kept.moved {
		return mono.Never
	}
	if !g.member.Awake() { // the app may be killed at any moment
		return g.member.Now()
	}
	return max(g.member.Now(), g.kept.storedAt.Add(keptStoreGap))
}

// TickKept has them written as a chore if that is due, since nobody waits for them.
func (g *Client) TickKept() {
	if g.member.Client().Refusal() == fleet.NoTicket && (g.config.Settings.Fleet.Kept.Last != (wire.ID{}) || len(g.kept.answered) > 0) {
		g.forgetKept() // two keepers no longer have the channel
	}
	if now := g.member.Now(); g.storeKeptAt() <= now {
		g.kept.moved, g.kept.storedAt = false, now
		g.config.Writer.StoreSettingsLater()
	}
}
