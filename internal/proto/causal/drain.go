package causal

import (
	"errors"

	"kestrel.example/skein/internal/base/mono"
)

// Drain delivers every parked message under a height that can be, whether it came late or in one bundle with others.
// It precedes giving up an ID of that height, so that nothing held here comes after what follows it.
func (g *Graph) Drain(under uint64) error {
	g.released = mono.Never
	defer func() { g.released = 0 }()
	g.free(mono.Never)
	return errors.Join(g.Retry(), g.Unpack(under))
}
