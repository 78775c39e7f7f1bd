package acl

import (
	"errors"
	"math"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/store"
)

var errPassLost = errors.Join(store.ErrDamaged, errors.New("the record that admits a message's author is being fetched again"))

// Verdict is what the records say of a message. It is zero in an open channel.
type Verdict struct {
	Void, Erased bool
	// Unknown is true if its pass is not held, and it is neither redacted nor under a revoked invite.
	Unknown bool
}

// Judge returns a message's verdict.
func (g *Guard) Judge(h policy.Header) Verdict {
	if g == nil {
		return Verdict{}
	}
	stored := g.aclLog.ForApp(h)
	erased := stored.Redacted(h)
	if g.aclLog.HasPass(h.Seat) {
		return Verdict{Void: !stored.Stands(h), Erased: erased}
	}
	if g.aclLog.Revoked(g.config.Channel, h.Seat) {
		return Verdict{Void: true, Erased: erased}
	}
	return Verdict{Erased: erased, Unknown: !erased} // a Redact spares only moderators, whose Grants are fetched first
}

// Policy returns the channel's records, for reading.
func (g *Guard) Policy() (*policy.State, error) {
	if g == nil {
		return nil, ErrNotOwned
	}
	return g.aclLog.State, nil
}

// Place returns where a reader is that has a position from the app, in a log that starts after first.
func (g *Guard) Place(p, first store.Position) acllog.Place {
	if g == nil || g.left != nil {
		return acllog.Place{In: p, Room: math.MaxUint64}
	}
	return g.aclLog.Locate(p, first)
}

// Start returns the position before all of such a log, and before the changes that the app reads beside it.
func (g *Guard) Start(first store.Position) store.Position {
	if g == nil {
		return first
	}
	return g.aclLog.Start(first)
}

// CheckPasses fails if damage to the files of the records has left a message of the log without its pass.
func (g *Guard) CheckPasses(entries []store.Entry) (err error) {
	if g == nil {
		return nil
	}
	for _, e := range entries {
		if seat := policy.HeaderOf(e.Message).Seat; !g.aclLog.HasPass(seat) {
			g.exchange.NeedPass(g.now(), seat, nil)
			err = errPassLost
		}
	}
	return err
}

// RewriteRecords has both files of the records written anew, since one cannot be read.
func (g *Guard) RewriteRecords() {
	if g != nil {
		g.aclLog.Rewrite()
		g.member.Touch()
	}
}

// ComparesWithKeeper reports whether Status covers a keeper's records.
func (g *Guard) ComparesWithKeeper() bool {
	return g.exchange.Compares(func(key wire.Key) bool { return g.Principal(key) != key })
}
