package rpc

import (
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A previewed head is kept, so the heads of any later look cover it. A member that has those need no longer cite it.

// Previewed is what a member's next message must cite for the sake of previews.
type Previewed interface {
	Heads() []wire.ID
	// Looked follows a look that began when Heads returned before. The log has each of the keepers' heads, or has given it up.
	Looked(before, keepers []wire.ID)
}

// laterLook is a look's part in that.
type laterLook struct {
	previewed Previewed
	before    []wire.ID
	// named holds all the heads of each keeper that the look waits for.
	named [fleet.Seats][]wire.ID
}

func beginLaterLook(previewed Previewed) laterLook {
	if previewed == nil {
		return laterLook{}
	}
	return laterLook{previewed: previewed, before: previewed.Heads()}
}

// end takes the two seats whose answers have ended the look.
func (l *laterLook) end(a, b int) {
	if len(l.before) > 0 {
		l.previewed.Looked(l.before, slices.Concat(l.named[a], l.named[b]))
	}
}
