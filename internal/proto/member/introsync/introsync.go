// Package introsync tells each neighbour of a channel's latest introducers until the neighbour has them. Every member runs
// it, at no cost in a channel whose introducers were never replaced. In an owned channel a record does that job, and this
// package only numbers the changes.
package introsync

import (
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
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

// Member is what a Notifier needs of its channel.
type Member interface {
	Peers() []*mesh.Peer
	Wall() time.Time
	// Touch has Deadline looked at once the present input is handled.
	Touch()
	// Move replaces the introducers and the move in the settings, unless the list is bad. It then calls Tell.
	Move(frame.Move) error
}

// Notifier is one member's part in that.
type Notifier struct {
	out      pace.Sender
	member   Member
	settings *folder.Settings

	// editions holds what each neighbour is known to have. Those that lack the latest are told at tellAt, and again after pause.
	editions mesh.Table[uint64]
	tellAt   mono.Time
	pause    time.Duration
	// followAt is when a neighbour may next change the settings, so that none can keep the disk busy.
	followAt mono.Time
	// shared is the latest edition that any neighbour has had since the start.
	shared uint64
}

// New returns a teller that has nothing to do.
func New(out pace.Sender, member Member, settings *folder.Settings) *Notifier {
	return &Notifier{out: out, member: member, settings: settings, tellAt: mono.Never}
}

// latest is above every move that was made before now, also one that this member has missed.
func (t *Notifier) latest() uint64 {
	return max(t.settings.Move.Edition, uint64(max(0, t.member.Wall().UnixMilli()))*editionStep)
}

// NextEdition returns that of a move by this member's app.
func (t *Notifier) NextEdition(random *rand.Rand) uint64 {
	// A neighbour's edition may be further ahead than this member has followed it, if a clock was wrong.
	latest := t.latest()
	for _, p := range t.member.Peers() {
		latest = max(latest, min(*t.editions.At(p), t.latest()+longestLeap))
	}
	return (latest/editionStep+1)*editionStep + random.Uint64N(editionStep)
}

// Tell follows a move, or a new link.
func (t *Notifier) Tell(now mono.Time) {
	if t.settings.Move.Edition != 0 && t.settings.Owned == nil {
		t.tellAt, t.pause = now, moveRetry
		t.member.Touch()
	}
}

// Unshared returns the edition of the move if no neighbour has had it, and otherwise 0.
func (t *Notifier) Unshared() uint64 {
	if t.settings.Owned != nil || t.shared >= t.settings.Move.Edition {
		return 0
	}
	return t.settings.Move.Edition
}

// Down forgets a neighbour.
func (t *Notifier) Down(p *mesh.Peer) { t.editions.Reset(p) }

// Deadline returns when Tick is next due.
func (t *Notifier) Deadline() mono.Time { return t.tellAt }

// Tick tells the neighbours that may lack the move, if that is due.
func (t *Notifier) Tick(now mono.Time) {
	if t.tellAt > now {
		return
	}
	t.tellAt = mono.Never
	for _, p := range t.member.Peers() {
		if *t.editions.At(p) < t.settings.Move.Edition {
			t.out.Send(now, p, terms(frame.KindMove), t.settings.Move.Append(nil))
			t.tellAt = now.Add(t.pause)
		}
	}
	t.pause = backoff.Next(t.pause, rarestMove)
}

// Receive handles a frame, and reports whether its kind is one of this package's.
func (t *Notifier) Receive(now mono.Time, kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	switch kind {
	case frame.KindMove:
		if f := frame.ReadMove(r); r.Err() == nil && t.settings.Owned == nil {
			t.follow(now, from, f)
		}
	case frame.KindMoved:
		if edition := r.Uvarint(); t.settings.Move.Edition != 0 {
			*t.editions.At(from), t.shared = edition, max(t.shared, edition)
		}
	default:
		return false
	}
	return true
}

func (t *Notifier) follow(now mono.Time, from *mesh.Peer, f frame.Move) {
	if f.Edition > t.settings.Move.Edition && now >= t.followAt {
		// A neighbour tries again while the answer names an older edition, and on each new link.
		t.followAt = now.Add(moveRetry)
		_ = t.member.Move(frame.Move{Edition: min(f.Edition, t.latest()+editionLeap), List: f.List})
	}
	*t.editions.At(from), t.shared = f.Edition, max(t.shared, f.Edition)
	t.out.Send(now, from, terms(frame.KindMoved), frame.AppendMoved(nil, t.settings.Move.Edition))
}

func terms(kind frame.Kind) pace.Terms {
	return pace.Terms{Life: time.Second, Key: pace.Key(kind, 0)}
}
