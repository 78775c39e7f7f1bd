// Package mirror lets the keepers that have no seat for a busy channel serve its feed, as read replicas. Only keepers run
// it. docs/mirrors.md describes the design.
//
// A mirror follows one seat's feed with the same [feed.Reader] as a phone, and serves it with the same [feed.Server] as a
// seat. Its only copy is a window of the log in memory. So it writes nothing, and a crash leaves nothing behind.
//
// A mirror's word counts for nothing. It names no heads, gives no receipts and has no view, and readers verify all that it sends.
//
// There is no coordinator. Each seat has a roster, which invites keepers by the load that it sees, in an order that is the same at
// all seats. A mirror reports to all three seats, and ends once none of them wants it.
package mirror

import (
	"math/rand/v2"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// Config is what a [Service] takes from its keeper.
type Config struct {
	Self   wire.Key
	Codec  wire.Codec
	Rand   *rand.Rand
	Calls  rpc.Sessions
	Intake *feed.Intake
	Egress *feed.Egress
	List   func() *fleet.List
	// Silent reports whether a keeper has long gone unheard, and Swamped whether this one is short of CPU.
	Silent  func(now mono.Time, keeper wire.Key) bool
	Swamped func(now mono.Time) bool
	// Origin returns a channel for which the keeper has a seat, or nil.
	Origin func(wire.ChannelID) Origin
}

// Service is a keeper's part in mirroring: the rosters of its own busy channels, and its mirrors of other keepers' channels.
type Service struct {
	config  Config
	rosters []*roster
	mirrors []*mirror
	// rostersAt is when the next roster is due. A keeper may have hundreds, and is asked for its deadline at each packet.
	rostersAt mono.Time
	// run tells this start of the keeper from its others.
	run uint64
}

// New returns a service with no rosters and no mirrors.
func New(config Config) *Service { return &Service{config: config, rostersAt: mono.Never} }

// Count enters the mirrors in a keeper's status.
func (s *Service) Count(usage *replica.Usage) {
	for _, m := range s.mirrors {
		usage.Mirroring, usage.MirrorBytes = usage.Mirroring+1, usage.MirrorBytes+m.window.BytesFrom(0)
	}
	for _, r := range s.rosters {
		if len(r.posts) > 0 {
			usage.Mirrored++
		}
	}
}

// Log returns the keeper's copy of a channel that it mirrors, or nil.
func (s *Service) Log(channel wire.ChannelID) feed.Log {
	if m := s.mirrorOf(channel); m != nil {
		return m.window
	}
	return nil
}

// Ready reports whether the keeper would now serve a channel as its mirror.
func (s *Service) Ready(now mono.Time, channel wire.ChannelID) bool {
	m := s.mirrorOf(channel)
	return m != nil && m.ready(now)
}

// Serves reports whether it would serve it to a key.
func (s *Service) Serves(now mono.Time, channel wire.ChannelID, key wire.Key) bool {
	return s.Ready(now, channel) && s.mirrorOf(channel).admits(key)
}

// Readers returns how many reads of a mirrored channel are open.
func (s *Service) Readers(channel wire.ChannelID) int {
	if m := s.mirrorOf(channel); m != nil && m.server != nil {
		return m.server.Streams()
	}
	return 0
}

// Deadline returns when Tick is next due.
func (s *Service) Deadline() mono.Time {
	due := s.rostersAt
	for _, m := range s.mirrors {
		due = min(due, m.deadline())
	}
	return due
}

// Tick does what is due.
func (s *Service) Tick(now mono.Time) {
	if s.rostersAt <= now {
		s.rostersAt = mono.Never
		s.rosters = slices.DeleteFunc(s.rosters, func(r *roster) bool { return r.reviewAt <= now && !r.review(now) })
		for _, r := range s.rosters {
			s.rostersAt = min(s.rostersAt, r.reviewAt)
		}
	}
	limit := s.windowLimit()
	s.mirrors = slices.DeleteFunc(s.mirrors, func(m *mirror) bool { return m.deadline() <= now && !m.tick(now, limit) })
}

// windowLimit returns the most bytes that one window may hold. The longest windows share what the others leave of allWindowsBytes.
// Most mirrored channels are quiet, and a reader that is further behind than a window has only the seats and helpers.
func (s *Service) windowLimit() int64 {
	sizes := make([]int64, 0, maxMirrors+heavyMirrors)
	for _, m := range s.mirrors {
		sizes = append(sizes, m.window.BytesFrom(0))
	}
	slices.Sort(sizes)
	left := allWindowsBytes
	for i, size := range sizes {
		share := left / int64(len(sizes)-i)
		if size > share {
			return min(share, windowBytes)
		}
		left -= size
	}
	return windowBytes
}

// ServeKeeper answers another keeper's call, whose first byte it ignores.
func (s *Service) ServeKeeper(now mono.Time, request session.Request) {
	r := wire.NewReader(request.Body[1:])
	switch kind := r.Byte(); kind {
	case kindInvitation:
		q := readInvitation(&r)
		request.Answer([]byte{flag(r.Err() == nil && s.accept(now, request.From(), q))})
	case kindReport:
		request.Answer(s.takeReport(now, request.From(), readReport(&r), r.Err() == nil).append())
	default:
		request.Answer(nil)
	}
}

// ServePhone takes a request if that is a read of a channel which the keeper mirrors, and reports whether it was.
func (s *Service) ServePhone(now mono.Time, request session.Request) bool {
	channel, isRead := rpc.ChannelOfRead(request)
	m := s.mirrorOf(channel)
	if isRead && m != nil {
		m.serve(now, request)
	}
	return isRead && m != nil
}

func (s *Service) mirrorOf(channel wire.ChannelID) *mirror {
	if at := slices.IndexFunc(s.mirrors, func(m *mirror) bool { return m.channel == channel }); at >= 0 {
		return s.mirrors[at]
	}
	return nil
}

// seatOf returns a key's place among a channel's keepers, or -1.
func (s *Service) seatOf(channel wire.ChannelID, key wire.Key) int {
	seats := s.config.List().Seats(channel)
	return slices.IndexFunc(seats[:], func(k fleet.Keeper) bool { return k.Key == key })
}

func (s *Service) call(now mono.Time, to fleet.Keeper, request []byte, done func(mono.Time, []byte)) *session.Call {
	call := &session.Call{To: session.Server(to), Request: request, Done: done}
	s.config.Calls.Call(now, call)
	return call
}
