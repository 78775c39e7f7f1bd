// Package labrun runs a scenario on real nodes with any build of skein-lab from aa13b6f9 on, and reads what its apps recorded.
// Figures that are worked out from those records can compare builds whose reports lack them.
package labrun

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/swarm/record"
)

// Build is one skein-lab program under test.
type Build struct{ Name, Path string }

// ParseBuilds reads arguments of the form NAME=/path/to/skein-lab.
func ParseBuilds(args []string) ([]Build, error) {
	var builds []Build
	for _, arg := range args {
		name, path, ok := strings.Cut(arg, "=")
		if !ok {
			return nil, fmt.Errorf("%q is not of the form NAME=/path/to/skein-lab", arg)
		}
		builds = append(builds, Build{name, path})
	}
	if len(builds) == 0 {
		return nil, errors.New("no build is named; give NAME=/path/to/skein-lab for each")
	}
	return builds, nil
}

// Run plays a scenario, and leaves it, its report and its progress in files whose paths begin with prefix. It passes each
// phone's events to visit, in order. A run that breaks a promise is no error: its report says so.
func (b Build) Run(ctx context.Context, prefix string, scenario []byte, visit func(phone int, e record.Event), flags ...string) (r report.Report, err error) {
	if err := os.WriteFile(prefix+".toml", scenario, 0o600); err != nil {
		return r, err
	}
	scratch, err := os.MkdirTemp("", "labrun")
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	var progress bytes.Buffer
	command := exec.CommandContext(ctx, b.Path, append([]string{"run", prefix + ".toml", "--json", "--keep", filepath.Join(scratch, "run")}, flags...)...)
	command.Stderr = &progress
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // so that it ends the phones' processes
	output, runErr := command.Output()
	if err := errors.Join(os.WriteFile(prefix+".json", output, 0o600), os.WriteFile(prefix+".log", progress.Bytes(), 0o600)); err != nil {
		return r, err
	}
	if err := json.Unmarshal(output, &r); err != nil {
		return r, fmt.Errorf("no report, see %s.log: %w", prefix, errors.Join(runErr, err))
	}
	for phone := range r.Participants {
		path := filepath.Join(scratch, "run", "records", strconv.Itoa(phone)+".app")
		if _, err := record.Read(path, 0, func(e record.Event) { visit(phone, e) }); err != nil {
			return r, err
		}
	}
	return r, nil
}
