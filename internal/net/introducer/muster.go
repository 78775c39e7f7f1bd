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
// A muster names only members that have just been heard. To hear them, the introducer hails the channel's members.

// The kinds follow those of package session.
const (
	// KindMuster is a request for a [Muster], or the answer.
	KindMuster link.Kind = 0x25 + iota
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
	// stayerAfter is how long a member must have been there, with no start and no muster of its own, to be a stayer.
	stayerAfter = 5 * time.Second
	// turnoutLife is how long one pass over a channel's members serves all who ask.
	turnoutLife = 500 * time.Millisecond
	// maxNamings is how many of those are told of one member, which may be a phone.
	maxNamings = 4
)

// Muster names members of a channel that are running now.
type Muster struct {
	// Nonce is that of the request.
	Nonce uint64
	// Stayers have been there for a while, and so are likely to be up to date. Others have just come, or ask for musters too.
	Stayers, Others []link.Contact
}

// AppendMusterRequest appends a request, which counts only from the address at which the member is registered.
func AppendMusterRequest(b []byte, nonce uint64, member link.MemberID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, byte(KindMuster)), nonce), uint64(member))
}

func (m *Muster) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(KindMuster)), m.Nonce)
	return link.AppendContacts(link.AppendContacts(b, m.Stayers), m.Others)
}

// ParseMuster reads the answer to a request.
func ParseMuster(packet []byte) (Muster, error) {
	r := wire.NewReader(packet[1:])
	m := Muster{Nonce: r.Uint64(), Stayers: link.ReadContacts(&r, rosterHalf), Others: link.ReadContacts(&r, rosterHalf)}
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

func (s *Server) muster(now mono.Time, from netip.AddrPort, request []byte) {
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
	answer := Muster{Nonce: nonce, Stayers: t.stayers.next(asker.id), Others: t.others.next(asker.id)}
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
