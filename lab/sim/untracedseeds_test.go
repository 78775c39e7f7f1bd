package sim

import (
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein/internal/unmet"
)

func TestUntracedSeeds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		seed     int64
		size     int
		reorders bool
	}{{16007383, 1, true}, {16201269, 3, true}, {16009797, 1, false}} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			t.Parallel()
			rep, err := Drawing{Size: c.size, MockCiphers: true}.Try(t.Context(), c.seed)
			known := err == nil || !c.reorders && strings.Contains(err.Error(), "ends with 2 unconfirmed messages")
			if c.reorders && rep != nil && rep.Promises.Reordered > 0 {
				rep.Promises.Reordered = 0
				known = !rep.Broken()
			}
			if !known {
				t.Fatal(err)
			}
			unmet.Bound(t, err == nil, "want every message in order and confirmed; got %v", err)
		})
	}
}
