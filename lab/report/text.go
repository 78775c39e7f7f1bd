package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// String gives about three significant digits.
func (f Figure) String() string {
	switch {
	case f == Endless:
		return "endless"
	case f >= 100:
		return strconv.FormatFloat(float64(f), 'f', 0, 64)
	default:
		return strconv.FormatFloat(float64(f), 'g', 3, 64)
	}
}

// WriteText writes the report for a person to read. The verdict comes last.
func (r *Report) WriteText(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%q (%s, seed %d): %d phones, %d of %d planned messages sent, %d deliveries\n",
		r.Name, r.Mode, r.Seed, r.Participants, r.Sent, r.Planned, r.Deliveries)
	fmt.Fprintf(&text, "%d refused, %d excused, %d unconfirmed, %d declared missing",
		r.Refused, r.Excused, r.Unconfirmed, r.MissingEvents)
	if r.MissingUnjudged > 0 {
		fmt.Fprintf(&text, " (%d of them could not be judged)", r.MissingUnjudged)
	}
	if r.Skipped > 0 {
		fmt.Fprintf(&text, "; short memories skipped %d deliveries", r.Skipped)
	}
	text.WriteString("\n")
	for _, rows := range [][][]any{r.channelRows(), r.sleepRows(), r.wakeRows(), r.keeperRows(), r.faultRows(), r.trafficRows(), r.costRows()} {
		writeTable(&text, rows)
	}
	r.writeVerdict(&text)
	_, err := io.WriteString(w, text.String())
	return err
}

// writeTable writes nothing for a heading alone.
func writeTable(text *strings.Builder, rows [][]any) {
	if len(rows) < 2 {
		return
	}
	text.WriteString("\n")
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		_, _ = fmt.Fprintf(table, "%v"+strings.Repeat("\t%v", len(row)-1)+"\n", row...)
	}
	_ = table.Flush() // a strings.Builder never fails
}

func (r *Report) channelRows() [][]any {
	rows := [][]any{{"wait, ms", "p50", "p99", "p99.9", "max", "members' p99", "confirm p50", "p99", "live", "wasted"}}
	for i, c := range r.Channels {
		rows = append(rows, []any{
			fmt.Sprintf("channels[%d]", i), c.WaitMS.P50, c.WaitMS.P99, c.WaitMS.P999, c.WaitMS.Max,
			c.MemberP99MS, c.ConfirmMS.P50, c.ConfirmMS.P99, c.LiveShare.percent(), c.WastedShare.percent(),
		})
	}
	return rows
}

func (r *Report) wakeRows() [][]any {
	rows := [][]any{{"after a wake", "waking sends", "confirm p50, ms", "p99", "long catch-ups", "line share p10", "p50"}}
	for i, c := range r.Channels {
		if sends, shares := c.WokenConfirmMS, c.CatchUpLineShare; sends.Count > 0 || shares.Count > 0 {
			rows = append(rows, []any{
				fmt.Sprintf("channels[%d]", i), sends.Count, sends.P50, sends.P99, shares.Count, shares.P10.percent(), shares.P50.percent(),
			})
		}
	}
	return rows
}

func (r *Report) sleepRows() [][]any {
	rows := [][]any{{"a sleeper's look, ms", "looks", "p50", "p99", "p99.9", "max", "pocketed"}}
	for i, c := range r.Channels {
		if w := c.WakeMS; w.Count > 0 || c.PocketedShare > 0 {
			rows = append(rows, []any{fmt.Sprintf("channels[%d]", i), w.Count, w.P50, w.P99, w.P999, w.Max, c.PocketedShare.percent()})
		}
	}
	return rows
}

func (r *Report) keeperRows() [][]any {
	rows := [][]any{{"keepers", "kept", "syncs ended", "pushes", "push p50, ms", "p99"}}
	for i, c := range r.Channels {
		if r.KeeperMbit.Max > 0 {
			rows = append(rows, []any{fmt.Sprintf("channels[%d]", i), c.KeptShare.percent(), c.KeeperSyncShare.percent(), c.PushMS.Count, c.PushMS.P50, c.PushMS.P99})
		}
	}
	return rows
}

