//go:build linux

package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	recordExtension = ".jsonl"
	faultsName      = "faults" // the injector's record; a member's is named by its index
	examplesShown   = 4        // for each promise
)

// checkFolders reads every record in the folders, checks them together and prints the verdict.
func checkFolders(folders ...string) error {
	records, err := readFolders(folders)
	if err != nil {
		return err
	}
	h := newHistory(records)
	h.check()
	h.printTotals()
	h.printWaits()
	for _, p := range promises {
		findings := h.findings[p]
		if len(findings) == 0 {
			fmt.Printf("ok      %s\n", p)
			continue
		}
		fmt.Printf("BROKEN  %s (%d)\n", p, len(findings))
		for _, finding := range findings[:min(len(findings), examplesShown)] {
			fmt.Printf("          %s\n", finding)
		}
	}
	if len(h.findings) > 0 {
		return errFindings
	}
	return nil
}

func readFolders(folders []string) (map[int][]event, error) {
	records := map[int][]event{}
	for _, folder := range folders {
		paths, err := filepath.Glob(filepath.Join(folder, "*"+recordExtension))
		if err != nil || len(paths) == 0 {
			return nil, fmt.Errorf("no records in %s", folder)
		}
		for _, path := range paths {
			member := faultsMember
			if name := strings.TrimSuffix(filepath.Base(path), recordExtension); name != faultsName {
				if member, err = strconv.Atoi(name); err != nil {
					return nil, fmt.Errorf("%s is not a member's record", path)
				}
			}
			if records[member], err = readRecord(path); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}

// printTotals shows what the run exercised, since a verdict means no more than that.
func (h *history) printTotals() {
	events, faults := map[string]int{}, map[string]int{}
	calledMissing := map[string]bool{}
	for _, l := range h.lives {
		for _, e := range only(l.events, tried, refused, retried, got, confirmed, carrying, synced, gaveUp, dropped, left) {
			name := string(e.Kind)
			if e.Kind == refused {
				name += " as " + e.Text
			}
			if e.Repeat {
				name += " as a repeat"
			}
			if e.Late {
				name += " late"
			}
			events[name]++
		}
		for _, e := range only(l.events, missing) {
			for _, id := range e.IDs {
				calledMissing[id] = true
			}
		}
	}
	for _, f := range h.faults {
		if !f.Cut {
			faults[f.Text]++
		}
	}
	fmt.Printf("%d lives, %d messages, %d IDs called missing\nevents: %s\nfaults: %s\n",
		len(h.lives), len(h.byID), len(calledMissing), tally(events), tally(faults))
}

// printWaits shows the time from a send to each delivery in a life that had begun by then. It includes the faults
// themselves, and no promise bounds it.
func (h *history) printWaits() {
	const span = 4 * time.Second // of sends that share a median
	var all []time.Duration
	spans := map[int64][]time.Duration{}
	for _, l := range h.lives {
		for _, e := range l.log {
			if s := h.byID[e.ID]; s != nil && s.try.At > l.events[0].At {
				wait, i := time.Duration(e.At-s.try.At)*time.Microsecond, s.try.At/span.Microseconds()
				all, spans[i] = append(all, wait), append(spans[i], wait)
			}
		}
	}
	if len(all) == 0 {
		return
	}
	worst := 0.0
	for _, waits := range spans {
		worst = max(worst, percentile(waits, 50))
	}
	fmt.Printf("waits: median %.1fs, p99 %.1fs, worst median over %v %.1fs\n", percentile(all, 50), percentile(all, 99), span, worst)
}

// percentile is in seconds.
func percentile(waits []time.Duration, percent int) float64 {
	slices.Sort(waits)
	return waits[len(waits)*percent/100].Seconds()
}

func tally(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}
