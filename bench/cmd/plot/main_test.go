package main

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/plot/plotter"
)

func TestTheLineJoinsTheRunsThatNoCheaperOneBeats(t *testing.T) {
	systems, err := points([][]string{
		{"system", "tuning", "bytes_per_delivery", "p99_ms"},
		{"one", "c", "800", "300"}, {"one", "a", "400", "600"}, {"one", "a", "410", "500"}, {"one", "b", "500", "700"},
		{"other", "a", "900", "900"},
	}, "p99_ms")
	if err != nil {
		t.Fatal(err)
	}
	if got, want := frontier(systems["one"]), (plotter.XYs{{X: 400, Y: 600}, {X: 410, Y: 500}, {X: 800, Y: 300}}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheCommittedResultsCanBeDrawn(t *testing.T) {
	results, err := os.ReadFile("../../results/fifty.csv")
	if err != nil {
		t.Fatal(err)
	}
	var svg strings.Builder
	if err := run(bytes.NewReader(results), &svg); err != nil || !strings.Contains(svg.String(), ">skein<") {
		t.Errorf("got %v, and %d bytes with no legend for skein", err, svg.Len())
	}
}
