// Package throttle limits how fast one author's messages enter a channel. Authors, relays and carriers run it.
//
// An author keeps to the limit itself, by leaving messages in its outbox. Relays and carriers hold to it
// an author that does not, by turning away what is over. That loses nothing: the message stays with its
// author, unconfirmed, and is fetched later. Keys are free, so a member that keeps changing its key is not held.
package throttle

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// Limit is the bytes a second at which one author may publish in one channel.
var Limit = flow.Limit{Rate: 400_000, Burst: 256 << 10}

// granted is what others allow. Its larger burst covers messages that bunch up on the way.
var granted = flow.Limit{Rate: Limit.Rate, Burst: 2 * Limit.Burst}

const (
	// forkCost is the bytes that a message counts as if it does not follow its author's last: ten a second.
	// Each is one more head for everybody to cite, and only a restored or copied disk has reason to make one.
	forkCost = 40_000
	// maxDebt is the longest that an author is turned away after it has stopped, in seconds.
	maxDebt = 5
	// An author is forgotten after a silence of memory, or when maxAuthors others are louder.
	memory     = time.Second
	maxAuthors = 16
)

type author struct {
	key uint64
	// The heights of its last delivered bundles. A message is written before it is published, so the two kinds do not rise together.
	solo, packed uint64
	seenAt       mono.Time
	bucket       flow.Bucket
}

// Authors keeps count of the loudest authors in one channel. The zero value is ready.
// A packed bundle counts against its publisher, whoever wrote its messages.
type Authors []author

// Over reports whether the author of b has used up its limit.
func (all *Authors) Over(now mono.Time, b *wire.Bundle) bool {
	return all.find(now, b).bucket.Left(now, granted) <= 0
}

// Charge counts a message that was let in.
func (all *Authors) Charge(now mono.Time, b *wire.Bundle) { all.find(now, b).spend(now, len(b.Raw)) }

// Delivered notes a bundle's place in its publisher's history.
func (all *Authors) Delivered(now mono.Time, b *wire.Bundle) {
	a := all.find(now, b)
	last := &a.packed
	if b.Solo() {
		last = &a.solo
	}
	if b.ID.Height <= *last {
		a.spend(now, forkCost)
	}
	*last = max(*last, b.ID.Height)
}

func (a *author) spend(now mono.Time, bytes int) {
	if a.bucket.Left(now, granted) > -maxDebt*granted.Rate {
		a.bucket.Spend(now, granted, bytes)
	}
}

func (all *Authors) find(now mono.Time, b *wire.Bundle) *author {
	key := binary.LittleEndian.Uint64(b.Publisher[:])
	for i := range *all {
		if a := &(*all)[i]; a.key == key {
			a.seenAt = now
			return a
		}
	}
	var quietest *author
	most := 0.0
	for i := range *all {
		a := &(*all)[i]
		if left := a.bucket.Left(now, granted); quietest == nil || left > most || left == most && a.seenAt < quietest.seenAt {
			quietest, most = a, left
		}
	}
	if len(*all) < maxAuthors && (most < granted.Burst || now.Sub(quietest.seenAt) < memory) {
		*all = append(*all, author{})
		quietest = &(*all)[len(*all)-1]
	}
	*quietest = author{key: key, seenAt: now}
	return quietest
}
