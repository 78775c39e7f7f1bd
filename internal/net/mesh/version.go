package mesh

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

const (
	// maxOtherVersions bounds the members of other versions that a group lists.
	maxOtherVersions = 8
	// otherVersionLife is how long one stays listed after its last handshake: over the longest pause between dials.
	otherVersionLife = time.Hour
)

// OtherVersion is a member that has the channel's secret, but no version of the protocol in common with this one.
type OtherVersion struct {
	Addr netip.AddrPort
	// Version is the one of its versions that is nearest to this node's.
	Version int

	id link.MemberID
	at mono.Time
}

// VersionHandler is a Handler that hears of such a member when it is first listed.
type VersionHandler interface {
	OtherVersion(now mono.Time, other OtherVersion)
}

// OtherVersions returns the members that lately could not be linked to for their version.
func (g *Group) OtherVersions(now mono.Time) []OtherVersion {
	return slices.DeleteFunc(slices.Clone(g.lost.others), func(o OtherVersion) bool { return now.Sub(o.at) > otherVersionLife })
}

// FeatureHandler is a Handler that has features to announce.
type FeatureHandler interface {
	Features() link.Features
}

func (g *Group) dialect() link.Dialect {
	if h, ok := g.handler.(FeatureHandler); ok {
		return link.Speaking(h.Features())
	}
	return link.Speaking(0)
}

// refuse answers a hello with no version in common, so that its sender can list this member too.
// Version 1 would take the answer for a link.
func (g *Group) refuse(now mono.Time, from route, hello *link.Hello) {
	if hello.Dialect.Highest == 1 || !g.rateLimit(now) {
		return
	}
	if welcome, ok := hello.Refuse(link.Greeting{Dialect: g.dialect(), Key: g.node.key, Link: 1, To: from.addr}); ok {
		g.send(from, g.idOf(&hello.Greeting), welcome)
	}
}

// compatible reports whether a member's greeting has a version in common with this one, and keeps the list of those that have none.
func (g *Group) compatible(now mono.Time, from route, theirs *link.Greeting) bool {
	others, meets := &g.lost.others, g.dialect().Meets(theirs.Dialect)
	if meets && len(*others) == 0 {
		return true
	}
	id, listed := g.keys.Member(theirs.Key, 0, 0), len(*others)
	*others = slices.DeleteFunc(*others, func(o OtherVersion) bool { return o.id == id })
	if meets {
		return true
	}
	if len(*others) < maxOtherVersions {
		other, known := OtherVersion{from.addr, int(max(theirs.Dialect.Lowest, min(theirs.Dialect.Highest, link.Version))), id, now}, len(*others) < listed
		*others = append(*others, other)
		if h, ok := g.handler.(VersionHandler); ok && !known {
			h.OtherVersion(now, other)
		}
	} else {
		*others = g.OtherVersions(now)
	}
	return false
}
