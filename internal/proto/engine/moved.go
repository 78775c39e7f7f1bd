package engine

import "kestrel.example/skein/internal/base/mono"

// Moved has a neighbour's new address stored, since after a restart of everybody nobody else knows it.
func (l *listener) Moved(mono.Time) {
	if c := (*Channel)(l); !c.left {
		c.neighboursChanged()
	}
}
