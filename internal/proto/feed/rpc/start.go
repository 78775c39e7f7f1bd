package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A member that joins from now needs a cut: a summary of what the channel had when the member joined. Getting one from
// neighbours takes links and several round trips in a row, which a short wake on a bad line never holds. A keeper gives
// its cut in one call.
//
// The request says how long ago the member joined, and the keeper counts back from the request's arrival. The time on the
// way would move the cut past the join, and the member would skip messages that it is owed. So the member adds startSlack
// to the age, and discards an answer that took longer than that.

const (
	// startSlack is about the length of a short wake. The member gets the messages of up to that time before its join.
	startSlack = 4 * time.Second
	// longestCut leaves room for the other fields of an answer. A member gets a longer cut from its neighbours.
	longestCut = session.MaxMessage / 2
)

// CutSource is a keeper's log as the source of a newcomer's start.
type CutSource interface {
	// CutAsOf returns the encoded cut of what the log had so long ago, or nil if the caller should ask again later.
	CutAsOf(ago time.Duration) []byte
}

// tellCut answers a newcomer's call.
func (d *Handler) tellCut(request session.Request, r *wire.Reader) fleet.Refusal {
	ago := time.Duration(min(r.Uvarint(), uint64(frame.LongestAgo/time.Millisecond))) * time.Millisecond
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	cut := d.backend.CutAsOf(ago)
	switch {
	case cut == nil:
		return fleet.Opening
	case len(cut) > longestCut:
		return fleet.NotUnderstood
	}
	d.answer(request, appendSized(binary.AppendUvarint(nil, d.backend.Top()), cut))
	return 0
}

// StartPoll asks a channel's keepers for their cuts, until two that count together have answered.
type StartPoll struct {
	channelCaller
	poll
	sinceJoining func() time.Duration
	tops         [fleet.Seats]uint64
	cuts         [fleet.Seats][]byte
}

// NewStartPoll returns a poll that has made no call yet. SinceJoining returns how long ago the member joined, at most.
func NewStartPoll(config Config, list *fleet.List, sinceJoining func() time.Duration) *StartPoll {
	return &StartPoll{channelCaller: newChannelCaller(config, list), sinceJoining: sinceJoining}
}

// List returns the list whose keepers it asks.
func (p *StartPoll) List() *fleet.List { return p.list }

// Cancel ends its calls.
func (p *StartPoll) Cancel() { p.cancel(p.Sessions) }

// Tick makes the calls that are due. Once two keepers have answered, it returns their cuts and a height that both logs have reached.
func (p *StartPoll) Tick(now mono.Time) (cuts [][]byte, reached uint64) {
	p.due = mono.Never
	if a, b, ok := p.agreed(func(seat int) bool { return p.cuts[seat] != nil }); ok {
		return [][]byte{p.cuts[a], p.cuts[b]}, min(p.tops[a], p.tops[b])
	}
	// A keeper that has given its cut is asked again only if its view may be what keeps two answers from counting together.
	answers := len(slices.DeleteFunc(slices.Clone(p.cuts[:]), func(cut []byte) bool { return cut == nil }))
	for seat := range p.voters {
		waits := p.cuts[seat] != nil && answers < fleet.Quorum
		if !waits && passing(p.voters[seat].refusal) && p.voters[seat].ready(now, &p.channelCaller) {
			p.askCut(now, seat)
		}
	}
	return nil, 0
}

func (p *StartPoll) askCut(now mono.Time, seat int) {
	ago := (p.sinceJoining() + startSlack).Truncate(time.Millisecond)
	fields := binary.AppendUvarint(nil, uint64(ago/time.Millisecond))
	p.voters[seat].call = p.call(now, seat, kindCut, fields, func(now mono.Time, s standing, rest *wire.Reader) {
		top, cut := rest.Height(), rest.Sized()
		if s.refusal == 0 && rest.Err() != nil {
			s.refusal = fleet.Broken
		}
		p.voters[seat].answered(now, s)
		if s.refusal == 0 && p.sinceJoining() <= ago {
			p.tops[seat], p.cuts[seat] = top, slices.Clone(cut)
		}
	})
}
