package commits

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
)

// A busy channel merges the tables of its index of posts. Each step of that sorts or moves some 100,000 rows and syncs them, so it
// runs as a job beside the commits. Only tasks wait for it, since they may delete the files that it uses.

// merging is the state of those jobs, of which one runs at a time.
type merging struct {
	// mergesDue holds the channels that wait for a step, in the order of their turns.
	mergesDue []*Writer
	stepping  bool
}

// Merging reports whether a job is running. No task may begin meanwhile.
func (p *Pipeline) Merging() bool { return p.stepping }

func (p *Pipeline) listIfMergeDue(w *Writer) {
	if !w.channel.StoreClosed() && w.store.IndexingDue() && !slices.Contains(p.mergesDue, w) {
		p.mergesDue = append(p.mergesDue, w)
	}
}

// NextMerge returns the job for the next step, if one is due and no task waits. It must follow each Finish.
func (p *Pipeline) NextMerge() (_ offload.Job, due bool) {
	for len(p.mergesDue) > 0 && !p.stepping && !p.HasTasks() {
		w := p.mergesDue[0]
		if p.mergesDue = slices.Delete(p.mergesDue, 0, 1); w.channel.StoreClosed() {
			continue
		}
		step := w.store.BeginIndexing()
		if step == nil { // its next commit lists it again
			continue
		}
		p.stepping = true
		return offload.Job{Waits: true, Run: step.Run, Done: func(mono.Time) {
			p.stepping = false
			w.store.FinishIndexing(step)
			w.channel.Touch()
		}}, true
	}
	return offload.Job{}, false
}
