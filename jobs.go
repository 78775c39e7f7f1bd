package skein

import (
	"runtime"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/proto/engine"
)

// jobs holds the engine's computations until a worker takes them. The node's mutex guards it.
type jobs struct {
	waiting []offload.Job
	// idle holds the inboxes of the workers that have nothing to do, and workers counts all.
	idle    []chan offload.Job
	workers int
}

// offload runs a job with the mutex free, on at most one goroutine for each thread.
func (n *Node) offload(job offload.Job) {
	switch j := &n.jobs; {
	case job.Waits:
		n.workers.Go(func() {
			job.Run()
			n.step(func(e *engine.Node, now mono.Time) { e.FinishJob(now, job) })
		})
	case len(j.idle) > 0:
		last := len(j.idle) - 1
		j.idle[last] <- job
		j.idle = j.idle[:last]
	case j.workers < runtime.GOMAXPROCS(0):
		inbox := make(chan offload.Job, 1)
		inbox <- job
		j.workers++
		n.workers.Go(func() { n.work(inbox) })
	default:
		j.waiting = append(j.waiting, job)
	}
}

// work runs jobs until the node closes. A new goroutine for each would have to grow its stack each time.
func (n *Node) work(inbox chan offload.Job) {
	for j := &n.jobs; ; {
		select {
		case <-n.done:
			return
		case job := <-inbox:
			job.Run()
			n.step(func(e *engine.Node, now mono.Time) {
				if len(j.waiting) == 0 {
					j.idle = append(j.idle, inbox)
				} else {
					inbox <- j.waiting[0]
					j.waiting[0], j.waiting = offload.Job{}, j.waiting[1:]
				}
				e.FinishJob(now, job)
			})
			if len(inbox) > 0 { // busy workers would otherwise keep the threads from the packets for 10 ms
				runtime.Gosched()
			}
		}
	}
}
