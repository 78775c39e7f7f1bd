package judge

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
)

// Previewed notes that the app was shown a message outside its log. That is no delivery, but every member must get the message before
// any that the app sends afterwards.
func (r *Recorder) Previewed(now mono.Time, channel int, seq plan.Seq) {
	r.note(now, opPreviewed, channel, int64(seq), 0)
}

// learnPreviews adds to what an author knew those of its previews that precede a send, and returns the rest.
func (w *worker) learnPreviews(previews []event, sentAt int64) []event {
	for ; len(previews) > 0 && previews[0].at < sentAt; previews = previews[1:] {
		w.learnt.add(previews[0].seq)
	}
	return previews
}
