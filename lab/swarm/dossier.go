package swarm

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

// How much later than a confirmation another member's app may get the message. The member had it on
// disk first, but its app may have waited for a core, and another machine's clock differs.
const (
	slackAlone = 50 * time.Millisecond
	slackApart = 250 * time.Millisecond
)

// Sheet is what one machine makes of its records in one round of judging. Round 0 holds only its notes.
type Sheet struct {
	Round    int
	Notes    Notes
	Findings []byte
}

// Dossier gathers all machines' sheets, round by round. It goes back to the machines for the next.
type Dossier struct {
	Notes []Notes // by machine
	// Declared holds the outside faults that no machine can tell from its own troubles: pauses and partitions.
	Declared []Outage
	Findings [][]byte // merged, by round from 1
}

// Write writes a *Sheet or a *Dossier.
func Write[T Sheet | Dossier](w io.Writer, value *T) error {
	packer := gzip.NewWriter(w)
	return errors.Join(gob.NewEncoder(packer).Encode(value), packer.Close())
}

// Read is the inverse of [Write].
func Read[T Sheet | Dossier](r io.Reader, value *T) error {
	unpacker, err := gzip.NewReader(r)
	if err != nil {
		return err
	}
	return gob.NewDecoder(unpacker).Decode(value)
}

// Round returns the round whose sheets the dossier waits for.
func (d *Dossier) Round() int {
	if len(d.Notes) == 0 {
		return 0
	}
	return 1 + len(d.Findings)
}

// Complete reports whether there are no more rounds.
func (d *Dossier) Complete() bool { return d.Round() > judge.Rounds }

// Add takes one round's sheets: exactly one from each machine, in any order.
func (d *Dossier) Add(sheets []*Sheet) error {
	if len(sheets) == 0 {
		return errors.New("there are no sheets")
	}
	slices.SortFunc(sheets, func(a, b *Sheet) int { return a.Notes.Machine - b.Notes.Machine })
	run := sheets[0].Notes
	if len(d.Notes) > 0 {
		run = d.Notes[0]
	}
	var notes []Notes
	var findings [][]byte
	for machine := range max(run.Machines, len(sheets)) {
		if machine >= len(sheets) || sheets[machine].Notes.Machine > machine {
			return fmt.Errorf("the sheet of slice %d is lacking", machine)
		}
		switch sheet := sheets[machine]; {
		case !sheet.Notes.sameRun(&run):
			return fmt.Errorf("the sheet of slice %d is from another run", sheet.Notes.Machine)
		case sheet.Notes.Machine < machine:
			return fmt.Errorf("there are two sheets of slice %d", sheet.Notes.Machine)
		case sheet.Round != d.Round():
			return fmt.Errorf("the sheet of slice %d is of round %d, but the dossier waits for round %d", machine, sheet.Round, d.Round())
		default:
			notes = append(notes, sheet.Notes)
			if sheet.Findings != nil { // otherwise another sheet has them merged in, which the judge checks
				findings = append(findings, sheet.Findings)
			}
		}
	}
	if d.Round() > 0 {
		merged, err := judge.Merge(findings...)
		if err != nil {
			return err
		}
		d.Findings = append(d.Findings, merged)
	}
	d.Notes = notes
	return nil
}

// Declaration is an outside fault as its maker knows it. At counts from the start of sending.
type Declaration struct {
	Kind     scenario.Kind
	Machines []int
	At, For  time.Duration
}

// Declare adds outside faults. It belongs right after the first round's [Dossier.Add].
func (d *Dossier) Declare(faults []Declaration) error {
	for _, f := range faults {
		if last := slices.Max(f.Machines); last >= len(d.Notes) {
			return fmt.Errorf("a declared %s names slice %d, but the run has %d", f.Kind, last, len(d.Notes))
		}
		at := d.Notes[0].Scenario.Start().Add(f.At)
		d.Declared = append(d.Declared, Outage{Kind: f.Kind, Machines: f.Machines, At: at, End: at.Add(f.For)})
	}
	return nil
}

