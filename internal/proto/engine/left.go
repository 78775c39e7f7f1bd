package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// leftShare divides the disk budget into the most that the channels which were left may take.
const leftShare = 4

// leftChannels is the room that those take. Only tasks touch files, and bytes is its sum after the last of them.
type leftChannels struct {
	files folder.Left
	bytes int64
}

// LeftBytes returns the room of what the folder keeps of the channels that it has left.
func (n *Node) LeftBytes() int64 { return n.budget.left.bytes }

// ForgetLeft deletes all of that, and calls done once that is durable.
func (n *Node) ForgetLeft(now mono.Time, done func(error)) {
	fsys, files := n.config.FS, n.budget.left.files
	n.enqueue(now, func() *task { return n.leftTask(func() error { return files.ForgetAll(fsys) }, done) })
}

// limitLeft counts the channels that were just left, and keeps all of them within their part of the budget.
func (n *Node) limitLeft(ids ...wire.ChannelID) {
	n.enqueue(n.now, func() *task {
		fsys, files, budget := n.config.FS, n.budget.left.files, n.budget.bytes
		return n.leftTask(func() error {
			for _, id := range ids {
				files.Recount(fsys, id)
			}
			if budget == 0 {
				return nil
			}
			return files.Limit(fsys, budget/leftShare)
		}, func(error) {}) // the next departure tries again
	})
}

func (n *Node) leftTask(run func() error, done func(error)) *task {
	return &task{run: run, finish: func(err error) {
		n.budget.left.bytes = n.budget.left.files.Bytes()
		done(err)
	}}
}
