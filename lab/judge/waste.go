package judge

import "kestrel.example/skein/internal/base/mono"

// bundleBytes counts the bundle bytes that reached phones in the sending period, and those of them that became new messages in a log.
type bundleBytes struct{ Arrived, Used int64 }

func (b *bundleBytes) add(other bundleBytes) {
	b.Arrived, b.Used = b.Arrived+other.Arrived, b.Used+other.Used
}

// BundleBytes adds to those counts for one channel. Package waste says which bytes they are.
func (r *Recorder) BundleBytes(now mono.Time, channel int, arrived, used int64) {
	r.note(now, opBundleBytes, channel, arrived, used)
}

// DiscardedBytes adds bytes that the node's sessions threw away before any channel saw them.
func (r *Recorder) DiscardedBytes(bytes int64) { r.put(opDiscarded, bytes) }

// countWaste shares out a phone's discarded bytes among its channels, in proportion to the bundle bytes that each has received.
// If none has received any, they get equal shares.
func (w *worker) countWaste() {
	var all int64
	for i := range w.threads {
		all += w.threads[i].bundleBytes.Arrived
	}
	for i := range w.threads {
		t := &w.threads[i]
		counts, share := t.bundleBytes, 1/float64(len(w.threads))
		if all > 0 {
			share = float64(counts.Arrived) / float64(all)
		}
		counts.Arrived += int64(share * float64(w.discarded))
		w.sheet.Tally.Tables[w.plan.Channels[t.channel].Table].BundleBytes.add(counts)
	}
}
