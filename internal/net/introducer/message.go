package introducer

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// rosterHalf is the most contacts in each list of a roster: enough that one is alive and has room.
const rosterHalf = 4

// Unlisted is the rank of every member for which the introducer has no room.
const Unlisted = math.MaxUint64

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
	// Renews says that the sender has been listed since it started.
	Renews bool
	// Instance is drawn at each start. It tells two copies of a folder from one that has moved.
	Instance uint16
	// Port, unless zero, is where strangers can reach the sender's host.
	Port uint16
	// Reads asks for a Bulletin, with the notices after Cursor. Such a member may also leave a Notice.
	Reads  bool
	Cursor uint64
	Notice []byte
}

// The bits of a Register's flags.
const (
	wantRosterBit = 1 << iota
	renewsBit
	readsBit
)

// Append appends the packet to b.
func (m *Register) Append(b []byte) []byte {
	b = append(append(b, byte(link.KindRegister)), m.Topic[:]...)
	for _, field := range [...]uint64{uint64(m.Member), m.Nonce, m.Cookie} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	var flags byte
	if m.WantRoster {
		flags |= wantRosterBit
	}
	if m.Renews {
		flags |= renewsBit
	}
	if m.Reads {
		flags |= readsBit
	}
	b = binary.BigEndian.AppendUint16(append(b, byte(m.Reach), flags), m.Instance)
	if b = binary.BigEndian.AppendUint16(b, m.Port); m.Reads {
		b = appendNotice(binary.AppendUvarint(b, m.Cursor), m.Notice)
	}
	return b
}

func parseRegister(packet []byte) (m Register, err error) {
	r := wire.NewReader(packet)
	r.Byte()
	r.Fill(m.Topic[:])
	m.Member, m.Nonce, m.Cookie = link.MemberID(r.Uint64()), r.Uint64(), r.Uint64()
	m.Reach = link.ReadReach(&r)
	flags := r.Byte()
	m.WantRoster, m.Renews = flags&wantRosterBit != 0, flags&renewsBit != 0
	m.Instance, m.Port = link.ReadUint16(&r), link.ReadUint16(&r)
	if m.Reads = flags&readsBit != 0; m.Reads {
		m.Cursor, m.Notice = r.Uvarint(), readNotice(&r)
	}
	return m, r.Err()
}

// Withdraw says that a member has paused or left a channel. Rosters then name a member that is in it first, if there is one.
type Withdraw struct {
	Member link.MemberID
	// Nonce is that of its last Register. So a stranger cannot forge one, and one that comes late undoes no later Register.
	Nonce uint64
	// Deleted says that it has left for good, so that no roster names it again. Only such a Withdraw is answered.
	Deleted bool
}

// deletedBit is the only bit of a Withdraw's flags.
const deletedBit = 1

// Append appends the packet to b.
func (m Withdraw) Append(b []byte) []byte {
	var flags byte
	if m.Deleted {
		flags |= deletedBit
	}
	return binary.BigEndian.AppendUint64(append(appendWithdrawHead(b, m.Nonce), flags), uint64(m.Member))
}

func parseWithdraw(packet []byte) (Withdraw, error) {
	r := wire.NewReader(packet[1:])
	m := Withdraw{Nonce: r.Uint64(), Deleted: r.Byte()&deletedBit != 0, Member: link.MemberID(r.Uint64())}
	return m, r.Err()
}

// appendWithdrawHead appends the start of a Withdraw, which is all of its answer.
func appendWithdrawHead(b []byte, nonce uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(link.KindWithdraw)), nonce)
}

// ParseDeleted returns the nonce in the answer to a Withdraw.
func ParseDeleted(packet []byte) (nonce uint64, err error) {
	r := wire.NewReader(packet[1:])
	nonce = r.Uint64()
	return nonce, r.Err()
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
	// introducer has forgotten the member in between. It is zero if another node has taken the member's ID.
	Rank uint64
	// Seniors registered before the member. Others are drawn from everybody.
	Seniors, Others []link.Contact
	// Silent has a bit for each of those, the seniors lowest, that the introducer has not heard lately.
	Silent uint8
	Bulletin
	// Departed holds the latest members that have left for good.
	Departed []link.MemberID
}

// Append appends the packet to b.
func (m *Answer) Append(b []byte) []byte {
	b = wire.AppendAddr(binary.BigEndian.AppendUint64(append(b, byte(m.Kind)), m.Nonce), m.Seen)
	if m.Kind == link.KindChallenge {
		return binary.BigEndian.AppendUint64(b, m.Cookie)
	}
	b = binary.BigEndian.AppendUint64(b, m.Rank)
	return appendDeparted(m.append(append(link.AppendContacts(link.AppendContacts(b, m.Seniors), m.Others), m.Silent)), m.Departed)
}

// Awake returns the contacts that are not silent, or that the caller knows better of.
func (m *Answer) Awake(anyway func(link.Contact) bool) (seniors, others []link.Contact) {
	for i, c := range slices.Concat(m.Seniors, m.Others) {
		switch {
		case m.Silent&(1<<i) != 0 && !anyway(c):
		case i < len(m.Seniors):
			seniors = append(seniors, c)
		default:
			others = append(others, c)
		}
	}
	return seniors, others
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
		m.Others, m.Silent = link.ReadContacts(&r, rosterHalf), r.Byte()
		m.Bulletin, m.Departed = readBulletin(&r), readDeparted(&r)
	default:
		r.Fail()
	}
	return m, r.Err()
}

// AppendRelayHeader appends what makes an introducer pass the bytes after it to a member.
func AppendRelayHeader(b []byte, to link.MemberID) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(link.KindRelay)), uint64(to))
}

// AppendEchoRequest appends a keep-alive that the introducer is to send back after a wait, of up to 255 s.
func AppendEchoRequest(b []byte, wait time.Duration) []byte {
	return append(b, byte(link.KindKeepAlive), byte(wait/time.Second))
}
