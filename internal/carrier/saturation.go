package carrier

import (
	"time"

	"kestrel.example/skein/internal/piece"
)

// A channel may be offered more than it can carry. Then a message that is late has not been lost or left
// out, and every remedy for that only adds load. Full bundles tell all members which case they are in.

const (
	// fullBundle is the size in bytes from which a bundle counts as full.
	fullBundle = piece.MaxStriped * 3 / 4
	// The stream is saturated from fillCount full bundles within fillMemory.
	fillCount, fillMemory = 3, 2 * time.Second
	// saturatedPatience is how long an author then keeps to the crew. A carrier can fill bundles at will.
	saturatedPatience = 30 * time.Second
)

func (c *Carrier) saturated() bool { return c.filled.Count(c.links.Now, fillMemory) >= fillCount }
