package swarm

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/report"
)

// This file tells whether slow machines set a run's waits.

// bandEnds divides the phones' machines by the CPU time that their hosts took: the calmer half, the next four tenths, and the worst tenth.
var bandEnds = []float64{0.5, 0.9, 1}

// WaitSplit is the part of a report that splits the live waits of the first [[channels]] table, in milliseconds.
type WaitSplit struct {
	Machines []MachineWaits `json:"machines"`
	Bands    []BandWaits    `json:"bands"`
}

// MachineWaits describes one machine in the sending period, and the messages that its phones wrote and read.
type MachineWaits struct {
	StolenPercent float64       `json:"stolen_percent"`
	PacketLateMS  float64       `json:"packet_late_ms"`
	AsAuthor      report.Spread `json:"as_author"`
	AsReader      report.Spread `json:"as_reader"`
}

// BandWaits describes the machines of one band. ToBand has the waits for their messages, by the reader's band.
type BandWaits struct {
	MaxStolenPercent float64         `json:"max_stolen_percent"`
	AsAuthor         report.Spread   `json:"as_author"`
	AsReader         report.Spread   `json:"as_reader"`
	ToBand           []report.Spread `json:"to_band"`
}

// bandsOf returns the band of each of the phones' machines.
func bandsOf(notes []Notes) []int {
	ranked := slices.Clone(notes[:len(notes)-notes[0].placement().Apart])
	slices.SortStableFunc(ranked, func(a, b Notes) int { return cmp.Compare(a.Load.stolenPercent(), b.Load.stolenPercent()) })
	bands := make([]int, len(ranked))
	for rank := range ranked {
		bands[ranked[rank].Machine] = slices.IndexFunc(bandEnds, func(end float64) bool { return float64(rank) < end*float64(len(ranked)) })
	}
	return bands
}

// groupingsOf returns the nodes' machines, and then their bands.
func groupingsOf(notes []Notes) []judge.Grouping {
	where, bands := notes[0].placement(), bandsOf(notes)
	machineOf := func(node int) int {
		machine, _ := where.of(node)
		return machine
	}
	return []judge.Grouping{
		{Groups: len(notes), Of: machineOf},
		{Groups: len(bandEnds), Of: func(node int) int { return bands[machineOf(node)] }, Pairs: true},
	}
}

func splitOf(j *judge.Examiner, notes []Notes) WaitSplit {
	var split WaitSplit
	byMachine, byBand := j.Split(0), j.Split(1)
	for i := range notes {
		load := notes[i].Load
		split.Machines = append(split.Machines, MachineWaits{load.stolenPercent(), load.lateMS(), byMachine.AsAuthor[i], byMachine.AsReader[i]})
	}
	for band := range bandEnds {
		split.Bands = append(split.Bands, BandWaits{AsAuthor: byBand.AsAuthor[band], AsReader: byBand.AsReader[band], ToBand: byBand.Between[band]})
	}
	for machine, band := range bandsOf(notes) {
		split.Bands[band].MaxStolenPercent = max(split.Bands[band].MaxStolenPercent, split.Machines[machine].StolenPercent)
	}
	return split
}

func (s WaitSplit) String() string {
	return fmt.Sprintf("p99 of %.0f ms within the calmer half of the machines", s.Bands[0].ToBand[0].P99)
}
