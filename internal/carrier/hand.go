package carrier

import (
	"time"

	"kestrel.example/skein/internal/frame"
	"kestrel.example/skein/internal/mesh"
	"kestrel.example/skein/internal/piece"
	"kestrel.example/skein/internal/spread"
	"kestrel.example/skein/internal/wire"
)

const (
	// maxHanded is the largest message that is carried, in bytes. It leaves a bundle room for its heads.
	maxHanded = spread.MaxPushed - 768

	// A message is back in a bundle within returnBase and returnTrips round trips, unless something failed.
	returnBase  = 250 * time.Millisecond
	returnTrips = 6
)

// handCopies is how many packets of a message go to each of the crew. There is no handshake and no
// acknowledgement, since either would cost a round trip. With four, 1 message in 600 misses the carrier
// at 20% loss, and a standby publishes it.
var handCopies = [frame.CrewSize]int{4, 2, 2}

// Hand gives saved messages to the crew, as far as they are small enough to be carried. It returns how
// long they should take to come back.
func (c *Carrier) Hand(messages []*wire.Bundle) time.Duration {
	self := c.rank()
	for round := range handCopies[0] {
		for rank, addr := range c.roster.Crew[:c.roster.Len()] {
			if round >= handCopies[rank] || round >= handCopies[rank]/2 && !c.links.CanSpare() || rank == self {
				continue
			}
			var letter []byte
			for _, b := range messages {
				// Each round of a long message sends other pieces, so any K of them do.
				shape := piece.Shape{Size: len(b.Raw)}
				for i := range shape.K() {
					p := frame.Cut(&c.links.Cutter, b, false, (round*shape.K()+i)%shape.N())
					encoded := frame.Hand{Rank: rank, Piece: p}.Append(c.links.Scratch())
					if len(letter)+len(encoded) > mesh.MaxLetter {
						c.links.Post(addr, letter)
						letter = letter[:0]
					}
					letter = append(letter, encoded...)
				}
			}
			c.links.Post(addr, letter)
		}
	}
	if self >= 0 {
		for _, b := range messages {
			c.onDuty().take(b, self)
		}
	}
	return returnBase + returnTrips*c.lag()
}

// Takes reports whether a message should be handed over.
func (c *Carrier) Takes(b *wire.Bundle) bool { return len(b.Raw) <= maxHanded && c.Working() }

// lag returns the mean round trip to the neighbours. It is lowest for members with a quick connection.
func (c *Carrier) lag() time.Duration {
	var sum time.Duration
	for _, link := range c.links.All {
		sum += link.RTT()
	}
	return sum / time.Duration(max(1, len(c.links.All)))
}
