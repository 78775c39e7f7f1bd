//go:build linux

package main

import (
	"slices"
	"testing"
)

// getTry delivers a message of a's key "a1" as a post. A repeat comes with no payload.
func (s *story) getTry(member int, id, post string, repeat bool) *event {
	s.getAs(member, id, content{"0", "a1"})
	e := &s.records[member][len(s.records[member])-1]
	if e.Post, e.Repeat = post, repeat; repeat {
		e.Sum = sum(nil)
	}
	return e
}

// In each plot a sends "a1", is set back, and retries it as "a2". The plot is what c gets.
func TestRetriesAfterASetBack(t *testing.T) {
	for name, test := range map[string]struct {
		want []promise
		plot func(*story)
	}{
		"the second try comes first": {nil, func(s *story) { s.getTry(c, "a2", "P", false); s.getTry(c, "a1", "P", true) }},
		"the text comes twice":       {[]promise{atMostOnce}, func(s *story) { s.getTry(c, "a1", "P", false); s.getTry(c, "a2", "P", false) }},
		"the text never comes":       {[]promise{keepsSaved}, func(s *story) { s.getTry(c, "a1", "P", true); s.getTry(c, "a2", "P", true) }},
		"a returned ID never comes":  {[]promise{keepsSaved}, func(s *story) { s.getTry(c, "a1", "P", false) }},
		"the tries are two posts":    {[]promise{idempotent}, func(s *story) { s.getTry(c, "a1", "P", false); s.getTry(c, "a2", "Q", true) }},
		"a repeat has its payload": {[]promise{atMostOnce}, func(s *story) {
			s.getTry(c, "a1", "P", false)
			s.getTry(c, "a2", "P", true).Sum = "a1"
		}},
		"another key has the post": {[]promise{idempotent}, func(s *story) {
			s.getTry(c, "a1", "P", false)
			s.getTry(c, "a2", "P", true)
			s.send(b, "b1")
			s.allGet("b1")
			s.records[c][len(s.records[c])-1].Post = "P"
		}},
	} {
		got := broken(tell(func(s *story) {
			s.send(a, "a1")
			s.getTry(b, "a1", "P", false)
			s.setBack(a)
			s.get(a, "a0", "b0")
			s.add(a, event{Kind: retried, Key: "a1"})
			s.add(a, event{Kind: saved, Key: "a1", ID: "a2"})
			s.getTry(a, "a2", "P", false)
			s.getTry(a, "a1", "P", true)
			s.getTry(b, "a2", "P", true)
			test.plot(s)
		}))
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: broken are %q, want %q", name, got, test.want)
		}
	}
}

func TestSecondTryIsFaultedIfTheLogHadTheFirst(t *testing.T) {
	got := broken(tell(func(s *story) {
		s.send(a, "a1")
		s.setBack(a)
		s.get(a, "a0", "b0")
		for member := range 3 {
			s.getTry(member, "a1", "P", false)
		}
		s.add(a, event{Kind: retried, Key: "a1"})
		s.add(a, event{Kind: saved, Key: "a1", ID: "a2"})
		for member := range 3 {
			s.getTry(member, "a2", "P", true)
		}
	}))
	if !slices.Equal(got, []promise{idempotent}) {
		t.Errorf("broken are %q", got)
	}
}

// The app retries at once. The node waits for its recovery, gets the first try back, and still makes a second.
func TestSecondTryIsFaultedIfARecoveryBroughtTheFirstBack(t *testing.T) {
	got := broken(tell(func(s *story) {
		s.send(a, "a1")
		s.getTry(b, "a1", "P", false)
		s.getTry(c, "a1", "P", false)
		s.setBack(a)
		s.add(a, event{Kind: retried, Key: "a1"})
		s.get(a, "a0", "b0")
		s.getTry(a, "a1", "P", false)
		s.clock += 40_000_000
		s.add(a, event{Kind: saved, Key: "a1", ID: "a2"})
		for member := range 3 {
			s.getTry(member, "a2", "P", true)
		}
	}))
	if !slices.Equal(got, []promise{idempotent}) {
		t.Errorf("broken are %q", got)
	}
}
