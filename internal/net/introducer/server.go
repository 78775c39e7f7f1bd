// Package introducer is the public node that tells the members of a channel of each other, and
// passes sealed packets between those that cannot meet. It holds no channel's secret, does no I/O,
// and never sends an unproven address more bytes or datagrams than came from it.
//
// A receiver ignores unknown flags, and further bytes in a registration, a withdrawal and their answers.
//
//	0x10 echo       seconds[1], after which the introducer sends a keep-alive back
//	0x16 register   topic[16] | member ID[8] | nonce[8] | cookie[8] | reach[1] | flags[1] | instance[2] | advertised port[2]
//	                and with the flag for notices: cursor, as a varint | size[1], a notice
//	0x17 challenge  nonce[8] | address seen | cookie[8]
//	0x18 roster     nonce[8] | address seen | rank[8] | count[1], seniors | count[1], others | a bit for each that is silent[1]
//	                and if there is a bulletin: 0x01 | young[1] | cursor, as a varint | count[1], notices with their sizes
//	                and if members have left: 0x02 | count[1], member IDs[8 each]
//	0x19 unknown    nothing: register again
//	0x1a relay      member ID[8] | a packet for that member
//	0x1b relayed    a packet
//	0x20 withdraw   the last registration's nonce[8] | flags[1] | member ID[8]
//	0x25 peer list  asked: nonce[8] | member ID[8]; answered: nonce[8] | contacts of stayers | contacts of others
//	0x26 hail       nothing: send a keep-alive
package introducer

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

const (
	// Refresh is how often a member registers again.
	Refresh = 30 * time.Minute
	// RelayRate is the bytes a second that are relayed for one address.
	RelayRate = 2e6 / 8
	// MemberLife is how long a registration lasts. It lets a member miss one refresh.
	MemberLife = 2*Refresh + 5*time.Minute
	// cookieLife is the least that a cookie lasts; the most is twice that.
	cookieLife = 2 * time.Hour
	// sweepEvery is how often expired members are removed, which visits the whole table.
	sweepEvery = 5 * time.Minute

	// smallPacket is the size, in bytes, of the calls and handshakes that may overdraw a quota by
	// its burst, so that they still pass when relayed traffic has used it up.
	smallPacket = 256
)

// The quotas on relaying, in bytes, with bursts of half a second.
var (
	// clientRelay carries one member's share of a busy channel.
	clientRelay = flow.Limit{Rate: RelayRate, Burst: 1e6 / 8}
	// totalRelay leaves most of a 100 Mbit/s line for introductions.
	totalRelay = flow.Limit{Rate: 40e6 / 8, Burst: 20e6 / 8}
)

// Output takes the packets that a Server sends. The data is valid only during the call.
type Output interface {
	Packet(to netip.AddrPort, data []byte)
}

// Stats describes a Server. The first three are present sizes, and the rest count from its start.
type Stats struct {
	Channels, Members, Clients int

	Registrations  uint64 // answered with a roster
	Unlisted       uint64 // of those, not stored because the table was full
	RelayedPackets uint64
	RelayedBytes   uint64
	OverQuota      uint64 // packets not relayed
}

// Server is one introducer. It is not safe for concurrent use.
type Server struct {
	out      Output
	cookies  hash.Hash
	table    table
	relayed  flow.Bucket
	started  mono.Time
	sweepAt  mono.Time
	echoes   echoes
	turnouts map[link.Topic]*turnout
	stats    Stats
	buffer   []byte
}

// New returns an introducer that knows nobody. It panics if entropy fails.
func New(now mono.Time, entropy io.Reader, out Output) *Server {
	var seeds [64]byte
	if _, err := io.ReadFull(entropy, seeds[:]); err != nil {
		panic(err)
	}
	return &Server{
		out:      out,
		cookies:  hmac.New(sha256.New, seeds[:32]),
		table:    newTable(rand.New(rand.NewChaCha8([32]byte(seeds[32:])))),
		started:  now,
		sweepAt:  now.Add(sweepEvery),
		turnouts: map[link.Topic]*turnout{},
		buffer:   make([]byte, 0, link.MaxPacket),
	}
}

// Receive handles one packet.
func (s *Server) Receive(now mono.Time, from netip.AddrPort, data []byte) {
	if len(data) == 0 || len(data) > link.MaxPacket || !from.IsValid() {
		return
	}
	from = wire.Unmap(from)
	switch link.Kind(data[0]) {
	case link.KindRegister:
		if m, err := parseRegister(data); err == nil {
			s.register(now, from, &m)
		}
	case link.KindWithdraw:
		if m, err := parseWithdraw(data); err == nil {
			if s.table.withdraw(now, from, m); m.Deleted {
				s.out.Packet(from, appendWithdrawHead(s.buffer[:0], m.Nonce))
			}
		}
	case link.KindKeepAlive:
		if c := s.hear(now, from); c != nil && len(data) > 1 {
			s.planEcho(now, c, time.Duration(data[1])*time.Second)
		}
	case link.KindRelay:
		if sender := s.hear(now, from); len(data) > link.RelayHeader {
			s.relay(now, sender, link.MemberID(binary.BigEndian.Uint64(data[1:])), data[link.RelayHeader:])
		}
	case KindPeerList:
		s.peerList(now, from, data)
	case link.KindBatch:
		s.registerAll(now, from, data)
	default:
	}
}

