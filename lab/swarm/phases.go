package swarm

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// lastCount is how many of the machines that finished last a [Phase] describes.
const lastCount = 5

// Phases is the part of a report that says where the time went.
type Phases []Phase

// Phase describes one part of a run. Its times are seconds since the phase began.
type Phase struct {
	Name string `json:"name"`
	// Machines says when the machines had finished, and Phones when the single phones had. Unfinished counts the phones
	// that never finished joining, which are left out of both.
	Machines   Quantiles `json:"machines_done_s"`
	Phones     Quantiles `json:"phones_done_s"`
	Unfinished int       `json:"unfinished"`
	// ToFirst and ToLast say how long a phone took from its own start or wake to the first and the last of its work.
	ToFirst Quantiles `json:"phone_to_first_s"`
	ToLast  Quantiles `json:"phone_to_last_s"`
	// Work counts the channels that were joined, or else the deliveries, and Bytes is the size of those for sleepers.
	Work  int64 `json:"work"`
	Bytes int64 `json:"bytes"`
	// PhoneUse and KeeperUse say what those machines did until nine in ten of the phones' machines had finished.
	PhoneUse  Use `json:"phone_machines"`
	KeeperUse Use `json:"keeper_machines"`
	// Last describes the machines that finished last, the very last one first.
	Last []Straggler `json:"last"`
}

// Quantiles are in seconds.
type Quantiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

func quantilesOf(all []time.Duration) Quantiles {
	if len(all) == 0 {
		return Quantiles{}
	}
	slices.Sort(all)
	at := func(share float64) float64 { return all[int(math.Ceil(share*float64(len(all))))-1].Seconds() }
	return Quantiles{at(0.5), at(0.9), at(0.99), at(1)}
}

// Use is the mean over some machines and a period. The first five figures add up to 100.
type Use struct {
	UserPercent     float64 `json:"user_percent"`
	KernelPercent   float64 `json:"kernel_percent"`
	DiskWaitPercent float64 `json:"disk_wait_percent"`
	StolenPercent   float64 `json:"stolen_percent"`
	IdlePercent     float64 `json:"idle_percent"`
	// OwnPercent is the part of the first two that the lab's process used. Other programs had the rest.
	OwnPercent float64 `json:"own_percent"`
	// The rates are those of one machine.
	MbitOut    float64 `json:"mbit_out"`
	MbitIn     float64 `json:"mbit_in"`
	PacketsOut float64 `json:"packets_out_per_s"`
	PacketsIn  float64 `json:"packets_in_per_s"`
	Dropped    float64 `json:"dropped_per_s"`
	// PacketLateMS is the mean time that a packet waited for its node to read it.
	PacketLateMS float64 `json:"packet_late_ms"`
}

func useOf(machines []Notes, from, until mono.Time) Use {
	var sum Sample
	steps := 0
	for _, n := range machines {
		for step := int(from.Sub(0) / sampleStep); step <= int(until.Sub(0)/sampleStep) && step < len(n.Samples); step++ {
			sum.add(n.Samples[step])
			steps++
		}
	}
	percent := func(ticks int64) float64 { return 100 * float64(ticks) / float64(max(1, sum.total())) }
	rate := func(count int64) float64 { return float64(count) / float64(max(1, steps)) / sampleStep.Seconds() }
	return Use{
		percent(sum.User), percent(sum.Kernel), percent(sum.DiskWait), percent(sum.Stolen), percent(sum.Idle), percent(int64(sum.Own / tick)),
		rate(sum.BytesOut) * 8e-6, rate(sum.BytesIn) * 8e-6, rate(sum.PacketsOut), rate(sum.PacketsIn), rate(sum.Dropped),
		1000 * sum.Late.Seconds() / float64(max(1, sum.PacketsIn)),
	}
}

// Straggler is a machine that finished late, with the phone that made it so.
type Straggler struct {
	Machine int     `json:"machine"`
	Done    float64 `json:"done_s"`
	// Work is the machine's, and Use covers the phase until it was done.
	Work int64 `json:"work"`
	Use  Use   `json:"use"`

	Phone      int     `json:"phone"`
	PhoneBegan float64 `json:"phone_began_s"`
	PhoneFirst float64 `json:"phone_first_s"`
	PhoneWork  int64   `json:"phone_work"`
}

// phasesOf leaves out a phase in which no phone took part.
func phasesOf(notes []Notes) (phases Phases) {
	for p := range phaseCount {
		if summary := p.sum(notes); summary.Work > 0 || summary.Unfinished > 0 {
			phases = append(phases, summary)
		}
	}
	return phases
}

func (p phase) sum(notes []Notes) Phase {
	sum, begin := Phase{Name: p.String()}, p.begin(notes[0].Scenario)
	var machines, phones, toFirst, toLast []time.Duration
	for _, n := range notes {
		var last Finish
		var work int64
		for _, f := range n.Course[p] {
			if f.Last == mono.Never {
				sum.Unfinished++
				continue
			}
			phones, toFirst, toLast = append(phones, f.Last.Sub(begin)), append(toFirst, f.First.Sub(f.Began)), append(toLast, f.Last.Sub(f.Began))
			work, sum.Bytes = work+f.Work, sum.Bytes+f.Bytes
			if f.Last > last.Last {
				last = f
			}
		}
		if sum.Work += work; work > 0 {
			machines = append(machines, last.Last.Sub(begin))
			sum.Last = append(sum.Last, Straggler{
				n.Machine, last.Last.Sub(begin).Seconds(), work, useOf([]Notes{n}, begin, last.Last),
				last.Phone, last.Began.Sub(begin).Seconds(), last.First.Sub(begin).Seconds(), last.Work,
			})
		}
	}
	sum.Machines, sum.Phones, sum.ToFirst, sum.ToLast = quantilesOf(machines), quantilesOf(phones), quantilesOf(toFirst), quantilesOf(toLast)
	slices.SortFunc(sum.Last, func(a, b Straggler) int { return cmp.Compare(b.Done, a.Done) })
	sum.Last = sum.Last[:min(len(sum.Last), lastCount)]
	shared, until := len(notes)-notes[0].placement().Apart, begin.Add(time.Duration(sum.Machines.P90*float64(time.Second)))
	sum.PhoneUse, sum.KeeperUse = useOf(notes[:shared], begin, until), useOf(notes[shared:], begin, until)
	return sum
}

func (all Phases) String() string {
	var parts []string
	for _, p := range all {
		parts = append(parts, fmt.Sprintf("%s took %.1f s (half of the phones %.1f s)", p.Name, p.Machines.Max, p.Phones.P50))
	}
	return strings.Join(parts, ", ")
}
