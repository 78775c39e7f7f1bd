package budget

import (
	"cmp"

	"kestrel.example/skein/internal/format/frame"
)

// Under a budget a channel's room varies, from an equal share to all of it. A successor's is no tighter if neither end is lower
// than the leaver's. The leaver's log may be using more than its share, so the successor must also be sure of room for that to grow.

// A log has room to grow in growth times its size, or in leastRoom.
const growth, leastRoom = 4, 8 << 20

// Limits adds the budget to a channel's own limits, on a node with so many channels.
func (d *Disk) Limits(own frame.Limits, channels int) frame.Limits {
	under := func(room int64) int64 { return cmp.Or(min(own.Bytes, room), own.Bytes, room) }
	return frame.Limits{Bytes: under(d.limit / int64(max(1, channels))), Ceiling: under(d.limit), Age: own.Age}
}

// Demand returns what a leaver with those limits asks of its successor. That is never less than its own limits. In a crowd nothing
// but a successor ends the wait, so there it asks for no further room, and a member with the same limits will do.
func Demand(own frame.Limits, logBytes int64, crowd bool) frame.Limits {
	if !crowd {
		own.Bytes = max(own.Bytes, min(own.Ceiling, max(leastRoom, growth*logBytes)))
	}
	return own
}
