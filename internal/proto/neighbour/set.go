// Package neighbour is a channel's view of its links: what each neighbour is known to hold, and the
// packing of frames into packets for it.
package neighbour

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

// Set is the links of one channel.
type Set struct {
	*Port
	Channel  wire.ChannelID
	Counters Counters
	// Colour is this member's, and Members an estimate of the channel's size.
	Colour, Members int
	// All holds the links, oldest first.
	All []*Link

	// Lazy says that packets go to most neighbours many times a second.
	Lazy bool

	jam     jam
	laterAt mono.Time
	group   *mesh.Group
	own     flow.Bucket // its own part of the allowance
	slots   Table[*Link]
}

// Attach gives s the group that it sends through.
func (s *Set) Attach(group *mesh.Group) {
	s.group, s.Colour, s.laterAt = group, group.Colour(), mono.Never
}

// Delay returns about how much PutLater adds to a question and its answer.
func (s *Set) Delay() time.Duration {
	if s.Lazy {
		return 2 * laterBy
	}
	return 0
}

// Deadline returns when Tick is next due.
func (s *Set) Deadline() mono.Time { return s.laterAt }

// Tick sends the frames that have waited long enough.
func (s *Set) Tick() {
	if s.laterAt > s.Now {
		return
	}
	for _, link := range s.All {
		if len(link.later) > 0 && link.laterAt <= s.Now {
			s.Flush() // the packet being filled may be for link, and full
			link.Hurry()
			s.Flush()
		}
	}
	s.planLater()
}

// planLater sets the deadline by the frames that still wait, so that those that have left wake nobody.
func (s *Set) planLater() {
	s.laterAt = mono.Never
	for _, link := range s.All {
		if len(link.later) > 0 {
			s.laterAt = min(s.laterAt, link.laterAt)
		}
	}
}

// Group returns the group that s sends through.
func (s *Set) Group() *mesh.Group { return s.group }

// Post sends frames in a letter, to a member that need not be a neighbour. Pieces are those in the frames.
func (s *Set) Post(to netip.AddrPort, frames []byte, pieces ...frame.Piece) {
	for i := 0; s.Trace && i < len(pieces); i++ {
		s.Cargo = append(s.Cargo, Cargo{ID: pieces[i].ID, Bytes: len(pieces[i].Data)})
	}
	s.spend(len(frames) + mesh.LetterOverhead - PacketOverhead)
	s.group.Post(s.Now, to, frames)
	s.Cargo = nil
}

// Add makes a link for a peer that came up.
func (s *Set) Add(peer *mesh.Peer) *Link {
	link := &Link{Peer: peer, set: s}
	s.All = append(s.All, link)
	*s.slots.At(link) = link
	return link
}

// Remove forgets a link, with any frames that wait for it.
func (s *Set) Remove(link *Link) {
	if s.link == link {
		s.link, s.packet, s.loaded = nil, s.packet[:0], s.loaded[:0]
	}
	s.All = slices.DeleteFunc(s.All, func(l *Link) bool { return l == link })
	s.slots.Reset(link)
}

// Of returns the link to a peer that is up.
func (s *Set) Of(peer *mesh.Peer) *Link { return s.slots[peer.Slot] }

// Best returns the link with the highest positive score, drawn at random among equals, or nil.
func (s *Set) Best(score func(*Link) int) *Link {
	var best *Link
	high, equals := 1, 0
	for _, link := range s.All {
		points := score(link)
		if points > high {
			high, equals = points, 0
		}
		if points == high {
			if equals++; equals == 1 || s.Rand.IntN(equals) == 0 {
				best = link
			}
		}
	}
	return best
}

// Tops returns the heights that the neighbours have said they have, ascending. It reuses buffer.
func (s *Set) Tops(buffer []uint64) []uint64 {
	tops := buffer[:0]
	for _, link := range s.All {
		if link.Known {
			tops = append(tops, link.Top)
		}
	}
	slices.Sort(tops)
	return tops
}

// UsualTop returns the greatest height that at least half of the neighbours have said they have, or 0.
func (s *Set) UsualTop() uint64 {
	tops := s.Tops(make([]uint64, 0, mesh.MaxPeers))
	if len(tops) == 0 {
		return 0
	}
	return tops[len(tops)/2]
}

// Any returns a link drawn at random from among, or nil.
func (s *Set) Any(among Mask) *Link {
	return s.Best(func(link *Link) int { return int(among >> link.Slot & 1) })
}
