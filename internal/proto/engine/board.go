package engine

import (
	"crypto/ed25519"
	"errors"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// This file has what a keeper's engine does for the fronts, which serve its phones from other goroutines.

// PrivateKey returns the node's, with which its fronts shake hands.
func (n *Node) PrivateKey() ed25519.PrivateKey { return n.key }

// Board returns the keeper's answers to looks. It is up to date whenever [Node.BeginCommit] has returned.
func (n *Node) Board() *rpc.Board { return &n.board }

// postAnswers brings the board up to date with all that has changed.
func (n *Node) postAnswers() {
	if n.keeper == nil {
		return
	}
	n.watchForStall()
	n.board.SetStalled(n.stall.stalled)
	for _, c := range n.touched {
		c.hosted.Repost()
	}
	n.board.Update(n.now, n.wallOfInput(), n.keeper.Standings(), n.keeper.Leases)
}

// wallOfInput returns the time on the wall clock, leaving out any sleep of the machine that NoticeSleep has yet to see.
func (n *Node) wallOfInput() time.Time { return n.started.Add(n.now.Sub(0)) }

// handleClient does for the engine's own endpoint what a front does. In the simulator that endpoint has all the clients.
func (n *Node) handleClient(now mono.Time, request session.Request) {
	n.postAnswers()
	note, answered := n.board.Answer(now, n.wallOfInput(), request)
	if n.config.OnCall != nil {
		n.config.OnCall(answered)
	}
	if !answered {
		postponed := n.config.Sheds != nil && n.config.Sheds(request.Body) && n.board.Postpone(request)
		if !postponed {
			n.router.Handle(now, request)
		}
		return
	}
	if n.config.AuditLooks != nil {
		if err := note.Audit(now, n.wallOfInput()); err != nil {
			n.config.AuditLooks(err)
		}
	}
	note.Deliver()
}

// ServeFronts takes what a keeper's fronts have for the engine besides packets. Unsent is the bytes that wait in their sessions.
func (n *Node) ServeFronts(now mono.Time, notes []rpc.LookNote, requests []session.Request, deposits []*rpc.Precheck, callsBack []func(mono.Time), unsent int) {
	n.now, n.router.UnsentElsewhere = now, unsent
	for _, note := range notes {
		note.Deliver()
	}
	for _, request := range requests {
		n.router.Handle(now, request)
	}
	for _, deposit := range deposits {
		deposit.Serve(now, n.router)
	}
	for _, call := range callsBack {
		call(now)
	}
	n.settle()
}

// AuditBoard is for tests. It returns an error if the board would give a client an answer that the channel's handler would not.
func (n *Node) AuditBoard(client wire.Key) (err error) {
	n.postAnswers()
	for _, c := range n.channels {
		err = errors.Join(err, c.hosted.AuditBoard(n.now, n.wallOfInput(), client))
	}
	return err
}

// SessionsRate returns how many bytes a second a keeper's sessions may send.
func (n *Node) SessionsRate() float64 { return n.allowance.Rate(n.now) }

// WatchTouches has a function told of the same channels as [Config.OnTouched]. It must not call the node.
func (n *Node) WatchTouches(watcher func(wire.ChannelID)) {
	earlier := n.config.OnTouched
	n.config.OnTouched = func(id wire.ChannelID) {
		if watcher(id); earlier != nil {
			earlier(id)
		}
	}
}
