package mirror

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/transfer"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// This file reads the source's feed into the window.
//
// A seat ends all its streams when a record arrives in an owned channel. So a mirror holds back the first bundles of each new stream
// until the seat has answered a later report. A key that a ban has shut out then never gets a message that the seat has logged after the ban.

// maxGaps bounds the IDs that a mirror asks for by name.
const maxGaps = 64

type following struct {
	reader *feed.Reader // nil while it follows nobody
	// The present stream's first bytes came at flowingAt, or 0. The source has answered a report that was sent at checkedAt.
	flowingAt, checkedAt mono.Time
	// bytesAt is when its last bytes came.
	bytesAt mono.Time
	owed    owed
	// held, unless nil, takes the batch that waits for such an answer.
	held func()
	// gaps holds the parents that a change of seats has made it pass.
	gaps []wire.ID
}

func (m *mirror) follow(now mono.Time) {
	config := &m.service.config
	if !m.started {
		return
	}
	if m.reader == nil {
		m.reader = feed.NewReader(feed.Config{
			Self: config.Self, Member: follower{m.window, m}, Sessions: config.Calls, Intake: config.Intake, Call: m.callToRead,
			Denied: func(wire.ID) bool { return false }, Wake: m.wake, Note: m.passOn,
		})
		m.reader.Switched = m.filled
		m.reader.Follow(now, m.seats[m.source].Keeper)
	}
	if take := m.held; take != nil && m.checked() {
		m.held = nil
		take()
	}
	m.reader.Tick(now)
}

func (m *mirror) checked() bool { return !m.owned() || m.checkedAt > m.flowingAt }

// caughtUp reports whether the window has all that the source has sent.
func (m *mirror) caughtUp() bool { return m.reader != nil && m.flowingAt != 0 && !m.reader.Behind() }

func (m *mirror) stopFollowing() {
	if m.reader != nil {
		m.reader.Close()
	}
	m.reader, m.held, m.flowingAt, m.owed = nil, nil, 0, owed{}
}

func (m *mirror) callToRead(now mono.Time, to fleet.Keeper, request []byte, sink transfer.Sink, refused func(mono.Time, feed.Refusal)) *session.Call {
	call := rpc.ReadCall(m.link, m.service.config.Self, to, request, &watchedSink{Sink: sink, mirror: m}, refused)
	m.service.config.Calls.Call(now, call)
	return call
}

// watchedSink notes when a stream's first bytes come.
type watchedSink struct {
	transfer.Sink
	mirror *mirror
	flows  bool
}

func (s *watchedSink) Write(now mono.Time, p []byte) {
	if !s.flows {
		s.flows, s.mirror.flowingAt = true, now
	}
	s.mirror.bytesAt = now
	s.Sink.Write(now, p)
}

// passOn gives the mirror's followers the ephemeral messages of the source's stream.
func (m *mirror) passOn(now mono.Time, note feed.Note) {
	if note.Kind == feed.NoteEphemeral && m.server != nil && m.checked() {
		m.server.Tell(now, note)
	}
}

// follower is a mirror as its feed.Reader sees it. It parks nothing and checks no signature, since its readers do both.
type follower struct {
	*window
	m *mirror
}

func (f follower) TakeBranch(from wire.Key, raws [][]byte, named []wire.ID, done func(mono.Time)) {
	m := f.m
	if !m.checked() {
		m.held = func() { f.TakeBranch(from, raws, named, done) }
		return
	}
	for _, raw := range raws {
		b, err := f.codec.Parse(m.channel, raw)
		if err != nil {
			continue
		}
		f.add(b)
		for _, parent := range b.Parents {
			if parent.Height > f.base && !f.Holds(parent) && !slices.Contains(m.gaps, parent) {
				m.gaps = append(m.gaps[max(0, len(m.gaps)+1-maxGaps):], parent)
			}
		}
	}
	done(m.now)
}

func (f follower) Gaps() []wire.ID {
	f.m.gaps = slices.DeleteFunc(f.m.gaps, func(id wire.ID) bool { return id.Height <= f.base || f.Holds(id) })
	slices.SortFunc(f.m.gaps, wire.ID.Compare)
	return f.m.gaps
}

func (follower) Heads() []wire.ID                { return nil }
func (follower) FetchFrom() uint64               { return 0 }
func (follower) Parked(uint64, uint64) []wire.ID { return nil }
func (follower) Partial() (wire.ID, []byte)      { return wire.ID{}, nil }
func (follower) SetPartial(wire.ID, []byte)      {}
