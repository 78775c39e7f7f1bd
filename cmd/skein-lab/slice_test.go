package main

import (
	"slices"
	"testing"
)

func TestHostPatterns(t *testing.T) {
	for pattern, want := range map[string][]string{
		"alone":             {"alone"},
		"lab{8..10}.test":   {"lab8.test", "lab9.test", "lab10.test"},
		"127.0.0.{1..1}":    {"127.0.0.1"},
		"backwards{3..1}":   nil,
		"open{1..3":         nil,
		"trailing{1..3x}":   nil,
		"huge{0..99999999}": nil,
	} {
		if got, err := expandRange(pattern); !slices.Equal(got, want) || (err != nil) != (want == nil) {
			t.Errorf("%s gave %v and error %v", pattern, got, err)
		}
	}
}
