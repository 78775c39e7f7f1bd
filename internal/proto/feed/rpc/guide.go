package rpc

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// MaxGuideMembers is how many members' addresses a guide holds.
const MaxGuideMembers = 8

// Guide is what the readers of a large or much read channel are told of it. It holds only hints: a wrong one costs time.
// A reader ignores fields that follow those that it knows.
//
//	list's number | flags | length, servers | census epoch | sketch[16] | count, addresses | core | joins
type Guide struct {
	// Servers holds the keepers to read from, by their places in the list with the number List.
	List    uint64
	Servers KeeperSet
	// Crowd is true if a member that has caught up is to go on following, and not to link. Room is true if the fleet can afford more that do.
	Crowd, Room bool
	// EndsJoins is true if a newcomer needs no links either: the seat has the channel's history, and the members are too many to list.
	EndsJoins bool
	// Epoch and Census are the seat's count of the members, and Members holds the addresses of some. A follower needs both once the keepers are gone.
	Epoch   uint64
	Census  census.Sketch
	Members []netip.AddrPort
	// Core, unless 0, says that one member in 2^(Core-1) is to link all the same. The followers then find a mesh if the keepers die.
	Core uint8
	// Joins is how many the seat has in an owned channel. Only links bring a member the joins of those who have not written.
	Joins uint64
}

const guideCrowd, guideRoom, guideEndsJoins = 1, 2, 4

// KeeperSet has a bit for each keeper of a list.
type KeeperSet []byte

// Add enters the keeper at a place.
func (s *KeeperSet) Add(place int) {
	*s = append(*s, make([]byte, max(0, place/8+1-len(*s)))...)
	(*s)[place/8] |= 1 << (place % 8)
}

// Of returns those keepers of a list that are in the set.
func (s KeeperSet) Of(list *fleet.List) (keepers []fleet.Keeper) {
	for place, k := range list.Keepers {
		if place/8 < len(s) && s[place/8]>>(place%8)&1 != 0 {
			keepers = append(keepers, k)
		}
	}
	return keepers
}

// Append appends the guide's bytes. A nil guide has none.
func (g *Guide) Append(b []byte) []byte {
	if g == nil {
		return b
	}
	b = append(binary.AppendUvarint(b, g.List), flag(g.Crowd)*guideCrowd|flag(g.Room)*guideRoom|flag(g.EndsJoins)*guideEndsJoins)
	b = append(binary.AppendUvarint(appendSized(b, g.Servers), g.Epoch), g.Census[:]...)
	b = binary.AppendUvarint(b, uint64(len(g.Members)))
	for _, addr := range g.Members {
		b = wire.AppendAddr(b, addr)
	}
	return binary.AppendUvarint(append(b, g.Core), g.Joins)
}

// ParseGuide returns nil for no bytes, and for malformed ones.
func ParseGuide(raw []byte) *Guide {
	r := wire.NewReader(raw)
	list, flags := r.Uvarint(), r.Byte()
	g := &Guide{List: list, Crowd: flags&guideCrowd != 0, Room: flags&guideRoom != 0, Servers: slices.Clone(r.Sized()), Epoch: r.Uvarint()}
	g.EndsJoins = flags&guideEndsJoins != 0
	r.Fill(g.Census[:])
	for range r.Count(MaxGuideMembers) {
		g.Members = append(g.Members, r.Addr())
	}
	if g.Core, g.Joins = r.Byte(), r.Uvarint(); r.Err() != nil {
		return nil
	}
	return g
}

// SortByAffinity orders keepers by rendezvous hashing with a key or a channel's ID. Different subjects spread evenly over the
// keepers, and a keeper that comes or goes moves only the subjects for which it is first.
func SortByAffinity(keepers []fleet.Keeper, subject []byte) {
	affinity := func(k fleet.Keeper) uint64 {
		x := binary.BigEndian.Uint64(k.Key[:]) ^ binary.BigEndian.Uint64(subject)
		for range 2 { // both are random already, so a few multiplications mix them well enough
			x = (x ^ x>>32) * 0x9e3779b97f4a7c15
		}
		return x
	}
	slices.SortStableFunc(keepers, func(a, b fleet.Keeper) int { return cmp.Compare(affinity(a), affinity(b)) })
}
