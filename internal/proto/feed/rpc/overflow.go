package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/feed"
)

// A member that catches up in a busy channel whose fleet has no room is bound for the mesh. If it linked only once it had been turned
// away, it would get the next seconds of the stream late, from helpers or from a keeper that is full. So it links just before
// its backlog ends, and takes the stream from its neighbours while it reads the rest.
//
// One that is frugal or behind a symmetric NAT does not. It would relay nothing there, so it takes a keeper's last places.

func (v *Client) tickOverflow(now mono.Time) {
	if !v.told || !v.HasFollowers() || !v.streams {
		return
	}
	v.reader.Leaf = v.reader.Frugal || v.referral != nil && v.referral.symmetric || v.member.Spare().Symmetric
	v.reader.ReviewEnd(now)
	arrives := !v.current || v.reader.Secondhand() || v.Lag(now) >= feed.CatchUpLag // a follower that only asks again keeps its place
	if arrives && v.reader.NearsEnd() && !v.guide.Room && !v.reader.Leaf && !v.reader.Late {
		v.turnedAway = true
	}
}

// Overflows reports whether the member is to be in the mesh, and has only the end of its backlog to read.
func (v *Client) Overflows() bool { return v.turnedAway && v.reader.NearsEnd() }

// LinksAhead reports whether such a member may link now. The mesh would fetch a message that is not yet kept alone.
func (v *Client) LinksAhead() bool { return v.Overflows() && v.deposit == nil && !v.Queued() }
