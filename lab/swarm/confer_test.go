package swarm

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/rawudp"
)

// loopbackSlices returns slices on addresses from 127.0.subnet.1 up, which start now.
func loopbackSlices(t *testing.T, subnet, count byte) []Slice {
	t.Helper()
	var hosts []netip.Addr
	for i := range count {
		hosts = append(hosts, netip.AddrFrom4([4]byte{127, 0, subnet, 1 + i}))
	}
	if socket, _, err := rawudp.Listen(netip.AddrPortFrom(hosts[1], 0)); err != nil || socket.Close() != nil {
		t.Skip("this system has only one loopback address")
	}
	all, port, zero := make([]Slice, count), freePorts(t, 3), time.Now()
	for i := range all {
		dir := t.TempDir()
		all[i] = Slice{Index: i, Hosts: hosts, Port: port, Zero: zero, Disks: filepath.Join(dir, "disks"), Records: filepath.Join(dir, "records")}
	}
	return all
}

// onEach calls do for all slices at once, and returns their errors.
func onEach(all []Slice, do func(Slice) error) []error {
	errs := make([]error, len(all))
	var group sync.WaitGroup
	for i, s := range all {
		group.Go(func() { errs[i] = do(s) })
	}
	group.Wait()
	return errs
}

func examineAll(t *testing.T, all []Slice, d *Dossier) (sheets []*Sheet) {
	t.Helper()
	for _, s := range all {
		sheet, err := Examine(s.Records, d)
		if err != nil {
			t.Fatal(err)
		}
		sheets = append(sheets, sheet)
	}
	return sheets
}

// checkSplit wants each live pair counted once in each way of splitting. The run has one phone on each machine.
func checkSplit(t *testing.T, r *report.Report) {
	t.Helper()
	split := r.Extra["wait_split"].(WaitSplit)
	var written, read, between uint64
	for _, m := range split.Machines {
		written, read = written+m.AsAuthor.Count, read+m.AsReader.Count
		if m.AsAuthor.Count+m.AsReader.Count > uint64(r.Sent)*uint64(len(split.Machines)-1) || m.AsReader.Count > uint64(r.Sent) {
			t.Errorf("one machine has %+v, of %d messages", m, r.Sent)
		}
	}
	for _, band := range split.Bands {
		for _, waits := range band.ToBand {
			between += waits.Count
		}
	}
	if live := r.Channels[0].WaitMS.Count; live == 0 || written != live || read != live || between != live {
		t.Errorf("of %d live pairs, the split has %d by author, %d by reader and %d by band", live, written, read, between)
	}
}

func TestBandsFollowTheStolenTime(t *testing.T) {
	t.Parallel()
	notes := make([]Notes, 10)
	for i := range notes {
		notes[i] = Notes{Scenario: new(scenario.Scenario), Machine: i, Machines: len(notes), Load: Load{Stolen: int64(10 - i), Total: 100}}
	}
	if got, want := bandsOf(notes), []int{2, 1, 1, 1, 1, 0, 0, 0, 0, 0}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestConferringGivesTheSameReportAsSheetsDo(t *testing.T) {
	t.Parallel()
	s, all := small(t, "2s"), loopbackSlices(t, 1, branching+3) // a tree of three levels
	s.Participants, s.Channels[0].Members.Low, s.Channels[0].Members.High = len(all), len(all), len(all)
	if err := errors.Join(onEach(all, func(slice Slice) error {
		return RunSlice(t.Context(), Config{Scenario: s, System: Skein{}, Slice: slice})
	})...); err != nil {
		t.Fatal(err)
	}
	declared := []Declaration{{Kind: scenario.Pause, Machines: []int{9}, At: time.Second, For: time.Second}}
	var byHand Dossier
	err := errors.Join(byHand.Add(examineAll(t, all, &byHand)), byHand.Declare(declared))
	for err == nil && !byHand.Complete() {
		err = byHand.Add(examineAll(t, all, &byHand))
	}
	want, reportErr := byHand.Report()
	if err := errors.Join(err, reportErr); err != nil || want.Deliveries == 0 {
		t.Fatal(want, err)
	}

	dossiers := make([]*Dossier, len(all))
	if err := errors.Join(onEach(all, func(slice Slice) (err error) {
		dossiers[slice.Index], err = Confer(t.Context(), slice, declared)
		return err
	})...); err != nil {
		t.Fatal(err)
	}
	if got, err := dossiers[0].Report(); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
	checkSplit(t, want)

	all[10].Records = t.TempDir()
	errs := onEach(all, func(slice Slice) error {
		_, err := Confer(t.Context(), slice, nil)
		return err
	})
	if !strings.Contains(fmt.Sprint(errs[10]), "no slice has run here") || errs[0] == nil {
		t.Errorf("without one machine's records, the errors are %v", errs)
	}
}

func TestConferringNamesThoseItWaitedFor(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := Confer(ctx, loopbackSlices(t, 2, 3)[0], nil); !strings.Contains(fmt.Sprint(err), "only 0 of slices 1 to 2") {
		t.Fatal(err)
	}
}

func TestKeepersOnMachinesOfTheirOwnKeepAndPush(t *testing.T) {
	t.Parallel()
	s := small(t, "45s", "[sleep]", "share = 0.75", `awake_for = ["200ms", "400ms"]`, `push_delay = ["50ms", "100ms"]`)
	s.Warmup, s.Keepers = 5*time.Second, 3
	s.Channels[0].Keepers, s.Channels[0].PushShare = 3, 1
	all := loopbackSlices(t, 3, 5)
	dossiers := make([]*Dossier, len(all))
	if err := errors.Join(onEach(all, func(slice Slice) (err error) {
		slice.KeepersApart = true
		if err = RunSlice(t.Context(), Config{Scenario: s, System: Skein{}, Slice: slice}); err == nil {
			dossiers[slice.Index], err = Confer(t.Context(), slice, nil)
		}
		return err
	})...); err != nil {
		t.Fatal(err)
	}
	r, err := dossiers[0].Report()
	wantKept(t, r, err)
	if r.Channels[0].KeptShare != 1 || r.PushesPerWake == 0 {
		t.Errorf("%v of the messages are kept, and a wake took %v pushes", r.Channels[0].KeptShare, r.PushesPerWake)
	}
	if folders, err := os.ReadDir(all[4].Disks); err != nil || len(folders) != 1 {
		t.Errorf("a keeper's machine has the folders %v, and the error is %v", folders, err)
	}
}
