package skein

import (
	"runtime"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/proto/engine"
)

// jobs holds the engine's computations until a goroutine takes them. The node's mutex guards it.
type jobs struct {
	waiting []offload.Job
	running int
}

// offload runs a job with the mutex free, on at most one goroutine for each thread.
func (n *Node) offload(job offload.Job) {
	if job.Waits {
		n.workers.Go(func() {
			job.Run()
			n.step(func(e *engine.Node, now mono.Time) { e.FinishJob(now, job) })
		})
		return
	}
	if n.jobs.running >= runtime.GOMAXPROCS(0) {
		n.jobs.waiting = append(n.jobs.waiting, job)
		return
	}
	n.jobs.running++
	n.workers.Go(func() {
		job.Run()
		n.step(func(e *engine.Node, now mono.Time) {
			if n.jobs.running--; len(n.jobs.waiting) > 0 {
				next := n.jobs.waiting[0]
				n.jobs.waiting[0], n.jobs.waiting = offload.Job{}, n.jobs.waiting[1:]
				n.offload(next)
			}
			e.FinishJob(now, job)
		})
	})
}
