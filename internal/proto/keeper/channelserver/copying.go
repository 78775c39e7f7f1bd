package channelserver

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/transfer"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// A keeper reads what it lacks from a sibling's feed, as a phone does. On their link the sibling would answer in turn with
// every phone, and in a jam hardly at all. But nothing is kept until the keepers agree, so the jam would last.

// copyingLinger is for how long a read of a sibling stands after it has last been needed.
const copyingLinger = 3 * time.Second

type copying struct {
	reader *feed.Reader // nil while nothing is copied
	until  mono.Time
}

// Copy gets the heads of a sibling, and all that they follow. It reports false if an earlier call has ended without them.
func (c *Channel) Copy(sibling fleet.Keeper, heads []wire.ID) (hopeful bool) {
	heads = slices.SortedFunc(slices.Values(heads), wire.ID.Compare)
	hopeful = c.reader == nil || c.reader.Supplied(c.member.Now()) || !c.reader.WasNamed(sibling, heads)
	c.needReader().Named(c.member.Now(), sibling, heads)
	return hopeful
}

// FollowPacker reads the log of the first sibling that answers, as it grows, and forwards it the deposits that it lacks.
// A deposit is kept once a second keeper has its bundle.
func (c *Channel) FollowPacker(lacking []*wire.Bundle) {
	now, self, seats := c.member.Now(), c.config.Keeper.Key(), c.config.Seats.List().Seats(c.config.ID)
	at := slices.IndexFunc(seats[:], func(k fleet.Keeper) bool { return k.Key != self && !c.config.Calls.Failing(session.Server(k)) })
	if at < 0 {
		return
	}
	c.needReader().Follow(now, seats[at])
	if len(lacking) > 0 {
		c.config.Calls.Call(now, rpc.ForwardCall(c.config.Secret, self, seats[at], lacking))
	}
}

// CopyLag returns for how long bundles have been on their way from a sibling without a break.
func (c *Channel) CopyLag(now mono.Time) time.Duration {
	if c.reader == nil {
		return 0
	}
	return c.reader.Lag(now)
}

func (c *Channel) needReader() *feed.Reader {
	if c.until = c.member.Now().Add(copyingLinger); c.reader == nil {
		c.reader = feed.NewReader(feed.Config{
			Self: c.config.Keeper.Key(), Member: copyist{c.member}, Sessions: c.config.Calls, Intake: c.member.Intake(), Call: c.callToRead,
			Denied: func(wire.ID) bool { return false }, Wake: func(mono.Time) { c.member.Touch() },
		})
		c.reader.Urgent = true
	}
	return c.reader
}

func (c *Channel) callToRead(now mono.Time, to fleet.Keeper, request []byte, sink transfer.Sink, refused func(mono.Time, feed.Refusal)) *session.Call {
	call := rpc.ReadCall(c.config.Secret, c.config.Keeper.Key(), to, request, sink, refused)
	c.config.Calls.Call(now, call)
	return call
}

func (c *Channel) copyingDeadline() mono.Time {
	if c.reader == nil {
		return mono.Never
	}
	return min(c.reader.Deadline(), c.until)
}

func (c *Channel) tickCopying(now mono.Time) {
	if c.copyingDeadline() > now {
		return
	}
	if c.member.Fetches() {
		c.reader.Tick(now)
	} else {
		c.reader.Pause()
	}
	if c.reader.Behind() && now >= c.until {
		c.until = now.Add(copyingLinger)
	} else if now >= c.until {
		c.stopCopying()
	}
}

func (c *Channel) stopCopying() {
	if c.reader != nil {
		c.reader.Close()
		c.reader = nil
	}
}

// copyist is a keeper as its reader sees it. A keeper has no short wakes, so it stores no partial bundle.
type copyist struct{ Member }

func (copyist) Partial() (wire.ID, []byte) { return wire.ID{}, nil }
func (copyist) SetPartial(wire.ID, []byte) {}
