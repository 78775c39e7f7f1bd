package push

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// After an attach, old history arrives at the keepers like news. So a device's first subscription names the heads that it has,
// and a message that may lie under those waits until the keeper can tell.

const (
	// MaxKnown is how many heads it may name.
	MaxKnown = 8
	// A push waits for up to knownWait after the subscription or the last growth of the log under those heads, and is looked at every knownCheck.
	knownWait, knownCheck = 20 * time.Second, 250 * time.Millisecond
)

// known is what a device had when it subscribed.
type known struct {
	heads []wire.ID // ascending
	// A push waits until that time, which was set when the log ended at end.
	until mono.Time
	end   uint64
}

// mayCover reports whether a message is low enough to lie under the heads.
func (k *known) mayCover(id wire.ID) bool {
	return len(k.heads) > 0 && id.Height <= k.heads[len(k.heads)-1].Height
}

// extend has pushes wait for longer if the log has grown under the heads, since history may still be arriving.
func (k *known) extend(now mono.Time, log Channel) {
	if end := log.End(); end > k.end && slices.ContainsFunc(log.Heads(), k.mayCover) {
		k.until, k.end = now.Add(knownWait), end
	}
}

func (p *Pusher) hasHeads(heads []wire.ID) bool {
	return !slices.ContainsFunc(heads, func(id wire.ID) bool { return !p.channel.Had(id) })
}

// learnKnown takes the heads of a row's first subscription. Later words name none.
func (row *subscriber) learnKnown(now mono.Time, heads []wire.ID) {
	if len(heads) > 0 && !slices.Equal(heads, row.known.heads) {
		row.known = known{heads: heads, until: now.Add(knownWait)}
	}
}

// appendCopy appends a row for a sibling. Its heads follow as the endpoint of a row with the serial 0, which keepers
// that do not know of that drop as expired.
func (row *subscriber) appendCopy(b []byte) []byte {
	if b = row.Append(b); len(row.known.heads) == 0 || !row.live() {
		return b
	}
	return Subscription{Device: row.Device, Target: Target{Endpoint: string(wire.AppendIDs(nil, row.known.heads))}}.Append(b)
}

// takeKnown takes the heads that follow a sibling's row, unless that is out of date.
func (p *Pusher) takeKnown(now mono.Time, of word, encoded []byte) {
	r := wire.NewReader(encoded)
	if row, heads := p.table.find(of.Device, of.Unit), r.IDs(nil, MaxKnown); row != nil && row.hash == of.hash && r.Err() == nil {
		row.learnKnown(now, heads)
	}
}

// holdsBack reports whether a subscriber may have a notice's message. It has then been put back, or owed nothing.
func (p *Pusher) holdsBack(now mono.Time, row *subscriber, n *notice) bool {
	heads := row.known.heads
	row.known.extend(now, p.channel)
	switch {
	case !row.known.mayCover(n.Message.ID):
	case p.hasAll(heads):
		row.settle(p.channel.End())
		p.finish(row)
		return true
	case now < row.known.until && !p.hasHeads(heads):
		p.wait(row, now.Add(knownCheck))
		p.wake(now)
		return true
	}
	return false
}