// registerAll takes a batch, which holds only registrations. It stops at the first challenge, so an unproven
// address gets one datagram for one.
func (s *Server) registerAll(now mono.Time, from netip.AddrPort, batch []byte) {
	for packet := range link.Batched(batch) {
		m, err := parseRegister(packet)
		if link.Kind(packet[0]) != link.KindRegister || err != nil || !s.register(now, from, &m) {
			return
		}
	}
}

// Tick does what is due.
func (s *Server) Tick(now mono.Time) {
	s.sendEchoes(now)
	if now >= s.sweepAt {
		s.table.sweep(now)
		s.table.sweepNotices(now)
		clear(s.turnouts)
		s.sweepAt = now.Add(sweepEvery)
	}
}

// Deadline returns when Tick is next due.
func (s *Server) Deadline() mono.Time { return min(s.sweepAt, s.echoes.next()) }

// Stats returns the present figures.
func (s *Server) Stats() Stats {
	stats := s.stats
	stats.Channels, stats.Members, stats.Clients = len(s.table.topics), len(s.table.members), len(s.table.clients)
	return stats
}

// hear returns the client at an address. If there is none it says so, which is how members learn
// that the introducer has restarted or that their own address has changed.
func (s *Server) hear(now mono.Time, from netip.AddrPort) *client {
	c := s.table.clients[from]
	if c == nil {
		s.out.Packet(from, append(s.buffer[:0], byte(link.KindUnknown)))
		return nil
	}
	c.hear(now)
	return c
}

// register answers a registration, and reports whether its address is proven.
func (s *Server) register(now mono.Time, from netip.AddrPort, m *Register) (proven bool) {
	answer := Answer{Kind: link.KindRoster, Nonce: m.Nonce, Seen: from}
	epoch := uint64(now / mono.Time(cookieLife))
	if cookie := s.cookie(epoch, from); m.Cookie != cookie && m.Cookie != s.cookie(epoch-1, from) {
		answer.Kind, answer.Cookie = link.KindChallenge, cookie
		s.out.Packet(from, answer.Append(s.buffer[:0]))
		return false
	}
	// Of two nodes with one ID the later start keeps it. The other is made to ask, if it still runs.
	if rival := s.table.rival(from, m); rival != nil && m.Renews {
		s.out.Packet(from, answer.Append(s.buffer[:0]))
		return true
	} else if rival != nil {
		s.out.Packet(rival.addr, append(s.buffer[:0], byte(link.KindUnknown)))
	}
	if m.WantRoster {
		answer.Seniors, answer.Others = s.table.roster(now, from, m)
		answer.Silent = s.table.silent(now, slices.Concat(answer.Seniors, answer.Others))
		answer.Departed = slices.Clone(s.table.departed[m.Topic])
	}
	s.stats.Registrations++
	if answer.Rank = s.table.list(now, from, m); answer.Rank == Unlisted {
		s.stats.Unlisted++
	} else {
		s.table.post(now, from, m)
	}
	if m.Reads {
		answer.Young = now.Sub(s.started) < Infancy
		answer.Notices, answer.Cursor = s.table.noticesFor(m)
	}
	s.out.Packet(from, answer.Append(s.buffer[:0]))
	return true
}

func (s *Server) cookie(epoch uint64, addr netip.AddrPort) uint64 {
	s.cookies.Reset()
	s.cookies.Write(wire.AppendAddr(binary.BigEndian.AppendUint64(s.buffer[:0], epoch), addr))
	return binary.BigEndian.Uint64(s.cookies.Sum(s.buffer[:0]))
}

// relay passes a packet on. A member that has just moved is not a client yet, but may call others:
// that is charged to the target.
func (s *Server) relay(now mono.Time, sender *client, to link.MemberID, packet []byte) {
	target := s.table.members[to]
	if target == nil || sender == nil && (link.Kind(packet[0]) != link.KindCall || len(packet) > smallPacket) {
		return
	}
	if sender == nil {
		sender = target.client
	}
	if !spend(now, &sender.relayed, clientRelay, len(packet)) || !spend(now, &s.relayed, totalRelay, len(packet)) {
		s.stats.OverQuota++
		return
	}
	s.stats.RelayedPackets++
	s.stats.RelayedBytes += uint64(len(packet))
	s.out.Packet(target.client.addr, append(append(s.buffer[:0], byte(link.KindRelayed)), packet...))
}

func spend(now mono.Time, quota *flow.Bucket, limit flow.Limit, size int) bool {
	if size <= smallPacket {
		limit.Burst *= 2
	}
	return quota.Take(now, limit, size)
}
