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
	"kestrel.example/skein/internal/proto/pace"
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

	// Out is where the channel's frames are queued.
	Out *pace.Queue

	stream  float64
	serving bool // history, from HistoryAt to SentHistory
	group   *mesh.Group
	slots   Table[*Link]
}

// Attach gives s the group that it sends through.
func (s *Set) Attach(group *mesh.Group, out *pace.Queue) {
	s.group, s.Colour, s.Out = group, group.Colour(), out
}

// Delay returns about how much PutLater adds to a question and its answer.
func (s *Set) Delay() time.Duration {
	if s.Lazy {
		return 2 * laterBy
	}
	return 0
}

// Group returns the group that s sends through.
func (s *Set) Group() *mesh.Group { return s.group }

// Post sends frames in a letter, to a member that need not be a neighbour. Pieces are those in the frames.
func (s *Set) Post(to netip.AddrPort, frames []byte, pieces ...frame.Piece) {
	terms := pace.Terms{Life: time.Second, Apart: true}
	if len(pieces) > 0 {
		terms.Class, terms.Cargo = pace.Publish, Cargo{ID: pieces[0].ID, Bytes: len(pieces[0].Data)}
	}
	s.Out.Post(s.Now, to, terms, frames)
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
	tops := s.Tops(make([]uint64, 0, 64))
	if len(tops) == 0 {
		return 0
	}
	return tops[len(tops)/2]
}

// Any returns a link drawn at random from among, or nil.
func (s *Set) Any(among Mask) *Link {
	return s.Best(func(link *Link) int { return int(among >> link.Slot & 1) })
}
