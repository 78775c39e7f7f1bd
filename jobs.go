package skein

import (
	"runtime"
	"slices"
	"sync"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/proto/engine"
)

// jobs holds the engine's computations until a worker takes them.
type jobs struct {
	mu      sync.Mutex
	waiting []offload.Job
	// idle holds the inboxes of the workers that have nothing to do, and workers counts all.
	idle    []chan offload.Job
	workers int
	// ran holds those that wait for the engine. While there are any, one worker passes them on.
	ran []offload.Job
}

// offload runs a job with the mutex free, on at most one goroutine for each thread.
func (n *Node) offload(job offload.Job) {
	j := &n.jobs
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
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
	for {
		select {
		case <-n.done:
			return
		case job := <-inbox:
			job.Run()
			n.finish(job)
			n.jobs.next(inbox)
			if len(inbox) > 0 { // busy workers would otherwise keep the threads from the packets for 10 ms
				runtime.Gosched()
			}
		}
	}
}

// next gives a worker a job, or notes that it is idle.
func (j *jobs) next(inbox chan offload.Job) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.waiting) == 0 {
		j.idle = append(j.idle, inbox)
	} else {
		inbox <- j.waiting[0]
		j.waiting[0], j.waiting = offload.Job{}, j.waiting[1:]
	}
}

// finish gives the engine a job that has run, unless another worker will. If each waited for the node's mutex, a busy node
// would leave half of its cores idle.
func (n *Node) finish(job offload.Job) {
	const inOneStep = 16
	j := &n.jobs
	j.mu.Lock()
	j.ran = append(j.ran, job)
	for first := len(j.ran) == 1; first && len(j.ran) > 0; {
		some := j.ran[:min(len(j.ran), inOneStep)]
		j.mu.Unlock()
		n.step(func(e *engine.Node, now mono.Time) {
			for _, job := range some {
				e.FinishJob(now, job)
			}
		})
		j.mu.Lock()
		j.ran = slices.Delete(j.ran, 0, len(some))
	}
	j.mu.Unlock()
}
