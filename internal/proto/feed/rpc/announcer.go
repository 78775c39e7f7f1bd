package rpc

import (
	"bytes"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A neighbour that lacks the list is told again after firstRetelling, and then ever more rarely.
const firstRetelling, rarestRetelling = 300 * time.Millisecond, 5 * time.Minute

// concedeFor is how long a keeper summons its clients after it has last heard of a better fleet, which may be gone.
const concedeFor = 24 * time.Hour

// Edition names a list. The zero value stands for none.
type Edition struct {
	Fleet  wire.Key
	Number uint64
}

// EditionOf returns that of a list, which may be nil.
func EditionOf(list *fleet.List) Edition {
	if list == nil {
		return Edition{}
	}
	return Edition{list.Fleet, list.Number}
}

// Beats reports whether a member that has old takes e instead. If two members have attached different fleets at once, the lower key wins.
func (e Edition) Beats(old Edition) bool {
	if e.Fleet == old.Fleet || e.Number == 0 || old.Number == 0 {
		return e.Number > old.Number
	}
	return bytes.Compare(e.Fleet[:], old.Fleet[:]) < 0
}

// isNewsTo is also true of a fleet with a higher key, since an owned channel's records may rule the other out.
func (e Edition) isNewsTo(old Edition) bool {
	return e.Beats(old) || e.Number > 0 && e.Fleet != old.Fleet
}

// Announcer tells each neighbour of the channel's keepers, until it has their list. The zero value costs nothing until Tell.
type Announcer struct {
	// Keeper is true on a keeper. Its first word to a neighbour names the keepers already, which saves a newcomer a round trip.
	// A phone first asks whether the neighbour has the list, as nearly all do. It names the keepers if it has to ask again,
	// since a link that is so slow may end before another round trip.
	Keeper bool

	heard mesh.Table[hearing]
	// If telling is true, the next Tick is due at due.
	telling bool
	due     mono.Time
	pause   time.Duration
	// winner, unless nil, names a fleet that has won the channel from this keeper's. It was last named at wonAt.
	winner *frame.Fleet
	wonAt  mono.Time
}

type hearing struct {
	Edition
	answered bool
	// Until quietUntil an answer may be on its way. Without that, each of many new links would have all the others told again.
	quietUntil mono.Time
}

// Down forgets a neighbour.
func (h *Announcer) Down(p *mesh.Peer) { h.heard.Reset(p) }

// Tell says that the member has a list, and a neighbour may lack it.
func (h *Announcer) Tell(now mono.Time) { h.telling, h.due, h.pause = true, now, firstRetelling }

// Deadline returns when Tick is next due.
func (h *Announcer) Deadline() mono.Time {
	if !h.telling {
		return mono.Never
	}
	return h.due
}

// Tick tells the neighbours that may lack the list.
func (h *Announcer) Tick(now mono.Time, out pace.Sender, peers []*mesh.Peer, list *fleet.List, channel wire.ChannelID) {
	h.telling, h.due, h.pause = false, now.Add(h.pause), min(h.pause*3/2, rarestRetelling)
	for _, p := range peers {
		if theirs := h.heard.At(p); EditionOf(list).isNewsTo(theirs.Edition) {
			f := frame.Fleet{Asks: true, Key: list.Fleet, Number: list.Number}
			if keepers := list.Seats(channel); theirs.answered || h.Keeper || theirs.quietUntil != 0 {
				f.Keepers = keepers[:]
			}
			if h.telling = true; now >= theirs.quietUntil {
				theirs.quietUntil = now.Add(firstRetelling)
				send(now, out, p, f)
			}
		}
	}
}

// Receive takes a neighbour's frame, given the member's own edition.
func (h *Announcer) Receive(now mono.Time, out pace.Sender, from *mesh.Peer, f frame.Fleet, own Edition) {
	theirs := h.heard.At(from)
	first := !theirs.answered
	if *theirs = (hearing{Edition: Edition{f.Key, f.Number}, answered: true}); first && own.isNewsTo(theirs.Edition) {
		h.Tell(now)
	} else if f.Asks {
		send(now, out, from, frame.Fleet{Key: own.Fleet, Number: own.Number})
	}
}

// Concede is a keeper's, for a neighbour's frame. If that names a fleet which beats the keeper's and may keep the channel, the
// keeper passes it on to each phone that still has its own. Otherwise those that only visit would never hear of it.
func (h *Announcer) Concede(now mono.Time, out pace.Sender, from *mesh.Peer, f frame.Fleet, own *fleet.List, mayKeep func(wire.Key) bool) {
	if f.Key != own.Fleet && len(f.Keepers) > 0 && (Edition{f.Key, f.Number}).Beats(EditionOf(own)) && mayKeep(f.Key) {
		h.winner, h.wonAt = &frame.Fleet{Key: f.Key, Number: f.Number, Keepers: f.Keepers}, now
	}
	switch {
	case h.winner == nil:
	case !mayKeep(h.winner.Key):
		h.winner = nil
	case f.Key == own.Fleet && own.Index(from.Key) < 0:
		send(now, out, from, *h.winner)
	}
}

// Conceded reports whether such a fleet has been named lately.
func (h *Announcer) Conceded(now mono.Time) bool {
	return h.winner != nil && now.Sub(h.wonAt) < concedeFor
}

func send(now mono.Time, out pace.Sender, to *mesh.Peer, f frame.Fleet) {
	out.Send(now, to, pace.Terms{Life: time.Second, Key: pace.Key(frame.KindFleet, 0)}, f.Append(nil))
}
