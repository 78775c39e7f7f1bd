package rpc

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

// This file has what a client does with a guide: it reads from the keepers that the guide names, and in a large channel it
// goes on following for as long as one of them admits it.

const (
	// A client turns to the mesh once so many keepers in a row have said that they are full: fewTurns if the fleet has no
	// room either, and otherwise manyTurns, which leaves time for further mirrors to start.
	fewTurns, manyTurns = 2, 8
	// A client that has followed for turnMemory since then begins that count anew.
	turnMemory = 5 * time.Second
	// storeEvery is the least time between two writes of the guide in one wake. While a crowd gathers, mirrors are added one by one.
	storeEvery = time.Minute
	// maxEphemeralCalls bounds those that wait for their answers. The oldest is given up.
	maxEphemeralCalls = 4 * fleet.Seats
)

// Follower is a member that takes what a feed brings beside its bundles.
type Follower interface {
	// Frugal reports whether the member is metered, or its uplink too weak to relay.
	Frugal() bool
	// Guided takes each new guide, and Overhear the frame of an ephemeral message.
	Guided(now mono.Time, guide *Guide)
	Overhear(now mono.Time, frame []byte)
	// StoredGuide returns what StoreGuide has last taken, also in an earlier run.
	StoredGuide() []byte
	StoreGuide(encoded []byte)
}

type guiding struct {
	guide *Guide // or nil
	// told is true once a keeper has sent the guide in this wake.
	told bool
	// unstored is true if the guide has changed enough to be stored. That waits for storeAt, or the end of the wake.
	unstored bool
	storeAt  mono.Time
	// turns counts the keepers in a row that have said that they are full, the last at turnedAt.
	turns    int
	turnedAt mono.Time
	// turnedAway is true once the member is to use the mesh.
	turnedAway bool
	inquiry    *session.Call
	ephemerals []*session.Call
}

func (v *Client) stopGuiding() {
	for _, call := range append(v.ephemerals, v.inquiry) {
		v.Sessions.Cancel(call)
	}
	v.guiding = guiding{}
}

// tickGuide has the reader use the guide, which at first is the one stored in an earlier wake.
func (v *Client) tickGuide(now mono.Time) {
	if v.Follower == nil {
		return
	}
	v.storeGuideIfDue(now)
	if stored := v.Follower.StoredGuide(); v.guide == nil && !v.told && len(stored) > 0 {
		v.useGuide(now, ParseGuide(stored))
		v.reader.Anticipate()
	}
	v.lapseGuide(now)
	if !v.reader.HasMirrors() && v.guide != nil && !v.Idle() {
		v.useMirrors(now)
	}
	v.reader.Frugal = v.guide != nil && v.Follower.Frugal()
	v.tickOverflow(now)
}

// lapseGuide drops the mirrors of a stored guide once one of them has not answered at all. The others may be gone too, and each
// would cost every wake a second. A seat's stream names those that there are.
func (v *Client) lapseGuide(now mono.Time) {
	mirror, failed := v.reader.FailedMirror()
	if !failed || v.told || v.Sessions.Connected(session.Server(mirror)) || v.Sessions.Queued(now, session.Server(mirror)) {
		return
	}
	lapsed := *v.guide
	lapsed.Servers, v.unstored = nil, true
	v.useGuide(now, &lapsed)
	v.storeGuideIfDue(now)
}

func (v *Client) useGuide(now mono.Time, guide *Guide) {
	ranked := sameServers(v.guide, guide) && guide.List == v.list.Number && v.reader.HasMirrors()
	if v.guide = guide; guide != nil && v.Follower != nil {
		v.Follower.Guided(now, guide)
	}
	v.reader.Frugal = guide != nil && v.Follower != nil && v.Follower.Frugal()
	v.reader.Roomy = guide != nil && guide.Room
	if !ranked {
		v.useMirrors(now)
	}
}

func sameServers(a, b *Guide) bool {
	return a != nil && b != nil && a.List == b.List && bytes.Equal(a.Servers, b.Servers)
}

func (v *Client) useMirrors(now mono.Time) {
	var servers []fleet.Keeper
	if v.guide != nil && v.guide.List == v.list.Number {
		servers = v.guide.Servers.Of(v.list)
	}
	SortByAffinity(servers, v.Self[:])
	v.reader.SetMirrors(now, servers)
}

