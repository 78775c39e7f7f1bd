package engine

import (
	"errors"
	"math"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
)

// Barred reports whether the member's own records leave it no role.
func (c *Channel) Barred() bool {
	roles := c.owned.Roles()
	return roles != nil && roles.Bars(c.node.Key())
}

// RefusalForApp is FleetRefusal, without a ban that may be over. A member whose ban was lifted may have that record before the keepers, and
// cannot tell their refusal from a second ban. So it waits for the record of that one, which a link to any keeper brings.
func (c *Channel) RefusalForApp() error {
	refusal := c.FleetRefusal()
	if errors.Is(refusal, fleet.Barred) && c.owned.Reinstated() {
		return nil
	}
	return refusal
}

// askWhatIsWithheld follows each step of the searches. Keepers that have yet to hear that the member's ban is over do not tell it
// what they hold, so they may be withholding any ID.
func (c *Channel) askWhatIsWithheld(now mono.Time) {
	c.client.AskWhatIsWithheld(now, c.history)
	lacksLifting := c.FleetRefusal() != nil && c.RefusalForApp() == nil
	if list := c.Fleet(); lacksLifting && list != nil && c.owned.Roles().Admits(list.Fleet) {
		c.history.Withheld(now, c.history.Unfound(math.MaxInt))
	}
}
