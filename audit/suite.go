//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// keepingKeys leaves out the faults after which a member is gone for good, so that every recovery must end unaided.
const keepingKeys = " -without empty|cloned|leave|destroy|join"

// drawnRuns are the suite's kinds of run with drawn faults, by their flags.
var drawnRuns = map[string]string{
	"plain":         "",
	"peak":          "-members 16 -rate 300 -hardware -calls",
	"calls":         "-calls",
	"restores":      "-calls" + keepingKeys,
	"ruin":          "-calls -ruin" + keepingKeys,
	"losses":        "-calls -ruin -stretch 2 -duration 120s" + keepingKeys + "|kill|stop|pause|full|second",
	"mixed":         "-calls -retain 100000 -trimmers 4 -from-now",
	"mixed-ruin":    "-calls -retain 100000 -trimmers 4 -ruin -hardware" + keepingKeys,
	"mixed-copies":  "-calls -retain 100000 -trimmers 6 -rate 150" + keepingKeys,
	"long":          "-calls -stretch 7 -duration 200s",
	"long-mixed":    "-calls -stretch 7 -duration 200s -rate 250 -retain 100000 -trimmers 6 -from-now -ruin",
	"long-all-trim": "-calls -stretch 7 -duration 200s -rate 250 -retain 300000 -trimmers 8",
	"all-trim":      "-calls -retain 300000 -trimmers 8" + keepingKeys,
}

// runSuite makes each run once, in a process of its own, and prints a line for it and what it found.
func runSuite(ctx context.Context, o options) (err error) {
	if o.records == "" {
		o.records, err = os.MkdirTemp("", "skein-audit")
	} else {
		err = os.Mkdir(o.records, 0o755)
	}
	if err != nil {
		return err
	}
	if err := o.build(o.records); err != nil {
		return err
	}
	runs := map[string][]string{}
	for name, flags := range drawnRuns {
		runs[name] = strings.Fields(flags)
	}
	for name := range stages {
		runs["case-"+name] = []string{"-case", name}
	}
	for i, older := range strings.FieldsFunc(o.older, func(r rune) bool { return r == ',' }) {
		runs[fmt.Sprint("upgrade-", i+1)] = []string{"-older", older, "-calls"}
		runs[fmt.Sprint("upgrade-unsent-", i+1)] = []string{"-older", older, "-case", "upgrade-unsent"}
		runs[fmt.Sprint("upgrade-mixed-", i+1)] = append(strings.Fields(drawnRuns["mixed"]), "-older", older)
	}
	var all sync.WaitGroup
	var failed atomic.Bool
	slots := make(chan struct{}, max(1, o.jobs))
	for i, name := range slices.Sorted(maps.Keys(runs)) {
		if !regexp.MustCompile(o.only).MatchString(name) {
			continue
		}
		slots <- struct{}{}
		all.Go(func() {
			defer func() { <-slots }()
			flags := slices.Concat(strings.Fields("-members 8 -rate 50 -settle 240s -seed "+strconv.FormatUint(o.seed+uint64(i), 10)), runs[name])
			if !suiteRun(ctx, o, name, flags) {
				failed.Store(true)
			}
		})
	}
	all.Wait()
	fmt.Println("the records are in", o.records)
	if failed.Load() {
		return errFindings
	}
	return nil
}

func suiteRun(ctx context.Context, o options, name string, flags []string) (passed bool) {
	folder := filepath.Join(o.records, name)
	out, err := exec.CommandContext(ctx, "/proc/self/exe", slices.Concat([]string{"run", "-skein", o.skein, "-records", folder}, flags)...).CombinedOutput()
	if writeErr := os.WriteFile(folder+".txt", out, 0o644); err == nil && writeErr == nil {
		fmt.Printf("ok      %s\n", name)
		return true
	}
	findings := regexp.MustCompile(`(?m)^(BROKEN  |audit: | {10}).*\n`).FindAll(out, -1)
	fmt.Printf("FAILED  %s, with %v: run %s\n%s", name, err, strings.Join(flags, " "), slices.Concat(findings...))
	return false
}
