package engine

import "kestrel.example/skein/internal/base/mono"

// A task is disk work that belongs to no open channel's commit, such as joining or deleting a channel. Tasks take
// their turns in order, one in each commit, so two never work on the same files at once.
type task struct {
	// run is called by Commit.Run, and must touch nothing in the node that changes.
	run func() error
	// finish is called by FinishCommit, with what run returned.
	finish func(error)
	err    error
}

// enqueue has plan called when its turn comes, while no commit is running. It returns its task, or nil if it has none.
func (n *Node) enqueue(now mono.Time, plan func() *task) {
	n.now, n.plans = now, append(n.plans, plan)
}

// nextTask returns the task for a commit that begins now, or nil.
func (n *Node) nextTask() (next *task) {
	if n.keeper == nil || len(n.plans) == 0 { // a keeper may have thousands of channels to delete, and nobody waits for that
		next = n.finishDeparture()
	}
	for next == nil && len(n.plans) > 0 {
		plan := n.plans[0]
		n.plans[0], n.plans = nil, n.plans[1:]
		next = plan()
	}
	return next
}

// BetweenCommits has call called from BeginCommit, while no commit is running.
func (n *Node) BetweenCommits(now mono.Time, call func()) {
	n.enqueue(now, func() *task {
		call()
		return nil
	})
}