func (f Figure) percent() string { return (100 * f).String() + "%" }

func (r *Report) faultRows() [][]any {
	rows := [][]any{{"after a fault, s", "hits", "catch-up p50", "p99", "max", "drain p50", "p99", "max"}}
	for i, f := range r.Faults {
		row := []any{
			fmt.Sprintf("faults[%d] %s", i, f.Kind), f.Hits, f.CatchUpS.P50, f.CatchUpS.P99, f.CatchUpS.Max,
			f.DrainS.P50, f.DrainS.P99, f.DrainS.Max,
		}
		if f.RepairCopies > 0 {
			row = append(row, f.RepairCopies.String()+" repair copies a phone")
		}
		rows = append(rows, row)
	}
	return rows
}

func (r *Report) trafficRows() [][]any {
	row := func(name string, rate Rate) []any { return []any{name, rate.Mean, rate.P99, rate.Max} }
	rows := [][]any{
		{"traffic", "mean", "p99", "max"},
		row("upload, Mbit/s", r.UploadMbit), row("download, Mbit/s", r.DownloadMbit),
		row("packets sent a second", r.PacketsPerS), row("introducers, Mbit/s", r.IntroducerMbit),
	}
	if r.ServerMbit.Max > 0 {
		rows = append(rows, row("servers, Mbit/s", r.ServerMbit))
	}
	if r.KeeperMbit.Max > 0 {
		rows = append(rows, row("keepers, Mbit/s", r.KeeperMbit))
	}
	if r.WakeKB.Max > 0 {
		rows = append(rows, row("a look, KB beyond the messages", r.WakeKB))
	}
	return rows
}

func (r *Report) costRows() [][]any {
	rows := [][]any{{"cost"}, {"bytes a delivery", r.BytesPerDelivery}}
	if r.PushesPerWake > 0 {
		rows = append(rows, []any{"pushes a wake", r.PushesPerWake})
	}
	if r.RSSMB.Max > 0 {
		rows = append(rows, []any{"CPU s a million deliveries", r.CPUSPerMillion},
			[]any{"memory a phone, MB", fmt.Sprintf("%v (at most %v)", r.RSSMB.Mean, r.RSSMB.Max)})
	}
	for _, key := range slices.Sorted(maps.Keys(r.Extra)) {
		if text := describe(r.Extra[key]); text != "" {
			rows = append(rows, []any{key, text})
		}
	}
	return rows
}

func describe(extra any) string {
	switch counts := extra.(type) {
	case map[string]int:
		return listCounts(counts)
	case map[string]uint64:
		return listCounts(counts)
	}
	return fmt.Sprint(extra)
}

// listCounts leaves out the zeros.
func listCounts[N int | uint64](counts map[string]N) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] != 0 {
			items = append(items, fmt.Sprintf("%s: %d", name, counts[name]))
		}
	}
	return strings.Join(items, ", ")
}

func (r *Report) writeVerdict(text *strings.Builder) {
	text.WriteString("\n")
	if _, named := loadTargets()[r.Name]; named {
		short := Shortfalls(r)
		for _, s := range short {
			fmt.Fprintf(text, "Target missed: %v\n", s)
		}
		if len(short) == 0 {
			text.WriteString("All targets met.\n")
		}
	}
	for _, example := range r.Examples {
		fmt.Fprintln(text, example)
	}
	verdict, p := "Every promise held", r.Promises
	if r.Broken() {
		verdict = "PROMISES BROKEN"
	}
	fmt.Fprintf(text, "%s: %d lost, %d duplicated, %d reordered, %d corrupted, %d wrongly missing, %d falsely confirmed, %d wrongly late, %d wrongly repeated",
		verdict, p.Lost, p.Duplicated, p.Reordered, p.Corrupted, p.WronglyMissing, p.FalselyConfirmed, p.WronglyLate, p.WronglyRepeated)
	if r.KeeperMbit.Max > 0 {
		fmt.Fprintf(text, ", %d falsely synced, %d unpushed", p.FalselySynced, p.Unpushed)
	}
	if p.Mispushed > 0 {
		fmt.Fprintf(text, ", %d mispushed", p.Mispushed)
	}
	text.WriteString(".\n")
}