// Examine makes a machine's sheet for the round that d waits for.
func Examine(records string, d *Dossier) (*Sheet, error) {
	sheet := &Sheet{Round: d.Round()}
	notes := &sheet.Notes
	if err := readGob(diaryPath(records), notes); err != nil {
		return nil, fmt.Errorf("no slice has run here: %w", err)
	}
	switch {
	case !notes.Finished:
		return nil, fmt.Errorf("slice %d has not run to its end", notes.Machine)
	case d.Round() == 0:
		notes.Usage, notes.Samples = nil, nil
		return sheet, nil
	case !notes.sameRun(&d.Notes[0]):
		return nil, errors.New("the dossier is from another run")
	case d.Complete():
		return nil, errors.New("the dossier is complete")
	}
	j, p, err := d.judge()
	if err != nil {
		return nil, err
	}
	nodes, logs := notes.placement().nodesOn(notes.Machine, p.Nodes()), map[int][]byte{}
	for _, node := range nodes {
		used := notes.Usage[node]
		used.CPU += notes.Shared.CPU / time.Duration(len(nodes))
		used.RSS += notes.Shared.RSS / int64(len(nodes))
		if logs[node], err = replay(records, notes, p, node, used, &notes.Load); err != nil {
			return nil, err
		}
	}
	if notes.Usage = nil; d.Round() < judge.Rounds {
		notes.Samples = nil // each round's notes go to all machines, but for the last
	} else if err := notes.trace(records, p, nodes); err != nil {
		return nil, err
	}
	sheet.Findings, err = j.Examine(nodes, func(node int) []byte { return logs[node] })
	return sheet, err
}

// judge returns a judge that has taken the findings so far. To it, each kind of outside fault is one
// more [[faults]] table, after the scenario's own.
func (d *Dossier) judge() (*judge.Examiner, *plan.Plan, error) {
	s := *d.Notes[0].Scenario
	p := plan.New(&s)
	hits := slices.Clone(d.Notes[0].Hits)
	if len(hits) == 0 {
		hits = p.NewSchedule().Hits
	}
	own := len(s.Faults)
	for i, o := range d.outages() {
		table := slices.IndexFunc(s.Faults[own:], func(f scenario.Fault) bool { return f.Kind == o.Kind })
		if table < 0 {
			table, s.Faults = len(s.Faults)-own, append(slices.Clip(s.Faults), scenario.Fault{Kind: o.Kind})
		}
		for _, machine := range o.Machines {
			o.Nodes = append(slices.Clip(o.Nodes), d.Notes[0].placement().nodesOn(machine, p.Nodes())...)
		}
		for _, node := range o.Nodes {
			hits = append(hits, plan.Hit{Fault: own + table, Round: -1 - i, Node: node, Kind: o.Kind, At: o.At, End: o.End})
		}
	}
	slices.SortStableFunc(hits, func(a, b plan.Hit) int { return cmp.Compare(a.From(), b.From()) })
	options := judge.Options{Mode: "real", Slack: slackAlone}
	if len(d.Notes) > 1 {
		options.Slack, options.Groupings = slackApart, groupingsOf(d.Notes)
	}
	j := judge.New(p, plan.NewHistory(p.Nodes(), hits), options)
	for _, merged := range d.Findings {
		if err := j.Accept(merged); err != nil {
			return nil, nil, err
		}
	}
	return j, p, nil
}

func (d *Dossier) outages() []Outage {
	all := slices.Clone(d.Declared)
	for _, n := range d.Notes {
		all = append(all, n.Outages...)
	}
	return all
}

// Report returns the verdict of a complete dossier. If a phone crashed, it returns an error too.
func (d *Dossier) Report() (*report.Report, error) {
	j, _, err := d.judge()
	if err != nil {
		return nil, err
	}
	r := j.Report()
	r.Extra = map[string]any{"machines": machinesOf(d.Notes), "phases": phasesOf(d.Notes)}
	if len(d.Notes) > 1 {
		r.Extra["wait_split"] = splitOf(j, d.Notes)
	}
	if why := d.Notes[0].Unsettled; why != "" {
		r.Extra["unsettled"] = why
	}
	var outside, crashes []string
	for _, o := range d.outages() {
		outside = append(outside, o.describe(d.Notes[0].Scenario))
	}
	if len(outside) > 0 {
		r.Extra["outside_faults"] = outside
	}
	for _, n := range d.Notes {
		crashes = append(crashes, n.Crashes...)
	}
	if len(crashes) > 0 {
		r.Extra["crashes"] = crashes
		return r, errors.New(strings.Join(crashes, "; "))
	}
	return r, nil
}

func (o Outage) describe(s *scenario.Scenario) string {
	who := fmt.Sprint("slices ", o.Machines)
	if len(o.Nodes) > 0 {
		who = fmt.Sprint("phones ", o.Nodes)
	}
	return fmt.Sprintf("%s of %s at %.1f s for %.1f s", o.Kind, who, o.At.Sub(s.Start()).Seconds(), o.End.Sub(o.At).Seconds())
}

// judgeAlone goes through all rounds for a run on one machine.
func judgeAlone(records string) (*report.Report, error) {
	var d Dossier
	for !d.Complete() {
		sheet, err := Examine(records, &d)
		if err != nil {
			return nil, err
		}
		if err := d.Add([]*Sheet{sheet}); err != nil {
			return nil, err
		}
	}
	return d.Report()
}
