package history_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/unmet"
)

// A chain of members wakes together for 0.9 s at 20% loss. The holder joins its far end during the searcher's wait, and is there in every later stay.
func TestAFarHolderThatComesDuringTheWaitIsFound(t *testing.T) {
	const runs = 20
	for name, c := range map[string]struct {
		stance frame.Stance
		from   int
	}{
		"a neighbour has given the ID up": {frame.Passed, 4},
		"a neighbour has trimmed the ID":  {frame.Forgot, 12},
	} {
		wrong := 0
		for seed := range uint64(runs) {
			p, a := newPlay(t, at(5), c.stance)
			p.loss, p.rng, a.consents = 0.2, rand.New(rand.NewPCG(seed, 7)), true
			last := a.far[0]
			for range 5 {
				last = p.add(last, frame.NeverHad)
			}
			a.Seek(p.now, at(5))
			for stay := 0; stay < 40 && len(a.Waivers)+len(a.Missing) == 0; stay++ {
				if stay == c.from {
					p.add(last, frame.NeverHad).holds = at(5)
				}
				p.run(900*time.Millisecond, nil)
				p.sleepAll(20 * time.Second)
			}
			if len(a.Waivers) > 0 || len(a.Missing) > 0 && len(a.Dials) == 0 {
				wrong++
			}
		}
		unmet.Bound(t, wrong == 0, "if %s, it is given up or reported in %d of %d runs", name, wrong, runs)
	}
}
