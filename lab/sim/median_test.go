package sim

import (
	"cmp"
	"slices"
)

// medianOf measures something on each of three seeds, and returns the middle figure. Any change to timing draws a
// seed anew, so a bound on one seed's figure would only be fitted to it. The measure still checks promises on each.
func medianOf[T cmp.Ordered](measure func(seed int64) T) T {
	figures := []T{measure(0), measure(100), measure(200)}
	slices.Sort(figures)
	return figures[1]
}
