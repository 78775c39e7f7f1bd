package fleetclient

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// linksFirst is how long a newcomer that has just learned of the fleet leaves the choice of its start to its neighbours.
// A neighbour dates the join more closely than a keeper does, so the newcomer gets fewer messages from before its join.
// It is also the pause before the keepers are asked again, if their start has not reached the disk.
const linksFirst = 5 * time.Second

// Newcomer is a member that may have joined from now.
type Newcomer interface {
	// ChoosingStart reports whether the member has joined from now, and has no start yet.
	ChoosingStart() bool
	// SinceJoining returns how long ago it joined, at most.
	SinceJoining() time.Duration
	// StartFromKeepers is [history.History.StartFromKeepers].
	StartFromKeepers(cuts [][]byte, reached uint64)
}

// starting is the state of asking the keepers for a start.
type starting struct {
	poll *rpc.StartPoll // or nil
	// notBefore is when the next poll may begin.
	notBefore mono.Time
}

func (g *Client) needsStart() bool {
	return g.member.Client() != nil && !g.closed && g.member.Awake() && g.member.ChoosingStart()
}

func (g *Client) startDeadline() mono.Time {
	switch poll, needed := g.starting.poll, g.needsStart(); {
	case poll == nil && needed:
		return max(g.starting.notBefore, g.member.Now())
	case poll == nil:
		return mono.Never
	case !needed || poll.List() != g.list:
		return g.member.Now()
	default:
		return poll.Deadline()
	}
}

func (g *Client) tickStart() {
	now, s := g.member.Now(), &g.starting
	if s.poll != nil && (!g.needsStart() || s.poll.List() != g.list) {
		g.stopStarting()
	}
	if !g.needsStart() || now < s.notBefore {
		return
	}
	if s.poll == nil {
		s.poll = rpc.NewStartPoll(g.member.Calls(), g.list, g.member.SinceJoining)
	}
	if cuts, reached := s.poll.Tick(now); cuts != nil {
		g.stopStarting()
		s.notBefore = now.Add(linksFirst)
		g.member.StartFromKeepers(cuts, reached)
	}
}

func (g *Client) stopStarting() {
	if g.starting.poll != nil {
		g.starting.poll.Cancel()
		g.starting.poll = nil
	}
}
