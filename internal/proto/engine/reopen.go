package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// Reopen tries the files of a channel that is set aside again, as a start would. Done gets the channel if that has opened it,
// and otherwise nil. It is never called if the node closes first.
func (n *Node) Reopen(now mono.Time, id wire.ChannelID, done func(*Channel)) {
	n.enqueue(now, func() *task {
		if n.findAside(id) < 0 {
			done(nil)
			return nil
		}
		fsys, options := n.config.FS, n.storeOptions()
		var files folder.Files
		run := func() (err error) {
			files, err = folder.Open(fsys, id, options)
			return err
		}
		return &task{run: run, finish: func(err error) {
			if err != nil {
				n.aside[n.findAside(id)].Err = err
				done(nil)
				return
			}
			c := n.openChannel(files)
			if c.settings.Departing {
				n.departing = append(n.departing, c)
			}
			n.connect(n.now)
			done(c)
		}}
	})
}
