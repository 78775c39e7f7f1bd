package sim

import (
	"cmp"
	"slices"
)

// figuresOf measures something on each of three seeds, and returns the middle figure and the greatest.
func figuresOf[T cmp.Ordered](measure func(seed int64) T) (median, greatest T) {
	figures := []T{measure(0), measure(100), measure(200)}
	slices.Sort(figures)
	return figures[1], figures[2]
}

// medianOf returns the middle figure alone. Any change to timing draws a seed anew, so a bound on one seed's figure
// would only be fitted to it. The measure still checks promises on each.
func medianOf[T cmp.Ordered](measure func(seed int64) T) T {
	median, _ := figuresOf(measure)
	return median
}

// firstAndMedianOf returns the greater of the first seed's figure and the middle one, so that a bound holds both.
func firstAndMedianOf[T cmp.Ordered](measure func(seed int64) T) T {
	first := measure(0)
	return max(first, min(measure(100), measure(200)))
}
