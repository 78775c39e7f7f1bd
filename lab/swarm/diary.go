package swarm

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/record"
)

// Outage is a fault that came from outside the lab.
type Outage struct {
	Kind    scenario.Kind
	At, End mono.Time
	// Nodes are those hit. If there are none, all of the Machines' are.
	Nodes, Machines []int
}

// Notes is what a supervisor knows beyond the phones' own records.
type Notes struct {
	Scenario          *scenario.Scenario
	Zero              time.Time
	Machine, Machines int
	KeepersApart      bool
	Starts            map[int]record.Position // by channel, after the backlog
	// Alive is when the supervisor last showed life, and Finished says that it ran to the end.
	Alive    mono.Time
	Finished bool
	// Unsettled says what was still open at the deadline, on one machine.
	Unsettled string
	// Hits is the run's history if top uploaders were picked. Otherwise the seed gives it.
	Hits    []plan.Hit
	Outages []Outage
	Crashes []string
	// Usage is by node. Shared is that of the process if all nodes run in it.
	Usage  map[int]usage
	Shared usage
	Load   Load
	// Samples say how the machine's cores were used, step by step. Course is what the last round of judging adds from its records.
	Samples []Sample
	Course  Course
}

// diary keeps a supervisor's notes on disk, so that the same command can carry on after a kill.
type diary struct {
	mu sync.Mutex
	Notes
	path string
}

func diaryPath(records string) string { return filepath.Join(records, "notes") }

func openDiary(c Config) (*diary, error) {
	d := &diary{path: diaryPath(c.Records), Notes: Notes{
		Scenario: c.Scenario, Zero: c.Zero, Machine: c.Index, Machines: len(c.Hosts), KeepersApart: c.KeepersApart,
		Starts: map[int]record.Position{}, Usage: map[int]usage{},
	}}
	old := Notes{Starts: d.Starts, Usage: d.Usage} // gob leaves out empty maps
	if err := readGob(d.path, &old); errors.Is(err, fs.ErrNotExist) {
		return d, nil
	} else if err != nil {
		return nil, err
	}
	if !old.sameRun(&d.Notes) || old.Machine != d.Machine {
		return nil, fmt.Errorf("%s holds the records of another run or slice", c.Records)
	}
	d.Notes = old
	return d, nil
}

func (n *Notes) sameRun(other *Notes) bool {
	text := func(s *scenario.Scenario) string { return fmt.Sprint(*s) } // gob does not tell nil from empty
	return n.Zero.Equal(other.Zero) && n.placement() == other.placement() && text(n.Scenario) == text(other.Scenario)
}

// resume notes the outage since an earlier process last showed life. It returns the time up to which
// the hits are past dealing: now, or a time before the run if this is the first process.
func (d *diary) resume(now mono.Time) mono.Time {
	if d.Alive <= 0 {
		return -1
	}
	d.outage(Outage{Kind: scenario.Kill, At: d.Alive, End: now, Machines: []int{d.Machine}})
	return now
}

func (d *diary) edit(change func(*Notes)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(&d.Notes)
}

func (d *diary) outage(o Outage) { d.edit(func(n *Notes) { n.Outages = append(n.Outages, o) }) }

func (d *diary) crash(err error) {
	d.edit(func(n *Notes) { n.Crashes = append(n.Crashes, err.Error()) })
}

func (d *diary) charge(node int, used usage) {
	d.edit(func(n *Notes) {
		n.Usage[node] = usage{n.Usage[node].CPU + used.CPU, max(n.Usage[node].RSS, used.RSS)}
	})
}

func (d *diary) save() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(&d.Notes); err != nil {
		return err
	}
	if err := os.WriteFile(d.path+".new", data.Bytes(), 0o600); err != nil {
		return err
	}
	return os.Rename(d.path+".new", d.path)
}

func readGob(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(data)).Decode(into)
}

func (n *Notes) placement() placement { return place(n.Scenario, n.Machines, n.KeepersApart) }
