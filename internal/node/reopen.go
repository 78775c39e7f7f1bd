package node

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// A channel that a fault of the disk kept shut at the start is tried again after firstReopen, and then twice as rarely
// each time, up to rarestReopen.
const firstReopen, rarestReopen = time.Second, 16 * time.Second

// StillShut returns those channels, for as long as their fault may pass. The mutex must be held.
func (d *Driver) StillShut() []engine.Aside {
	if !d.reopening {
		return nil
	}
	return slices.DeleteFunc(d.Engine.SetAside(), func(a engine.Aside) bool { return d.shutAtStart[a.Channel] == nil || !folder.MayPass(a.Err) })
}

// reopenChannels tries them until none is left.
func (d *Driver) reopenChannels() {
	for wait := firstReopen; ; wait = backoff.Next(wait, rarestReopen) {
		var shut []engine.Aside
		d.Step(func(*engine.Node, mono.Time) {
			shut = d.StillShut()
			d.reopening = len(shut) > 0
		})
		if len(shut) == 0 {
			return
		}
		select {
		case <-d.Done:
			return
		case <-time.After(wait):
		}
		select { // a backup reads their files as it finds them
		case <-d.Done:
			return
		case files := <-d.Idle:
			for _, a := range shut {
				d.reopen(a.Channel)
			}
			d.Idle <- files
		}
	}
}

func (d *Driver) reopen(id wire.ChannelID) {
	defer d.HoldShut(id)()
	var r *engine.Reopening
	if d.Step(func(e *engine.Node, _ mono.Time) { r = e.BeginReopening(id) }); r == nil {
		return
	}
	r.Run()
	now := d.BeginStep()
	defer d.EndStep(now)
	if d.Closed {
		r.Abandon()
	} else if inner := d.Engine.FinishReopening(now, r); inner != nil {
		d.Log.Info("a channel that was set aside is open again", "channel", id.String())
		d.resume(inner)
	}
}

// HoldShut lets only one of reopening, Join and Discard work on the files of a channel that the start set aside, until
// release is called. The node's mutex must be free.
func (d *Driver) HoldShut(id wire.ChannelID) (release func()) {
	turn := d.shutAtStart[id]
	if turn == nil {
		return func() {}
	}
	turn.Lock()
	return turn.Unlock
}

// NoteJoin counts a join of a channel that is set aside, which fails a running backup. The mutex must be held.
func (d *Driver) NoteJoin(id wire.ChannelID) {
	if slices.ContainsFunc(d.Engine.SetAside(), func(a engine.Aside) bool { return a.Channel == id }) {
		d.AsideJoins.Add(1)
	}
}

// resume takes up a channel that was opened from its files.
func (d *Driver) resume(inner *engine.Channel) {
	if !inner.Settings().Departing {
		d.owner.Opened(inner)
		d.finder.poke()
	}
	if lost := inner.Status().Counters.OutboxLost; lost > 0 {
		d.Log.Error("disk damage has destroyed unconfirmed messages", "channel", inner.ID().String(), "count", lost)
	}
}
