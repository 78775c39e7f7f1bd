package introducer

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// A roster goes by keep-alives, so for half a minute it names members that have gone as readily as one that has stayed.
// A peer list names only members that have just been heard. To hear them, the introducer hails the channel's members.

// The kinds follow those of package session.
const (
	// KindPeerList is a request for a [PeerList], or the answer.
	KindPeerList link.Kind = 0x25 + iota
	// KindHail asks a client for a keep-alive.
	KindHail
)

const (
	// justNow is how lately a member must have been heard to be named.
	justNow = 3 * time.Second
	// goneAfter is two rounds of keep-alives. A client that has been silent for longer is not hailed.
	goneAfter = 2 * recently
	// maxHails is how often a client is hailed between two packets from it.
	maxHails = 6
	// stayerAfter is how long a member must have been there, with no start and no peer list of its own, to be a stayer.
	stayerAfter = 5 * time.Second
	// turnoutLife is how long one pass over a channel's members serves all who ask.
	turnoutLife = 500 * time.Millisecond
	// maxNamings is how many of those are told of one member, which may be a phone.
	maxNamings = 4
)

// PeerList names members of a channel that are running now.
type PeerList struct {
	// Nonce is that of the request.
	Nonce uint64
	// Stayers have been there for a while, and so are likely to be up to date. Others have just come, or ask for peer lists too.
	Stayers, Others []link.Contact
}

// AppendPeerListRequest appends a request, which counts only from the address at which the member is registered.
func AppendPeerListRequest(b []byte, nonce uint64, member link.MemberID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, byte(KindPeerList)), nonce), uint64(member))
}

func (m *PeerList) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(KindPeerList)), m.Nonce)
	return link.AppendContacts(link.AppendContacts(b, m.Stayers), m.Others)
}

// ParsePeerList reads the answer to a request.
func ParsePeerList(packet []byte) (PeerList, error) {
	r := wire.NewReader(packet[1:])
	m := PeerList{Nonce: r.Uint64(), Stayers: link.ReadContacts(&r, rosterHalf), Others: link.ReadContacts(&r, rosterHalf)}
	return m, r.Err()
}

// turnout is who was there at one pass over a channel's members.
type turnout struct {
	at              mono.Time
	stayers, others rota
}

// rota names its members in turn.
type rota struct {
	members []link.Contact
	named   int
}

func (r *rota) next(asker link.MemberID) (contacts []link.Contact) {
	for range min(len(r.members), rosterHalf, maxNamings*len(r.members)-r.named) {
		if c := r.members[r.named%len(r.members)]; c.ID != asker {
			contacts = append(contacts, c)
		}
		r.named++
	}
	return contacts
}

func (s *Server) peerList(now mono.Time, from netip.AddrPort, request []byte) {
	r := wire.NewReader(request[1:])
	nonce, asker := r.Uint64(), s.table.members[link.MemberID(r.Uint64())]
	if r.Err() != nil || s.hear(now, from) == nil || asker == nil || asker.client.addr != from {
		return
	}
	asker.since = now
	t := s.turnouts[asker.topic]
	if t == nil || now.Sub(t.at) >= turnoutLife {
		t = s.takeTurnout(now, s.table.topics[asker.topic])
		s.turnouts[asker.topic] = t
	}
	answer := PeerList{Nonce: nonce, Stayers: t.stayers.next(asker.id), Others: t.others.next(asker.id)}
	s.out.Packet(from, answer.append(s.buffer[:0]))
}

// takeTurnout lists the members that have just been heard. If few are stayers it hails the rest, for the next turnout.
func (s *Server) takeTurnout(now mono.Time, members []*member) *turnout {
	t, start := &turnout{at: now}, s.table.rng.IntN(len(members))
	var unheard []*client
	for _, m := range slices.Concat(members[start:], members[:start])[:min(len(members), scanned)] {
		switch silence := now.Sub(m.client.heard); {
		case m.withdrawn || silence >= goneAfter:
		case silence >= justNow:
			unheard = append(unheard, m.client)
		case now.Sub(m.since) >= stayerAfter:
			t.stayers.members = append(t.stayers.members, m.contact())
		default:
			t.others.members = append(t.others.members, m.contact())
		}
	}
	for _, c := range unheard {
		if len(t.stayers.members) < rosterHalf && c.hails < maxHails && now >= c.hailAt {
			c.hails, c.hailAt = c.hails+1, now.Add(turnoutLife)
			s.out.Packet(c.addr, append(s.buffer[:0], byte(KindHail)))
		}
	}
	return t
}
