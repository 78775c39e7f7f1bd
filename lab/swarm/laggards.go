package swarm

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/lab/dump"
)

// A run whose phones share a process ends by writing the file "laggards" beside its records, if some apps have got fewer messages
// than others on that machine. The file has the state of their nodes, which is otherwise lost with the process.

// maxLaggards is how many the file describes. It takes those that have gone longest without a message.
const maxLaggards = 20

// describer is a [Node] that can write what it knows of a channel.
type describer interface {
	Describe(out io.Writer, channel int)
}

// readout is how far one app has read one channel.
type readout struct {
	phone, channel int
	read           uint64
	gotAt          mono.Time
	node           describer
}

func laggardsPath(records string) string { return filepath.Join(records, "laggards") }

func (s *swarm) describeLaggards() error {
	var all []readout
	for _, phone := range slices.Sorted(maps.Keys(s.wardens)) {
		if t := s.wardens[phone].tenant.Load(); t != nil && !t.gate.shut.Load() {
			all = append(all, t.app.readouts()...)
		}
	}
	furthest := map[int]uint64{}
	for _, r := range all {
		furthest[r.channel] = max(furthest[r.channel], r.read)
	}
	behind := slices.DeleteFunc(all, func(r readout) bool { return r.read == furthest[r.channel] })
	if len(behind) == 0 {
		return nil
	}
	slices.SortStableFunc(behind, func(a, b readout) int { return cmp.Compare(a.gotAt, b.gotAt) })
	var out bytes.Buffer
	fmt.Fprintf(&out, "%d pairs of a phone and a channel are behind at %.1f s\n", len(behind), s.now().Sub(0).Seconds())
	for _, r := range behind[:min(len(behind), maxLaggards)] {
		fmt.Fprintf(&out, "\nphone %d has read %d of %d in channel %d, and last got a message at %.1f s\n", r.phone, r.read, furthest[r.channel], r.channel, r.gotAt.Sub(0).Seconds())
		r.node.Describe(&out, r.channel)
	}
	return os.WriteFile(laggardsPath(s.Records), out.Bytes(), 0o600)
}

// readouts leaves out the channels that the phone has joined from now.
func (a *app) readouts() (all []readout) {
	a.mu.Lock()
	defer a.mu.Unlock()
	node, describes := a.node.(describer)
	for _, c := range a.Channels {
		if describes && !c.FromNow {
			all = append(all, readout{a.Node, c.Index, a.positions[c.Index].Index, a.gotAt, node})
		}
	}
	return all
}

// Describe implements describer.
func (n skeinNode) Describe(out io.Writer, channel int) {
	rig.Inspect(n.channels[channel], func(now mono.Time, c *engine.Channel) { dump.Channel(out, now, c) })
}
