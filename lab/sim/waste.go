package sim

import "kestrel.example/skein/internal/format/wire"

// wasteSums is a member's waste.Recorder. It keeps sums until the run ends, since a record for each piece would swell the judge's logs.
type wasteSums struct {
	member    *member
	channels  map[wire.ChannelID]*channelBytes
	discarded int64
}

type channelBytes struct{ arrived, used int64 }

// Counting implements waste.Recorder.
func (w *wasteSums) Counting() bool {
	s, now := w.member.run.scenario, w.member.clock
	return s.Start() <= now && now < s.End()
}

// BundleBytes implements waste.Recorder.
func (w *wasteSums) BundleBytes(channel wire.ChannelID, arrived, used int) {
	sums := w.channels[channel]
	if sums == nil {
		sums = new(channelBytes)
		w.channels[channel] = sums
	}
	sums.arrived, sums.used = sums.arrived+int64(arrived), sums.used+int64(used)
}

// DiscardedBytes implements waste.Recorder.
func (w *wasteSums) DiscardedBytes(bytes int) { w.discarded += int64(bytes) }

// flush passes the sums to the judge.
func (w *wasteSums) flush() {
	m := w.member
	for i := range m.seats {
		if sums := w.channels[m.seats[i].id]; sums != nil {
			m.recorder.BundleBytes(m.clock, m.seats[i].index, sums.arrived, sums.used)
		}
	}
	m.recorder.DiscardedBytes(w.discarded)
}
