package introducer

import (
	"encoding/binary"
	"net/netip"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// rosterHalf is the most contacts in each list of a roster: enough that one is alive and has room.
const rosterHalf = 4

// Register asks an introducer to list the sender under a topic.
type Register struct {
	Topic  link.Topic
	Member link.MemberID
	// Nonce comes back in the answer, so that only someone on the path can forge one.
	Nonce uint64
	// Cookie is from the last challenge. It proves that the sender receives at its address.
	Cookie uint64
	Reach  link.Reach
	// WantRoster is false if the sender needs no contacts.
	WantRoster bool
}

// Append appends the packet to b.
func (m *Register) Append(b []byte) []byte {
	b = append(append(b, byte(link.KindRegister)), m.Topic[:]...)
	for _, field := range [...]uint64{uint64(m.Member), m.Nonce, m.Cookie} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	if m.WantRoster {
		return append(b, byte(m.Reach), 1)
	}
	return append(b, byte(m.Reach), 0)
}

func parseRegister(packet []byte) (m Register, err error) {
	r := wire.NewReader(packet)
	r.Byte()
	r.Fill(m.Topic[:])
	m.Member, m.Nonce, m.Cookie = link.MemberID(r.Uint64()), r.Uint64(), r.Uint64()
	m.Reach, m.WantRoster = link.ReadReach(&r), r.Byte()&1 != 0
	return m, r.Err()
}

// Answer is a challenge or a roster. A challenge is shorter than the Register that it answers.
type Answer struct {
	Kind  link.Kind
	Nonce uint64
	// Seen is where the Register came from.
	Seen netip.AddrPort

	// Cookie is set in a challenge.
	Cookie uint64

	// Rank, in a roster, is the member's place in the order of registration. It changes only if the
	// introducer has forgotten the member in between.
	Rank uint64
	// Seniors registered before the member. Others are drawn from everybody.
	Seniors, Others []link.Contact
}

// Append appends the packet to b.
func (m *Answer) Append(b []byte) []byte {
	b = wire.AppendAddr(binary.BigEndian.AppendUint64(append(b, byte(m.Kind)), m.Nonce), m.Seen)
	if m.Kind == link.KindChallenge {
		return binary.BigEndian.AppendUint64(b, m.Cookie)
	}
	b = binary.BigEndian.AppendUint64(b, m.Rank)
	return link.AppendContacts(link.AppendContacts(b, m.Seniors), m.Others)
}

// ParseAnswer is the inverse of [Answer.Append].
func ParseAnswer(packet []byte) (Answer, error) {
	r := wire.NewReader(packet)
	m := Answer{Kind: link.Kind(r.Byte()), Nonce: r.Uint64(), Seen: r.Addr()}
	switch m.Kind {
	case link.KindChallenge:
		m.Cookie = r.Uint64()
	case link.KindRoster:
		m.Rank = r.Uint64()
		m.Seniors = link.ReadContacts(&r, rosterHalf)
		m.Others = link.ReadContacts(&r, rosterHalf)
	default:
		r.Fail()
	}
	return m, r.Err()
}

// AppendRelayHeader appends what makes an introducer pass the bytes after it to a member.
func AppendRelayHeader(b []byte, to link.MemberID) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(link.KindRelay)), uint64(to))
}
