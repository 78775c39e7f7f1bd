package fetch

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// Arrears follows one head that a neighbour has named and the member lacks. A fetch that brings nothing is given up and begun again at
// the next summary, so it does not show for how long that has been so. The zero value is ready.
type Arrears struct {
	head  wire.ID
	since mono.Time
}

// Review turns to another head once the last has come, or no neighbour names any that is lacking.
func (a *Arrears) Review(now mono.Time, f *Fetcher) {
	lacks := func(id wire.ID) bool { return id != wire.ID{} && !f.View.Delivered(id) && !f.View.Holds(id) }
	for _, l := range f.links.Rows() {
		if !lacks(l.head) {
			continue
		}
		if !lacks(a.head) {
			*a = Arrears{l.head, now}
		}
		return
	}
	*a = Arrears{}
}

// Predate reports whether the member has lacked such a head since before then.
func (a *Arrears) Predate(then mono.Time) bool { return a.head != wire.ID{} && a.since < then }
