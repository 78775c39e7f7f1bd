package swarm

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

func TestARealRunSaysWhenEachPhaseEnded(t *testing.T) {
	t.Parallel()
	s := small(t, "120s")
	s.Keepers, s.Channels[0].Keepers, s.Warmup, s.Channels[0].Backlog = 3, 3, 12*time.Second, 0 // the first members of a channel take 10 s to call it synced
	profiles := t.TempDir()
	r, err := Run(t.Context(), Config{Scenario: s, System: Skein{}, ProfileDir: profiles})
	wantKept(t, r, err)
	phases := r.Extra["phases"].(Phases)
	if len(phases) != 2 || phases[joining].Work+int64(phases[joining].Unfinished) != 8 || phases[sending].Work != r.Deliveries+r.Sent {
		t.Fatalf("the phases of %d deliveries are %+v", r.Deliveries, phases)
	}
	for _, p := range phases {
		if len(p.Last) != 1 || p.Machines.Max != p.Phones.Max || p.Last[0].Done != p.Machines.Max || p.PhoneUse.PacketsIn == 0 {
			t.Errorf("%+v does not end with its last phone, or has no traffic", p)
		}
	}
	for _, name := range []string{"slice-0-joining.prof", "slice-0-sending.prof", "keeper-2.jsonl"} {
		if info, err := os.Stat(filepath.Join(profiles, name)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty: %v", name, err)
		}
	}
}

func TestASleepersLastPhaseBeginsWithItsLastWake(t *testing.T) {
	s, records := small(t, "60s", "[sleep]", "share = 1.0"), t.TempDir()
	after := func(seconds time.Duration) mono.Time { return s.End().Add(seconds * time.Second) }
	log, err := record.Append(recordPath(records, 0), 0)
	for _, e := range []record.Event{
		{Kind: record.Woke, At: after(-2)}, {Kind: record.Got, At: after(-1), Size: 1},
		{Kind: record.Woke, At: after(5)}, {Kind: record.Got, At: after(6), Size: 10}, {Kind: record.Got, At: after(9), Size: 20},
	} {
		err = errors.Join(err, log.Add(e))
	}
	n := Notes{Scenario: s}
	if err := errors.Join(err, log.Close(), n.traceApp(records, plan.New(s), 0)); err != nil {
		t.Fatal(err)
	}
	if want := []Finish{{Began: after(5), First: after(6), Last: after(9), Work: 2, Bytes: 30}}; !slices.Equal(n.Course[waking], want) || n.Course[sending] != nil {
		t.Errorf("the course is %+v, and its last phase should be %+v", n.Course, want)
	}
}

func TestAPhaseNamesItsLastMachineAndCountsUseUpToTheTail(t *testing.T) {
	s := small(t, "60s")
	s.Keepers = 1
	at := func(seconds int) mono.Time { return mono.Time(seconds) * mono.Time(time.Second) }
	notes := make([]Notes, 11)
	for i := range notes {
		n := &notes[i]
		n.Scenario, n.Machine, n.Machines, n.KeepersApart = s, i, len(notes), true
		n.Course[joining] = []Finish{{Phone: i, First: at(1), Last: at(i + 1), Work: 2}}
		n.sampleAt(at(0)).add(Sample{CoreUse: CoreUse{User: 3, Idle: 1}})
		n.sampleAt(at(20)).add(Sample{CoreUse: CoreUse{Stolen: 4}})
	}
	notes[10].Course, notes[10].Samples[0] = Course{}, Sample{CoreUse: CoreUse{Kernel: 1}}
	notes[9].Course[joining] = []Finish{{Phone: 7, Last: mono.Never}, {Phone: 9, Last: at(30), Work: 1}}

	p := phasesOf(notes)[joining]
	if want := (Quantiles{5, 9, 30, 30}); p.Machines != want || p.Unfinished != 1 || p.Work != 19 {
		t.Errorf("the machines finished at %v, with %d joins done and %d phones not", p.Machines, p.Work, p.Unfinished)
	}
	if p.PhoneUse.UserPercent != 75 || p.PhoneUse.StolenPercent != 0 || p.KeeperUse.KernelPercent != 100 {
		t.Errorf("the phones' machines did %+v, and the keeper's %+v", p.PhoneUse, p.KeeperUse)
	}
	if last := p.Last[0]; last.Machine != 9 || last.Phone != 9 || last.Use.StolenPercent != 50 {
		t.Errorf("the last machine is %+v", last)
	}
}

// slowJoiners is Skein with phones whose joins do not end in their first process.
type slowJoiners struct {
	Skein
	started sync.Map
	// resumed counts the later processes that still watch the join.
	resumed atomic.Int32
}

func (s *slowJoiners) Open(p *Phone) (Node, error) {
	if _, again := s.started.LoadOrStore(p.Index, true); !again {
		p.Joining = nil
	} else if p.Joining[0] {
		s.resumed.Add(1)
	}
	return s.Skein.Open(p)
}

func TestAJoinThatEndsAfterARestartIsStillCounted(t *testing.T) {
	t.Parallel()
	system := new(slowJoiners)
	r, err := Run(t.Context(), Config{Scenario: small(t, "120s", fault("kill", "1s", `for = ["500ms", "500ms"]`)), System: system})
	if wantKept(t, r, err); system.resumed.Load() != 1 {
		t.Errorf("%d restarted phones have gone on watching their joins", system.resumed.Load())
	}
}
