package history

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A search allows a fixed time for its question to cross the channel. A member that never stays linked for so long needs proof
// instead, and a sweep gives it. This is the echo algorithm: a member that is asked for the first time asks all its other
// neighbours, and answers once they all have. It answers any further asker at once, since its own findings go to the first.
//
// For example, in a chain A B C, A asks B, B asks C, C answers B, and B answers A. If the link to C fails first, B never answers,
// and A learns nothing. A neighbour that does not know sweeps has the same effect.

// maxSweeps bounds the sweeps that a member takes part in at once. It leaves further ones unanswered.
const maxSweeps = 16

// sweepRepeat is the pause before a neighbour is asked again. It is short, since a sweep must end within a stay of about a second.
const sweepRepeat = round / 3

type sweep struct {
	token uint64
	ids   []wire.ID
	until mono.Time
	// own is true if this member began it. Otherwise parent is the neighbour that asked first.
	own    bool
	parent *mesh.Peer
	// pending holds the neighbours that have not answered, even if their links have ended. They are asked again at askAt.
	pending []*mesh.Peer
	askAt   mono.Time
	// held is as in frame.Swept.
	held uint64
}

// sweeps holds those whose life has not ended.
type sweeps []*sweep

func (all sweeps) find(token uint64) *sweep {
	if at := slices.IndexFunc(all, func(s *sweep) bool { return s.token == token }); at >= 0 {
		return all[at]
	}
	return nil
}

func (all sweeps) deadline() mono.Time {
	due := mono.Never
	for _, s := range all {
		if due = min(due, s.until); len(s.pending) > 0 {
			due = min(due, s.askAt)
		}
	}
	return due
}

// beginSweep asks about the first of some ascending IDs, unless the member's last sweep is still open.
func (h *History) beginSweep(now mono.Time, ids []wire.ID) {
	if len(ids) == 0 || slices.ContainsFunc(h.sweeps, func(s *sweep) bool { return s.own && len(s.pending) > 0 }) {
		return
	}
	token := uint64(now) + uint64(h.member.Wall().UnixNano()) + ids[0].Prefix()
	h.joinSweep(now, nil, frame.Sweep{Token: token, Life: frame.MaxSweepLife, IDs: ids[:min(len(ids), frame.MaxSweep)]})
}

// joinSweep takes a nil parent for the member's own sweep.
func (h *History) joinSweep(now mono.Time, parent *mesh.Peer, asked frame.Sweep) {
	s := &sweep{token: asked.Token, ids: asked.IDs, until: now.Add(asked.Life), own: parent == nil, parent: parent, askAt: now}
	s.pending = slices.DeleteFunc(slices.Clone(h.member.Peers()), func(p *mesh.Peer) bool { return p == parent })
	for i, id := range s.ids {
		if !s.own && h.member.Serves(id) {
			s.held |= 1 << i
		}
	}
	h.sweeps = append(h.sweeps, s)
	h.tickSweeps(now)
}

// dropOwnSweeps follows the end of a stay. The next may have other members.
func (h *History) dropOwnSweeps() {
	h.sweeps = slices.DeleteFunc(h.sweeps, func(s *sweep) bool { return s.own })
}

func (h *History) tickSweeps(now mono.Time) {
	h.sweeps = slices.DeleteFunc(h.sweeps, func(s *sweep) bool { return s.until <= now })
	for _, s := range h.sweeps {
		if s.askAt > now {
			continue
		}
		s.askAt = now.Add(sweepRepeat)
		asked := frame.Sweep{Token: s.token, Life: s.until.Sub(now), IDs: s.ids}
		for _, p := range h.member.Peers() {
			if slices.Contains(s.pending, p) && p.Dialect().Has(link.Sweeps) && h.out.Wait(now, pace.Answer) <= round {
				h.out.Send(now, p, pace.Terms{Class: pace.Answer, Life: time.Second}, asked.Append(nil))
			}
		}
	}
}

func (h *History) takeSweep(now mono.Time, from *mesh.Peer, asked frame.Sweep) {
	if h.sweeps.find(asked.Token) == nil && len(h.sweeps) < maxSweeps {
		h.joinSweep(now, from, asked)
	}
	s := h.sweeps.find(asked.Token)
	if s != nil && slices.Equal(s.ids, asked.IDs) && (from != s.parent || len(s.pending) == 0) {
		h.answerSweep(now, from, s)
	}
}

func (h *History) answerSweep(now mono.Time, to *mesh.Peer, s *sweep) {
	h.out.Send(now, to, pace.Terms{Class: pace.Answer, Life: time.Second}, frame.Swept{Token: s.token, Held: s.held}.Append(nil))
}

func (h *History) takeSwept(now mono.Time, from *mesh.Peer, answer frame.Swept) {
	s := h.sweeps.find(answer.Token)
	if s == nil || now >= s.until || !slices.Contains(s.pending, from) {
		return
	}
	s.held |= answer.Held
	s.pending = slices.DeleteFunc(s.pending, func(p *mesh.Peer) bool { return p == from })
	switch {
	case len(s.pending) > 0:
	case s.own:
		for i, id := range s.ids {
			h.swept(now, id, s.held>>i&1 != 0)
		}
	case slices.Contains(h.member.Peers(), s.parent):
		h.answerSweep(now, s.parent, s)
	}
}
