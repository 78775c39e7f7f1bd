package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/swarm"
)

const tableHead = `| Run | Deliveries | Lost | Twice | Reordered | Live p50 / p99 ms | Delivered p99 ms | Bytes a delivery | CPU s a million | MB, mean / max | Machine busy | Packets late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
`

// result is a report with the extras that the table shows.
type result struct {
	report.Report
	Extra struct {
		Machines swarm.Machines
	} `json:"extra"`
}

// writeTable writes a row for each report file, named after it. Waits are those of the first table of channels.
func writeTable(w io.Writer, paths []string) error {
	if len(paths) == 0 {
		return errors.New("want the files of one or more reports")
	}
	table := tableHead
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var r result
		if json.Unmarshal(data, &r) != nil || len(r.Channels) == 0 {
			return fmt.Errorf("%s is not a report", path)
		}
		table += r.row(strings.TrimSuffix(filepath.Base(path), ".json"))
	}
	_, err := io.WriteString(w, table)
	return err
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
