package owned

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/policy"
)

// Replaces reports whether a message of this member's is void, and would be shown if it were sent again now.
func (g *Guard) Replaces(m *wire.Message) bool {
	try := policy.HeaderOf(m)
	if g.Judge(try) != (Verdict{Void: true}) {
		return false
	}
	try.Under = g.Grant()
	return g.Judge(try) == Verdict{}
}
