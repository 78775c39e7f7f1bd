package main

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/record"
)

// played has an app read two messages of the backlog, at 4 s and 70 s into the sending period, and then one that is not of the backlog.
func played(t *testing.T, text string, size float64) outcome {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, text, 1))
	if err != nil {
		t.Fatal(err)
	}
	o := outcome{scenario: s, unread: 3}
	for seq, after := range []time.Duration{4 * time.Second, 70 * time.Second, 80 * time.Second} {
		o.enter(record.Event{Kind: record.Got, Seq: plan.Seq(seq), At: s.Start().Add(after)}, [][]float64{{size, size}})
	}
	return o
}

func TestLongFigures(t *testing.T) {
	o := played(t, longScenario, 89.25e6) // the line delivers 223.125 MB in 70 s
	o.report.RSSMB.Max = 50
	if got := longFigures(o); got != "178.5,70.0,0.800,50.0,1" {
		t.Error(got)
	}
}

func TestThinFigures(t *testing.T) {
	o := played(t, thinScenario, 3e6)
	o.report.DownloadMbit.Mean, o.report.UploadMbit.Mean = 0.1, 0.01 // 6 MB and 0.6 MB over all phones
	if got := thinFigures(o); got != "3.00,2.00,2.20" {
		t.Error(got)
	}
}
