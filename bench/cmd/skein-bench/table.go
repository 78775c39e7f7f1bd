package main

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/skein/bench/gossip"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/swarm"
)

const tableHead = `| Run | Deliveries | Lost | Twice | Reordered | Live p50 / p99 ms | Delivered p99 ms | Bytes a delivery | CPU s a million | MB, mean / max | Machine busy | Packets late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
`

const csvHead = "system tuning scenario seed deliveries lost reordered p50_ms p99_ms bytes_per_delivery cpu_s_per_million max_mb machine_busy_percent"

// result is a report with the extras that the table shows.
type result struct {
	report.Report
	Extra struct {
		System, Tuning string
		Machines       swarm.Machines
	} `json:"extra"`
}

func readResults(paths []string) ([]result, error) {
	if len(paths) == 0 {
		return nil, errors.New("want the files of one or more reports")
	}
	results := make([]result, len(paths))
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if json.Unmarshal(data, &results[i]) != nil || len(results[i].Channels) == 0 {
			return nil, fmt.Errorf("%s is not a report", path)
		}
	}
	return results, nil
}

// writeTable writes a row for each report file, named after it. Waits are those of the first table of channels.
func writeTable(w io.Writer, paths []string) error {
	results, err := readResults(paths)
	if err != nil {
		return err
	}
	table := tableHead
	for i, r := range results {
		table += r.row(strings.TrimSuffix(filepath.Base(paths[i]), ".json"))
	}
	_, err = io.WriteString(w, table)
	return err
}

// writeCSV writes a record for each report file, for cmd/plot. Waits are those of the pairs that arrived.
func writeCSV(w io.Writer, paths []string) error {
	results, err := readResults(paths)
	if err != nil {
		return err
	}
	records := [][]string{strings.Fields(csvHead)}
	for _, r := range results {
		waits := r.Channels[0].DeliveredWaitMS
		figures := fmt.Sprintf("%d %d %d %d %.1f %.1f %.0f %.0f %.0f %.0f", r.Seed, r.Deliveries, r.Promises.Lost, r.Promises.Reordered,
			waits.P50, waits.P99, r.BytesPerDelivery, r.CPUSPerMillion, r.RSSMB.Max, r.Extra.Machines.CPUPercent.Median)
		records = append(records, append([]string{r.system(), r.Extra.Tuning, r.Name}, strings.Fields(figures)...))
	}
	return csv.NewWriter(w).WriteAll(records)
}

// system sets apart a gossipsub whose members all link to each other, since only a small channel can do that.
func (r *result) system() string {
	if t, err := gossip.ParseTuning(r.Extra.Tuning); err == nil && r.Extra.Tuning != "" && t.Dials >= r.Participants-1 {
		return r.Extra.System + ", all to all"
	}
	return r.Extra.System
}

func (r *result) row(name string) string {
	c, p := r.Channels[0], r.Promises
	return fmt.Sprintf("| %s | %d | %d | %d | %d | %s / %s | %s | %.0f | %.0f | %.0f / %.0f | %.0f%% | %.1f |\n",
		name, r.Deliveries, p.Lost, p.Duplicated, p.Reordered, wait(c.WaitMS.P50), wait(c.WaitMS.P99), wait(c.DeliveredWaitMS.P99),
		r.BytesPerDelivery, r.CPUSPerMillion, r.RSSMB.Mean, r.RSSMB.Max, r.Extra.Machines.CPUPercent.Median, r.Extra.Machines.PacketLateMS.Median)
}

func wait(ms report.Figure) string {
	if ms == report.Endless {
		return "never"
	}
	return fmt.Sprintf("%.0f", ms)
}
