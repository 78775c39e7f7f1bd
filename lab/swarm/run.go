package swarm

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"kestrel.example/skein/lab/report"
)

// Run runs a whole scenario on this machine and judges it. Its files go into Disks and Records if
// those are set, and otherwise into a temporary folder that it removes. If a phone crashed, Run
// returns both the report and an error.
func Run(ctx context.Context, c Config) (_ *report.Report, err error) {
	if c.Records == "" {
		dir, err := os.MkdirTemp("", "skein-lab-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		c.Disks, c.Records = filepath.Join(dir, "disks"), filepath.Join(dir, "records")
	}
	c.Slice = Slice{Hosts: []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1})}, Disks: c.Disks, Records: c.Records}
	if err := supervise(ctx, c); err != nil {
		return nil, err
	}
	return judgeAlone(c.Records)
}

// RunSlice runs one machine's part of a scenario to its deadline. If it is killed, calling it again
// carries on from the folders. [Examine] and [Dossier] then give the verdict.
func RunSlice(ctx context.Context, c Config) error {
	if err := c.checkIndex(); err != nil {
		return err
	}
	if c.KeepersApart && len(c.Hosts) <= c.Scenario.Keepers {
		return fmt.Errorf("%d machines leave none for the phones beside %d keepers", len(c.Hosts), c.Scenario.Keepers)
	}
	perMachine := c.placement().slots(c.Scenario.Participants + c.Scenario.Servers() + c.Scenario.Keepers + c.Scenario.Introducers)
	switch {
	case c.Port == 0 || int(c.Port)+perMachine > math.MaxUint16:
		return fmt.Errorf("there is no room for %d ports from %d on", perMachine+1, c.Port)
	case c.Disks == "" || c.Records == "":
		return errors.New("a slice needs a folder for its disks and one for its records")
	case time.Since(c.Zero) > c.Scenario.Deadline().Sub(0):
		return fmt.Errorf("a run that starts at %s is already over", c.Zero.Format(time.DateTime))
	}
	if c.Command == nil {
		if err := checkOpenFiles(perMachine); err != nil {
			return err
		}
	}
	return supervise(ctx, c)
}

// filesPerNode is about how many files an awake node keeps open: eight, one for each channel, and two for each that it has written to.
const filesPerNode = 11

// checkOpenFiles fails if the process could not have so many nodes awake at once. Most phones may sleep until the last
// phase, so a limit that is too low would otherwise end the run only there.
func checkOpenFiles(nodes int) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if needed := uint64(nodes) * filesPerNode; limit.Cur < needed {
		return fmt.Errorf("%d nodes in one process need about %d open files, but the limit is %d: raise it with ulimit -n, or use more machines", nodes, needed, limit.Cur)
	}
	return nil
}

func (s *Slice) checkIndex() error {
	if s.Index < 0 || s.Index >= len(s.Hosts) {
		return fmt.Errorf("slice %d is not among the %d machines, which count from 0", s.Index, len(s.Hosts))
	}
	return nil
}

func supervise(ctx context.Context, c Config) error {
	if err := c.check(); err != nil {
		return err
	}
	s, err := newSwarm(c)
	if err == nil {
		if s.Zero.IsZero() {
			s.Zero = time.Now()
			s.diary.Zero = s.Zero
		}
		err = s.run(ctx)
	}
	return errors.Join(err, s.close())
}
