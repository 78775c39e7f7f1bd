package node

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/proto/engine"
)

// jobs holds the engine's computations until a worker takes them.
type jobs struct {
	mu      sync.Mutex
	waiting []waitingJob
	// idle holds the inboxes of the workers that have nothing to do, and workers counts all.
	idle    []chan offload.Job
	workers int
	// ran holds those that wait for the engine. While there are any, one worker passes them on.
	ran []waitingJob
}

type waitingJob struct {
	offload.Job
	since time.Time
}

// waited returns for how long the oldest job has waited for a worker, and the oldest that has run for the engine, together.
func (j *jobs) waited() (sum time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, line := range [][]waitingJob{j.waiting, j.ran} {
		if len(line) > 0 {
			sum += time.Since(line[0].since)
		}
	}
	return sum
}

// offload runs a job with the mutex free, on at most one goroutine for each thread.
func (d *Driver) offload(job offload.Job) {
	j := &d.jobs
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case job.Waits:
		d.Workers.Go(func() {
			job.Run()
			d.Step(func(e *engine.Node, now mono.Time) { e.FinishJob(now, job) })
		})
	case len(j.idle) > 0:
		last := len(j.idle) - 1
		j.idle[last] <- job
		j.idle = j.idle[:last]
	case j.workers < runtime.GOMAXPROCS(0):
		inbox := make(chan offload.Job, 1)
		inbox <- job
		j.workers++
		d.Workers.Go(func() { d.work(inbox) })
	default:
		j.waiting = append(j.waiting, waitingJob{job, time.Now()})
	}
}

// work runs jobs until the node closes. A new goroutine for each would have to grow its stack each time.
func (d *Driver) work(inbox chan offload.Job) {
	for {
		select {
		case <-d.Done:
			return
		case job := <-inbox:
			d.finish(d.jobs.run(job))
			d.jobs.next(inbox)
			if len(inbox) > 0 { // busy workers would otherwise keep the threads from the packets for 10 ms
				runtime.Gosched()
			}
		}
	}
}

// batchSize is the number of signatures from which a larger batch gains little.
const batchSize = 64

// run runs a job, together with those at the head of the line that can share its batch. It returns all that have run.
func (j *jobs) run(first offload.Job) []offload.Job {
	ran := []offload.Job{first}
	if first.Batch == nil {
		first.Run()
		return ran
	}
	var others []offload.Batchable
	j.mu.Lock()
	for size := first.Batch.Size(); size < batchSize && len(j.waiting) > 0 && j.waiting[0].Batch != nil; {
		job := j.takeWaiting()
		ran, others, size = append(ran, job), append(others, job.Batch), size+job.Batch.Size()
	}
	j.mu.Unlock()
	first.Batch.RunWith(others)
	return ran
}

func (j *jobs) takeWaiting() offload.Job {
	job := j.waiting[0].Job
	j.waiting[0], j.waiting = waitingJob{}, j.waiting[1:]
	return job
}

// next gives a worker a job, or notes that it is idle.
func (j *jobs) next(inbox chan offload.Job) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.waiting) == 0 {
		j.idle = append(j.idle, inbox)
	} else {
		inbox <- j.takeWaiting()
	}
}

// finish gives the engine jobs that have run, unless another worker will. If each waited for the node's mutex, a busy node
// would leave half of its cores idle.
func (d *Driver) finish(ran []offload.Job) {
	const inOneStep = 64 // more than a keeper takes on in one step, so that it ends what it has begun
	j := &d.jobs
	j.mu.Lock()
	for _, job := range ran {
		j.ran = append(j.ran, waitingJob{job, time.Now()})
	}
	for first := len(j.ran) == len(ran); first && len(j.ran) > 0; {
		some := j.ran[:min(len(j.ran), inOneStep)]
		j.mu.Unlock()
		d.Step(func(e *engine.Node, now mono.Time) {
			for _, job := range some {
				e.FinishJob(now, job.Job)
			}
		})
		j.mu.Lock()
		j.ran = slices.Delete(j.ran, 0, len(some))
	}
	j.mu.Unlock()
}
