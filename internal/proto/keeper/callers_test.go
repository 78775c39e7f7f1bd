package keeper_test

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAnOutageOfAllKeepersLeavesASleeperUnheard(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		groups [][]int
		want   bool
	}{
		"no restart":             {nil, false},
		"one keeper at a time":   {[][]int{{0}, {1}, {2}}, false},
		"two keepers at once":    {[][]int{{0, 1}}, false},
		"all at once":            {[][]int{{0, 1, 2}}, true},
		"all, and then one more": {[][]int{{0, 1, 2}, {0}}, true},
		"two at once, in turn":   {[][]int{{0, 1}, {1, 2}, {2, 0}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newOwnedWorld(t)
			bob := w.sleeper()
			for _, group := range c.groups {
				for _, i := range group {
					w.keepers[i].Node = nil
				}
				w.run(20 * time.Second)
				w.hold = func(p packet) bool { // those that start hear each other first
					return !slices.ContainsFunc(group, func(i int) bool { return w.keepers[i].addr == p.from })
				}
				for _, i := range group {
					w.keepers[i].start()
				}
				w.run(time.Second)
				w.hold = nil
				w.run(time.Minute)
			}
			ask := func(want bool) {
				t.Helper()
				q := w.mod.AskAboutCaller(w.now, bob.phone.Key())
				w.run(2 * time.Second)
				if answered, unheard := q.End(); !answered || unheard != want {
					t.Errorf("two have answered: %v; he is unheard: %v, want %v", answered, unheard, want)
				}
			}
			ask(c.want)
			bob.phone.Wake(w.now)
			w.run(2 * time.Second)
			ask(false)
		})
	}
}

func TestAKeeperThatIsFencedRemembersAnOutage(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	for _, k := range w.keepers {
		k.start()
	}
	w.run(time.Minute)
	for _, k := range w.keepers {
		k.cutOff = true
		w.run(20 * time.Second)
		k.cutOff = false
		w.run(time.Minute)
	}
	q := w.mod.AskAboutCaller(w.now, bob.phone.Key())
	w.run(2 * time.Second)
	if answered, unheard := q.End(); !answered || !unheard {
		t.Errorf("two have answered: %v; he is unheard: %v", answered, unheard)
	}
}
