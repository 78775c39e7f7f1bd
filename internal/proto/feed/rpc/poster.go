package rpc

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// Heads, holes and roles change only with an input to their channel, after which the post is replaced. The summons can also
// change as time passes, for example when a busy channel calms down. So a post expires: after restlessLife in a channel
// where that can happen, and as a precaution after quietLife in any other.
const restlessLife, quietLife = 250 * time.Millisecond, time.Minute

// Posted is a channel as its Poster sees it.
type Posted interface {
	// ServingView returns the view under which the log stands, or zero if it does not count or nobody is served.
	ServingView() fleet.View
	// Restless reports whether its summons may change with no input to the channel.
	Restless() bool
	// Roles returns the meaning of its records, or nil if it has no owner.
	Roles() *policy.State
}

// Poster keeps one channel's post on the Board up to date.
type Poster struct {
	board   *Board
	handler *Handler
	channel Posted
	slot    *slot
	// stale is true while the board lists it as such.
	stale, closed bool

	// admitted is that of the posts. It holds for roles while that has had no further acts.
	admitted *sync.Map
	roles    *policy.State
	acts     int
}

// NewPoster gives the handler's channel, which has that link secret, an empty place on the board.
func NewPoster(board *Board, handler *Handler, channel Posted, secret wire.Secret) *Poster {
	p := &Poster{board: board, handler: handler, channel: channel}
	p.slot = &slot{poster: p, keeper: handler.keeper.Key(), secret: secret}
	board.slots.Store(handler.channel, p.slot)
	handler.poster = p
	return p
}

// Close takes the channel off the board.
func (p *Poster) Close() {
	p.closed = true
	p.slot.post.Store(nil)
	p.board.slots.CompareAndDelete(p.handler.channel, p.slot)
}

// Touch must follow each input to the channel. The board's next Update then replaces the post.
func (p *Poster) Touch() {
	if !p.stale {
		p.stale, p.board.stale = true, append(p.board.stale, p)
	}
}

func (p *Poster) post(now mono.Time) {
	if p.closed {
		return
	}
	if roles := p.channel.Roles(); roles != nil && (roles != p.roles || roles.Acts() != p.acts) {
		p.admitted, p.roles, p.acts = new(sync.Map), roles, roles.Acts()
	}
	d, view := p.handler, p.channel.ServingView()
	if view == (fleet.View{}) || !d.looksAreAlike(now) {
		p.slot.post.Store(nil)
		return
	}
	next := &post{view: view, answer: abridge(d.look(now, new(wire.Reader)), d.backend.Heads()), expiresAt: now.Add(quietLife), admitted: p.admitted}
	if p.channel.Restless() {
		next.expiresAt = now.Add(restlessLife)
	}
	p.slot.post.Store(next)
}

// served follows each request that has come to the handler. After a look the board can answer that client's next one.
func (p *Poster) served(now mono.Time, request session.Request) {
	if p == nil || ClassOf(request.Body) != Light { // a deposit is an input to the channel, and reading changes nothing
		return
	}
	if p.post(now); kindOf(request.Body) == kindLook && p.roles != nil && p.roles.Admits(request.From()) {
		p.admitted.Store(request.From(), nil)
	}
}

// looksAreAlike reports whether all clients get the same answer. They do not while the handler names its holes to those that
// do not know them yet, or asks a few of them for loans. Appeals are left to the handler as well, since they run out.
func (d *Handler) looksAreAlike(now mono.Time) bool {
	return len(d.holes()) == 0 && !d.seeksLoans() && !d.appeals.Stand(now)
}

// Audit is for tests. It returns an error if the board would give a key an answer that the handler would not.
func (p *Poster) Audit(now mono.Time, wall time.Time, client wire.Key) error {
	d := p.handler
	look := newCall(p.slot.secret, client, fleet.Keeper{Key: p.slot.keeper}, kindLook, nil, nil)
	posted, _ := p.board.read(now, wall, client, look.Request)
	if posted == nil {
		return nil
	}
	s := standing{list: d.keeper.List().Number}
	s.view, s.refusal = d.backend.Standing(client)
	want, alike := s.append(nil), d.looksAreAlike(now)
	if restless := p.slot.post.Load().expiresAt.Sub(now) <= restlessLife; restless || !alike { // its summons may be late
		want = wire.AppendIDs(want, d.backend.Heads())
		posted = posted[:min(len(posted), len(want))]
	} else {
		want = append(want, d.look(now, new(wire.Reader))...)
	}
	if !bytes.Equal(posted, want) || !alike {
		return fmt.Errorf("in channel %v the board answers %x, and the desk %x (alike for all: %v)", d.channel, posted, want, alike)
	}
	return nil
}
