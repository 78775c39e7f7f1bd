// Package offload lets a state machine have long computations, such as checks of signatures, done beside it. A real node
// runs them on other goroutines, with its mutex free.
package offload

import "kestrel.example/skein/internal/base/mono"

// Job is one computation. Jobs may run side by side and end in any order, so whoever starts them bounds their number.
type Job struct {
	// Run must touch nothing that the node or another job may use meanwhile, its random generators included.
	Run func()
	// Batch, unless nil, lets a driver that has several such jobs waiting do their work together, in place of their Runs.
	Batch Batchable
	// Waits is true if Run mostly waits for the network or the disk, and so takes no core from other jobs.
	Waits bool
	// Done is an input to the node, after Run. The link or channel that the job was for may be gone by then.
	// It is never called if the node closes first.
	Done func(now mono.Time)
}

// Batchable is work that costs less when much of it is done at once, such as checking signatures.
type Batchable interface {
	// Size returns how many signatures it has.
	Size() int
	// RunWith does its own work, and that of the others.
	RunWith(others []Batchable)
}

// Queue holds the jobs that the present input has started, until its end. The zero value is empty.
type Queue struct{ jobs []Job }

// Start adds a job. Neither of its functions is called before Start returns.
func (q *Queue) Start(job Job) { q.jobs = append(q.jobs, job) }

// Take empties the queue.
func (q *Queue) Take() (jobs []Job) {
	jobs, q.jobs = q.jobs, nil
	return jobs
}
