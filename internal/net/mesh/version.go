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

// OtherVersion is a member that has the channel's secret, but speaks another version of the protocol.
type OtherVersion struct {
	Addr    netip.AddrPort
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

// compatible reports whether an authentic greeting is of this version, and keeps the list of those that are not.
func (g *Group) compatible(now mono.Time, from route, theirs *link.Greeting) bool {
	others := &g.lost.others
	if theirs.Version == link.Version && len(*others) == 0 {
		return true
	}
	id, listed := g.keys.Member(theirs.Key, 0), len(*others)
	*others = slices.DeleteFunc(*others, func(o OtherVersion) bool { return o.id == id })
	if theirs.Version == link.Version {
		return true
	}
	if len(*others) < maxOtherVersions {
		other, known := OtherVersion{from.addr, int(theirs.Version), id, now}, len(*others) < listed
		*others = append(*others, other)
		if h, ok := g.handler.(VersionHandler); ok && !known {
			h.OtherVersion(now, other)
		}
	} else {
		*others = g.OtherVersions(now)
	}
	return false
}
