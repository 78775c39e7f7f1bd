package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

var briefDrawing = Drawing{Size: 1, Brief: true, MockCiphers: true}

func TestDrawnSeedsWithBriefSleepers(t *testing.T) { trySeeds(t, briefDrawing, 1, 25) }

func TestSeedsThatHaveStrandedBriefSleepers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for story, seeds := range map[string][]int64{
		"only sleepers hold what keepers trimmed":  {30, 521, 858, 50375, 51000147, 51000208, 52000320, 52000520, 52001171, 56001283},
		"only sleepers hold what keepers refuse":   {9202, 9265, 50193, 52000720, 52000825},
		"refused messages need a receipt":          {50197, 51000031, 52000062, 52000117, 52001210, 52001410},
		"no introducer, and no news of the fleet":  {356, 449, 50273, 51000358, 52000708, 52000984, 52001270},
		"heads are trimmed before they are kept":   {589, 9142, 51000251, 52000513, 52001311},
		"a full keeper lags behind its siblings":   {849, 52000070},
		"some link is always too new to answer":    {9109},
		"keepers rest while a sleeper is linked":   {55000132},
		"cold wakes at high loss, with no keepers": {50084},
		"parked bundles show few gaps at a time":   {56001960},
		"the pass dies before the attach":          {51000347, 52001096},
		"cold wakes lose what is parked":           {52000582, 55000090, 56001683, 56002404, 56002600},
		"only a neighbour names a lost head":       {56002365},
		"a receipt takes a meeting":                {56002020, 56002942},
		"a keeper gets what is searched for":       {56000248},
		"an attach reaches only one keeper":        {57033881, 57040082},
		"keepers pass many side branches":          {83080146},
		"refused messages precede the others":      {57040860},
		"most keepers move during an attach":       {91002638},
		"links take most of each wake":             {91009843},
		"a parked message defers a gap":            {84005267},
	} {
		for _, seed := range seeds {
			t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
				t.Parallel()
				if _, err := briefDrawing.Try(budgeted(t), seed); err != nil {
					t.Errorf("%s: %v", story, err)
				}
			})
		}
	}
}

func TestSeedsThatShowOpenBugsOfBriefSleepers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, story := range map[int64]string{
		91018624: "a report of a missing message crosses a keeper's claim",
		84002770: "a report of a missing message crosses a keeper's claim",
		91002800: "under a full quota, an author meets the others too briefly for a receipt",
		57031368: "with some timing, a member from now marks messages late a second before the entry that warrants it",
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			_, err := briefDrawing.Try(budgeted(t), seed)
			unmet.Bound(t, err == nil, "%s: %.200v", story, err)
		})
	}
}
