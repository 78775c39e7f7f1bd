package sim

import "testing"

func TestMixesAreValidAndDrawEveryPairOfFeaturesThatGoTogether(t *testing.T) {
	t.Parallel()
	type pair struct{ a, b string }
	drawn := map[pair]bool{}
	for seed := range int64(30_000) {
		how := Drawing{Size: 1}.Mix(seed)
		if err := how.Validate(); err != nil {
			t.Fatalf("seed %d draws %s: %v", seed, how.Flags(), err)
		}
		features := how.Features()
		for i, a := range features {
			for _, b := range features[:i] {
				if *a.On && *b.On {
					drawn[pair{a.Name, b.Name}] = true
				}
			}
		}
	}
	var how Drawing
	features := how.Features()
	for i, a := range features {
		for _, b := range features[:i] {
			*a.On, *b.On = true, true
			if how.Validate() == nil && a.share*b.share > 0 && !drawn[pair{a.Name, b.Name}] {
				t.Errorf("no seed draws %s", how.Flags())
			}
			how = Drawing{}
		}
	}
}

func TestFeaturesThatDoNotGoTogetherAreRefused(t *testing.T) {
	t.Parallel()
	for _, how := range []Drawing{{Owned: true, Brief: true}, {Overrun: true, Brief: true}, {Helpers: true, Crowded: true}} {
		how.Size = 1
		if rep, err := how.Try(t.Context(), 1); rep != nil || err == nil {
			t.Errorf("%s is run", how.Flags())
		}
	}
}

func TestSeedInWhichAPauseStretchesAMirrorsLease(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Owned: true, Previews: true, Mirrors: true, MockCiphers: true}, 132300151)
}