// takeGuide takes a keeper's. It is stored only if that will change where the next wake reads, or how large it takes the channel to be.
func (v *Client) takeGuide(now mono.Time, raw []byte) {
	old, guide := v.guide, ParseGuide(raw)
	v.told = true
	v.useGuide(now, guide)
	alike := sameServers(old, guide) && guide.Census.Members() < 2*old.Census.Members()
	v.unstored = v.unstored || !alike && v.Follower != nil
	v.storeGuideIfDue(now)
}

func (v *Client) storeGuideIfDue(now mono.Time) {
	if v.unstored && now < v.storeAt {
		v.tickBy(v.storeAt)
	} else if v.unstored {
		v.storeAt = now.Add(storeEvery)
		v.storeGuide()
	}
}

func (v *Client) storeGuide() {
	if v.unstored {
		v.unstored = false
		v.Follower.StoreGuide(v.guide.Append(nil))
	}
}

func (v *Client) takeNote(now mono.Time, note feed.Note) {
	switch note.Kind {
	case feed.NoteGuide:
		v.takeGuide(now, note.Body)
	case feed.NoteEphemeral:
		if v.Follower != nil {
			v.Follower.Overhear(now, note.Body)
		}
	case feed.NoteFull, feed.NoteGrace:
		if now.Sub(v.turnedAt) > turnMemory {
			v.turns = 0
		}
		v.turns, v.turnedAt = v.turns+1, now
		noRoom := v.guide == nil || !v.guide.Room
		v.turnedAway = v.turnedAway || v.turns >= manyTurns || noRoom && (v.turns >= fewTurns || note.Kind == feed.NoteGrace)
	}
}

// noteRefusal takes what a keeper has said in refusing a read.
func (v *Client) noteRefusal(now mono.Time, by fleet.Keeper, why feed.Refusal) {
	if len(why.Guide) > 0 {
		v.takeGuide(now, why.Guide)
	} else if why.Gone && !slices.Contains(v.keepers[:], by) && !v.told { // the stored guide is out of date
		v.takeGuide(now, nil)
	}
}

// Follows reports whether the keepers feed the member for as long as it is awake, so that it needs no links.
func (v *Client) Follows() bool {
	return v.told && v.HasFollowers() && !v.turnedAway && !v.inCore()
}

// FollowsInCore reports whether the member is to follow though it has links. Those of the core are only for a time when the keepers
// are full or gone. They are slower than the feed, above all at the start of a stream and while neighbours fall asleep.
func (v *Client) FollowsInCore() bool {
	return v.told && v.HasFollowers() && !v.turnedAway && v.inCore()
}

// inCore reports whether the guide draws this member for the mesh. It draws no frugal one.
func (v *Client) inCore() bool {
	lot := binary.BigEndian.Uint32(v.Self[8:]) ^ binary.BigEndian.Uint32(v.channel[8:])
	return v.guide.Core > 0 && bits.LeadingZeros32(lot) >= int(v.guide.Core-1) && !v.reader.Frugal
}

// HasFollowers reports whether other members may be following the keepers with no links.
func (v *Client) HasFollowers() bool { return v.guide != nil && v.guide.Crowd }

// Afforded reports whether the keepers have room for the member to follow, as far as it knows. The keepers of a large channel must have said so.
func (v *Client) Afforded(large bool) bool {
	if v.HasFollowers() {
		return v.guide.Room && !v.turnedAway
	}
	return !large && !v.turnedAway
}

// AskForRoom is for a member of the mesh. It calls yes if a keeper says that the fleet has room for it to follow.
func (v *Client) AskForRoom(now mono.Time, seat int, yes func(now mono.Time)) {
	v.Sessions.Cancel(v.inquiry)
	v.inquiry = v.ask(now, seat, kindGuide, nil, func(now mono.Time, s standing, rest *wire.Reader) {
		if s.refusal != 0 {
			return
		}
		if v.takeGuide(now, rest.Bytes(rest.Len())); v.HasFollowers() && v.guide.Room {
			if v.turns, v.turnedAway = 0, false; !v.inCore() {
				yes(now)
			}
		}
	})
}

// SendEphemeral hands the frame of an ephemeral message to each keeper, which passes it on to its followers, mirrors and neighbours.
func (v *Client) SendEphemeral(now mono.Time, frame []byte) {
	for seat := range v.keepers {
		if v.failing(seat) {
			continue
		}
		if len(v.ephemerals) == maxEphemeralCalls {
			v.Sessions.Cancel(v.ephemerals[0])
			v.ephemerals = v.ephemerals[1:]
		}
		v.ephemerals = append(v.ephemerals, v.call(now, seat, kindEphemeral, frame, func(mono.Time, standing, *wire.Reader) {}))
	}
}
