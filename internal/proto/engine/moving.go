package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/directory"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/pace"
)

const (
	// An edition counts milliseconds in steps of editionStep. Its low bits are left to chance, so that two changes made
	// at once have a winner.
	editionStep = 1 << 16
	// editionLeap, a day, is the most that one frame raises the edition past the clock, so that a member cannot use up the numbers.
	editionLeap = 24 * 60 * 60 * 1000 * editionStep
	// longestLeap, a century, is the same for a change by this member's own app.
	longestLeap = 100 * 365 * editionLeap
	// moveRetry is the first pause before a move is told again, and rarestMove the longest.
	moveRetry, rarestMove = 300 * time.Millisecond, 5 * time.Minute
)

// moving tells each neighbour of the channel's latest introducers until it has them. It costs nothing
// in a channel whose introducers were never replaced. In an owned channel, a record does its job.
type moving struct {
	editions  mesh.Table[uint64]
	moveAt    mono.Time
	movePause time.Duration
	// followAt is when a neighbour may next change the settings, so that none can keep the disk busy.
	followAt mono.Time
	// invited are the introducers of the last invite that was joined with after a move.
	invited directory.List
}

// Introducers describes the channel's own.
func (c *Channel) Introducers() []directory.Introducer {
	return c.node.Directory.Describe(c.settings.AllIntroducers())
}

func (c *Channel) useIntroducers() {
	if c.awaitsTurn() {
		return
	}
	own := c.settings.AllIntroducers()
	c.node.Directory.Use(c.now(), c.group, directory.List{
		Addrs: slices.Concat(own.Addrs, c.invited.Addrs), Names: slices.Concat(own.Names, c.invited.Names),
	})
}

// TryIntroducers uses further introducers until the next move or restart. They are neither stored nor passed on, since
// an invite does not say whether it is older than the last move.
func (c *Channel) TryIntroducers(now mono.Time, list directory.List) {
	c.node.now, c.invited = now, list
	defer c.node.settle()
	c.useIntroducers()
}

// latestEdition is above every move that was made before now, also one that this member has missed.
func (c *Channel) latestEdition() uint64 {
	return max(c.settings.Move.Edition, uint64(max(0, c.node.config.Wall().UnixMilli()))*editionStep)
}

// SetIntroducers replaces the channel's introducers, each as "host:port", here and then at every member.
func (c *Channel) SetIntroducers(now mono.Time, list []string) error {
	c.node.now = now
	defer c.node.settle()
	// A neighbour's edition may be further ahead than this member has followed it, if a clock was wrong.
	latest := c.latestEdition()
	for _, p := range c.peers() {
		latest = max(latest, min(*c.editions.At(p), c.latestEdition()+longestLeap))
	}
	edition := (latest/editionStep+1)*editionStep + c.node.rand.Uint64N(editionStep)
	return c.move(frame.Move{Edition: edition, List: list})
}

func (c *Channel) move(to frame.Move) error {
	addrs, names, err := hosts.ParseIntroducers(to.List)
	if err != nil {
		return err
	}
	to.List = slices.Clone(names)
	for _, addr := range addrs {
		to.List = append(to.List, addr.String())
	}
	c.amend(func(s *Settings) { s.Introducers, s.IntroducerNames, s.Move = addrs, names, to })
	c.invited = directory.List{}
	c.useIntroducers()
	c.tellMove()
	c.emit(Event{Kind: StatusChanged})
	return nil
}

func (c *Channel) tellMove() {
	if c.settings.Move.Edition != 0 && c.owned == nil {
		c.moveAt, c.movePause = c.now(), moveRetry
		c.touch()
	}
}

func moveTerms(kind frame.Kind) pace.Terms {
	return pace.Terms{Life: time.Second, Key: pace.Key(kind, 0)}
}

func (c *Channel) tickMoving() {
	if c.moveAt > c.now() {
		return
	}
	c.moveAt = mono.Never
	for _, p := range c.peers() {
		if *c.editions.At(p) < c.settings.Move.Edition {
			c.queue.Send(c.now(), p, moveTerms(frame.KindMove), c.settings.Move.Append(nil))
			c.moveAt = c.now().Add(c.movePause)
		}
	}
	c.movePause = min(2*c.movePause, rarestMove)
}

// receiveMoving handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveMoving(kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	switch kind {
	case frame.KindMove:
		f := frame.ReadMove(r)
		if r.Err() != nil || c.owned != nil {
			break
		}
		if f.Edition > c.settings.Move.Edition && c.now() >= c.followAt {
			// A neighbour tries again while the answer names an older edition, and on each new link.
			c.followAt = c.now().Add(moveRetry)
			_ = c.move(frame.Move{Edition: min(f.Edition, c.latestEdition()+editionLeap), List: f.List})
		}
		*c.editions.At(from) = f.Edition
		c.queue.Send(c.now(), from, moveTerms(frame.KindMoved), frame.AppendMoved(nil, c.settings.Move.Edition))
	case frame.KindMoved:
		if edition := r.Uvarint(); c.settings.Move.Edition != 0 {
			*c.editions.At(from) = edition
		}
	default:
		return false
	}
	return true
}
