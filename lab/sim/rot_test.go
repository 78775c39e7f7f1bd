package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/lab/scenario"
)

// Drawn seeds seldom hit one record twice. Here a short log is hit so often that every pairing comes up.
func TestOnlyTheDamageThatIsDocumentedMakesAPositionStale(t *testing.T) {
	t.Parallel()
	const text = `
warmup = "3s"
duration = "20s"
participants = 3
[[channels]]
members = [3, 3]
rate = [%f, %[1]f]
[[faults]]
kind = %q
at = "2s"
until = "20s"
every = "2s"
for = ["100ms", "1s"]
count = 2
`
	stale := 0
	for seed := range *seeds / 5 {
		s, err := scenario.Parse(fmt.Appendf(nil, text, []float64{0.5, 2, 8}[seed%3], []string{"kill", "power-loss"}[seed%2]))
		if err != nil {
			t.Fatal(err)
		}
		s.Seed = seed
		rep, err := Run(budgeted(t), s, Options{Workers: 1, Chaos: Chaos{Damage: 20, MidOperation: seed%4 < 2}})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
			continue
		}
		if rep.Broken() {
			t.Errorf("seed %d: %+v %v", seed, rep.Promises, rep.Examples)
		}
		stale += rep.Extra["errors"].(map[string]int)["read: "+store.ErrStalePosition.Error()]
	}
	if t.Logf("%d stale positions", stale); stale == 0 {
		t.Error("no log was cut, so the rule was not tried")
	}
}

func TestWhichPairsOfBadBytesMayCutALog(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, _ := s.pair()
	for i := range 4 {
		alice.say(fmt.Sprint("message ", i))
		s.allArrive(5 * time.Second) // so that each has a record of its own
	}
	sound := fileContent(alice.disk, logFiles(alice.disk, storySecret.Channel())[0])
	var records rottenLog
	for at := logHeader; at < len(sound); at = records[len(records)-1].end() {
		records.hit(sound, at)
	}
	head := func(i int) int { return records[i].offset + 9 }
	bundle := func(i int) int { return records[i].end() - 1 }
	for name, c := range map[string]struct {
		bytes []int
		cuts  []uint64
	}{
		"one bundle twice":             {[]int{bundle(1), bundle(1) - 1}, nil},
		"one head twice":               {[]int{head(1), head(1) + 1}, nil},
		"two bundles in a row":         {[]int{bundle(1), bundle(2)}, nil},
		"a bundle and the next head":   {[]int{bundle(1), head(2)}, nil},
		"a head and the next bundle":   {[]int{head(1), bundle(2)}, nil},
		"two heads apart":              {[]int{head(0), head(2)}, nil},
		"the header":                   {[]int{markOffset}, nil},
		"a byte that is inverted back": {[]int{head(1), bundle(1), head(1)}, nil},
		"a head and its bundle":        {[]int{head(1), bundle(1)}, []uint64{1}},
		"two heads in a row":           {[]int{head(2), head(3)}, []uint64{2}},
		"the header and a bundle":      {[]int{markOffset, bundle(3)}, []uint64{3}},
	} {
		log, rotten := slices.Clone(sound), rottenLog(nil)
		for _, offset := range c.bytes {
			rotten.hit(log, offset)
			log[offset] ^= 0xff
		}
		if cuts := slices.Compact(rotten.cuts(log, math.MaxUint64)); !slices.Equal(cuts, c.cuts) {
			t.Errorf("%s: it may be cut after %v, and not %v", name, c.cuts, cuts)
		}
	}
	for _, hitBefore := range []bool{false, true} {
		log, rotten := slices.Clone(sound), rottenLog(nil)
		if hitBefore {
			rotten.hit(log, bundle(1))
		}
		clear(log[records[1].offset+records[1].headLength() : records[1].end()])
		rotten.hit(log, head(1))
		log[head(1)] ^= 0xff
		if cuts := rotten.cuts(log, math.MaxUint64); len(cuts) > 0 != hitBefore {
			t.Errorf("a head whose bundle is zeroed, and was hit before: %v; it may be cut after %v", hitBefore, cuts)
		}
	}
}
