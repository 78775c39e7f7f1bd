package swarm

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

func wastePath(recordPath string) string { return recordPath + ".waste" }

// wasteRecorder is a phone's waste.Recorder.
type wasteRecorder struct {
	phone    *Phone
	channels map[wire.ChannelID]*record.BundleBytes
}

func newWasteRecorder(p *Phone) wasteRecorder {
	w := wasteRecorder{p, map[wire.ChannelID]*record.BundleBytes{}}
	for n, c := range p.Channels {
		w.channels[wire.ChannelID(invitation(p, c).Channel())] = p.Waste.Channel(n)
	}
	return w
}

func (w wasteRecorder) Counting() bool           { return w.phone.InSendingPeriod() }
func (w wasteRecorder) DiscardedBytes(bytes int) { w.phone.Waste.Discarded().Add(int64(bytes)) }

func (w wasteRecorder) BundleBytes(channel wire.ChannelID, arrived, used int) {
	w.channels[channel].Arrived.Add(int64(arrived))
	w.channels[channel].Used.Add(int64(used))
}

// replayWaste passes a phone's counts to the judge.
func replayWaste(r *judge.Recorder, p *plan.Plan, records string, node int) error {
	if node >= p.Phones {
		return nil
	}
	channels := p.ChannelsOf(node)
	counts, err := record.OpenWaste(wastePath(recordPath(records, node)), len(channels))
	if err != nil {
		return err
	}
	for n, channel := range channels {
		r.BundleBytes(p.Scenario.End(), int(channel), counts.Channel(n).Arrived.Load(), counts.Channel(n).Used.Load())
	}
	r.DiscardedBytes(counts.Discarded().Load())
	return counts.Close()
}
