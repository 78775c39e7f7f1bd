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
	return slices.DeleteFunc(n.engine.SetAside(), func(a engine.Aside) bool { return !n.shutAtStart[a.Channel] || !folder.MayPass(a.Err) })
}

// reopenChannels tries them until none is left.
func (n *Node) reopenChannels() {
	for wait := firstReopen; ; wait = min(2*wait, rarestReopen) {
		var shut []engine.Aside
		n.step(func(*engine.Node, mono.Time) {
			if shut = n.stillShut(); len(shut) == 0 {
				n.shutAtStart = nil
			}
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
	_ = n.request(func(now mono.Time, done func(error)) { // it fails only if the node closes
		n.engine.Reopen(now, id, func(inner *engine.Channel) {
			if inner != nil {
				n.log.Info("a channel that was set aside is open again", "channel", id.String())
				n.resume(inner)
			}
			done(nil)
		})
	})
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
