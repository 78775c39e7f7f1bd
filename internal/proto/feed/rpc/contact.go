package rpc

import (
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// This file has what a member's status takes from its keepers: which of them answer, and whether their heads are ahead
// of the log. It knows nothing of how bundles are fetched.

// contact is what one keeper has last said of its log.
type contact struct {
	// named holds its heads, in ascending order, and heads those up to the highest that the member is not known to have.
	named, heads []wire.ID
	// during is the latest look that had begun when it named them, or 0 if it has named none.
	during Round
}

// noteContact takes the heads that a keeper has named.
func (v *Client) noteContact(seat int, heads []wire.ID) {
	v.contacts[seat] = contact{heads, heads, v.begun}
}

// answers reports whether a keeper has named its heads since the member last lost touch, and has not fallen silent since.
// A member that has left its keepers for the mesh makes no calls, and so would not notice a silence.
func (v *Client) answers(seat int) bool {
	return v.awake && (v.current || len(v.rounds) > 0) && v.contacts[seat].during > v.outdated && !v.failing(seat)
}

// Answering returns the keepers that answer at present, and the usual round trip to them.
func (v *Client) Answering() (keepers []fleet.Keeper, trip time.Duration) {
	for seat, keeper := range v.keepers {
		if v.answers(seat) {
			keepers = append(keepers, keeper)
		}
	}
	return keepers, v.Sessions.Trip()
}

// InTouch reports whether any keeper answers at present. It may be called on nil.
func (v *Client) InTouch() bool { return v != nil && (v.answers(0) || v.answers(1) || v.answers(2)) }

// HighestLacked returns the highest head that an answering keeper has named and the log lacks. It may be called on nil.
func (v *Client) HighestLacked() (highest wire.ID, lacks bool) {
	for seat := 0; v != nil && seat < fleet.Seats; seat++ {
		heads := &v.contacts[seat].heads
		for len(*heads) > 0 && v.member.Settled((*heads)[len(*heads)-1]) {
			*heads = (*heads)[:len(*heads)-1]
		}
		if n := len(*heads); n > 0 && v.answers(seat) && (*heads)[n-1].Compare(highest) > 0 {
			highest, lacks = (*heads)[n-1], true
		}
	}
	return highest, lacks
}
