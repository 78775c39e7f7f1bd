package engine

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/channelfiles"
)

// This file has what a keeper needs of a node that was opened with [Config.OnDemand].

// Unopened returns the stored channels that wait for OpenRest.
func (n *Node) Unopened() []wire.ChannelID { return n.folder.Unopened() }

// OpenRest has jobs open them. Done gets each, or nil for one that is set aside, as are those that check refuses.
// Until then the caller must not join that channel.
func (n *Node) OpenRest(check func(*Settings) error, done func(wire.ChannelID, *Channel)) {
	n.folder.OpenRest(n.now, &n.jobs, channelfiles.Opened{Check: check, Done: func(_ mono.Time, opened []folder.Files, aside []wire.ChannelID) {
		for _, id := range aside {
			done(id, nil)
		}
		for _, files := range opened {
			c := n.resumeChannel(files)
			done(c.id, c)
		}
	}})
	n.settle()
}

// Hasten has one of them opened next.
func (n *Node) Hasten(id wire.ChannelID) { n.folder.Hasten(n.now, id) }

// OpeningFor returns for how long the oldest of those jobs has run.
func (n *Node) OpeningFor(now mono.Time) time.Duration { return n.folder.OpeningFor(now) }
