package rpc

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

// This file has what a handler does for the members that follow in place of linking.

// asNewcomer is the field of a request for the guide that comes from a [JoinProbe].
const asNewcomer = 1

// Audience is a keeper's channel as far as its followers are concerned.
type Audience interface {
	// Present takes a caller that is staying awake, so that the channel's size includes those with no links.
	Present(client fleet.Keeper)
	// Joins takes a newcomer that asks whether it needs links, and returns the addresses of a few that have asked just before.
	Joins(newcomer fleet.Keeper) (earlier []netip.AddrPort)
	// AsksForRoom takes a member of the mesh that would follow.
	AsksForRoom(member wire.Key)
	// Overhear takes the frame of an ephemeral message.
	Overhear(now mono.Time, frame []byte)
}

// SetAudience has the handler pass those on.
func (d *Handler) SetAudience(audience Audience) { d.audience = audience }

// Reads returns the server of the channel's feed, or nil if there has been no need for one.
func (d *Handler) Reads() *feed.Server { return d.reads }

// NeedReads is Reads, and never returns nil.
func (d *Handler) NeedReads() *feed.Server {
	if d.reads == nil {
		d.reads = feed.NewServer(d.backend, feedHost{d}, true)
		d.reads.Share(&d.keeper.Allowance().Egress)
	}
	return d.reads
}

// Erasures is that of its [feed.Host].
func (d *Handler) Erasures() uint64 { return erasures(d.backend) }

func (d *Handler) guide() []byte {
	if d.reads == nil {
		return nil
	}
	return d.reads.Guide().Bytes
}

// answerForRoom puts a member of the mesh off while the keeper is short of CPU. Its return would cost a look, a read and a watch,
// and it would link again if those were slow. A newcomer is not put off, since its links would cost the keeper more.
func (d *Handler) answerForRoom(now mono.Time, request session.Request, r *wire.Reader) fleet.Refusal {
	const lateMemory = 3 * time.Second
	if r.Len() > 0 && r.Byte() == asNewcomer {
		d.answer(request, d.welcome(request))
		return 0
	}
	if lateAt := d.keeper.Allowance().lateAt; lateAt != 0 && now.Sub(lateAt) < lateMemory {
		return fleet.Opening
	}
	if d.audience != nil {
		d.audience.AsksForRoom(request.From())
	}
	d.answer(request, d.guide())
	return 0
}

// welcome returns the guide for a newcomer, which also names the newcomers before it. None of them has had a link, so with no
// introducer they could not find each other if the fleet died while the guide's other members slept.
func (d *Handler) welcome(request session.Request) []byte {
	if d.audience == nil {
		return d.guide()
	}
	earlier, guide := d.audience.Joins(partyOf(request)), ParseGuide(d.guide())
	if len(earlier) == 0 || guide == nil {
		return d.guide()
	}
	guide.Members = slices.Concat(earlier, guide.Members[:min(len(guide.Members), MaxGuideMembers-len(earlier))])
	return guide.Append(nil)
}

func (d *Handler) notePresent(request session.Request) {
	if d.audience != nil {
		d.audience.Present(partyOf(request))
	}
}

func (d *Handler) takeEphemeral(now mono.Time, request session.Request, r *wire.Reader) {
	if d.audience != nil {
		d.audience.Overhear(now, r.Bytes(r.Len()))
	}
	d.answer(request, nil)
}
