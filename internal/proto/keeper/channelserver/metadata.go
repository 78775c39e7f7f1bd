package channelserver

import (
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/shared/metadata"
)

// Parts returns those of the channel's metadata that are kept here: its records, and then its subscriptions.
func (c *Channel) Parts() metadata.Metadata {
	if c.pusher == nil {
		return append(c.config.Guard.Parts(), nil)
	}
	return append(c.config.Guard.Parts(), subscriptions{c.pusher, c.member})
}

type subscriptions struct {
	*push.Pusher
	member Member
}

func (s subscriptions) Take(rows [][]byte) { s.TakeRows(s.member.Now(), slices.Concat(rows...)) }

// AskRecords is that of a replica.Host.
func (c *Channel) AskRecords(from fleet.Keeper, done func(whole bool)) (cancel func()) {
	if c.config.Guard == nil {
		return nil
	}
	call := rpc.RecordsCall(c.config.Secret, c.config.Keeper.Key(), from, c.config.Guard.RecordSync(), func(whole bool) {
		c.member.Touch()
		done(whole)
	})
	c.config.Calls.Call(c.member.Now(), call)
	return func() { c.config.Calls.Cancel(call) }
}

// withholds reports whether a key is a phone's, whose ban the keeper may not have heard of.
func (c *Channel) withholds(key wire.Key) bool {
	return c.config.Guard != nil && !c.config.Seats.Informed(c.config.ID) && c.SeatOf(key) < 0
}
