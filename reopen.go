package skein

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// A channel that a fault of the disk kept shut at the start is tried again after firstReopen, and then twice as rarely
// each time, up to rarestReopen.
const firstReopen, rarestReopen = time.Second, 16 * time.Second

// stillShut returns those channels, for as long as their fault may pass. The mutex must be held.
func (n *Node) stillShut() []engine.Aside {
	if !n.reopening {
		return nil
	}
	return slices.DeleteFunc(n.engine.SetAside(), func(a engine.Aside) bool { return n.shutAtStart[a.Channel] == nil || !folder.MayPass(a.Err) })
}

// reopenChannels tries them until none is left.
func (n *Node) reopenChannels() {
	for wait := firstReopen; ; wait = min(2*wait, rarestReopen) {
		var shut []engine.Aside
		n.step(func(*engine.Node, mono.Time) {
			shut = n.stillShut()
			n.reopening = len(shut) > 0
		})
		if len(shut) == 0 {
			return
		}
		select {
		case <-n.done:
			return
		case <-time.After(wait):
		}
		select { // a backup reads their files as it finds them
		case <-n.done:
			return
		case files := <-n.idle:
			for _, a := range shut {
				n.reopen(a.Channel)
			}
			n.idle <- files
		}
	}
}

func (n *Node) reopen(id wire.ChannelID) {
	defer n.holdShut(id)()
	var r *engine.Reopening
	if n.step(func(e *engine.Node, _ mono.Time) { r = e.BeginReopening(id) }); r == nil {
		return
	}
	r.Run()
	now := n.lock()
	defer n.unlock(now)
	if n.closed {
		r.Abandon()
	} else if inner := n.engine.FinishReopening(now, r); inner != nil {
		n.log.Info("a channel that was set aside is open again", "channel", id.String())
		n.resume(inner)
	}
}

// holdShut lets only one of reopening, Join and Discard work on the files of a channel that the start set aside, until
// release is called. The node's mutex must be free.
func (n *Node) holdShut(id wire.ChannelID) (release func()) {
	turn := n.shutAtStart[id]
	if turn == nil {
		return func() {}
	}
	turn.Lock()
	return turn.Unlock
}

// noteJoin counts a join of a channel that is set aside, which fails a running backup. The mutex must be held.
func (n *Node) noteJoin(id wire.ChannelID) {
	if slices.ContainsFunc(n.engine.SetAside(), func(a engine.Aside) bool { return a.Channel == id }) {
		n.asideJoins.Add(1)
	}
}

// resume takes up a channel that was opened from its files.
func (n *Node) resume(inner *engine.Channel) {
	if !inner.Settings().Departing {
		n.admit(inner).announce()
		n.finder.poke()
	}
	if lost := inner.Status().Counters.OutboxLost; lost > 0 {
		n.log.Error("disk damage has destroyed unconfirmed messages", "channel", inner.ID().String(), "count", lost)
	}
}
