package history_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
)

// never is a stay that no play reaches.
const never = -1

// searchWithLateHolder plays a chain of members that wakes together for 0.9 s at 20% loss, for up to 40 stays. The holder joins its
// far end in the stay from, and is there in every later one. It returns how many stays were played, and whether the searcher
// has given the ID up, or reported it with no word of the holder.
func searchWithLateHolder(t *testing.T, seed uint64, stance frame.Stance, from int) (stays int, decided bool) {
	p, a := newPlay(t, at(5), stance)
	p.loss, p.rng, a.consents = 0.2, rand.New(rand.NewPCG(seed, 7)), true
	last := a.far[0]
	for range 5 {
		last = p.add(last, frame.NeverHad)
	}
	a.Seek(p.now, at(5))
	for ; stays < 40 && len(a.SkipMarkers)+len(a.Missing) == 0; stays++ {
		if stays == from {
			p.add(last, frame.NeverHad).holds = at(5)
		}
		p.run(900*time.Millisecond, nil)
		p.sleepAll(20 * time.Second)
	}
	return stays, len(a.SkipMarkers) > 0 || len(a.Missing) > 0 && len(a.Dials) == 0
}

// The holder comes during the wait, or in the very stay in which the search would have ended without it.
func TestAFarHolderThatComesDuringTheWaitIsFound(t *testing.T) {
	t.Parallel()
	const runs = 20
	for name, c := range map[string]struct {
		stance frame.Stance
		from   int
	}{
		"a neighbour has given the ID up": {frame.Passed, 4},
		"a neighbour has trimmed the ID":  {frame.Forgot, 12},
	} {
		for seed := range uint64(runs) {
			stays, decided := searchWithLateHolder(t, seed, c.stance, never)
			if !decided {
				t.Errorf("if %s and nobody holds it, the search of seed %d does not end", name, seed)
			}
			for _, from := range []int{c.from, stays - 1} {
				if _, wrong := searchWithLateHolder(t, seed, c.stance, from); wrong {
					t.Errorf("if %s and a holder comes in stay %d, seed %d gives it up or reports it", name, from, seed)
				}
			}
		}
	}
}
