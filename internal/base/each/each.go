// Package each has the one operation on slices that package slices lacks.
package each

// Map returns the results of a function for all items, in order.
func Map[From, To any](from []From, one func(From) To) (to []To) {
	for _, value := range from {
		to = append(to, one(value))
	}
	return to
}
