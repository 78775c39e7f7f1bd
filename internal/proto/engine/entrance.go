package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/visit"
)

// A newcomer to a large kept channel would link only to leave the mesh again seconds later. So if its invite or its app names
// keepers, it asks those first. If they have room for it to follow, it never links, and the end of its first look ends its join.
//
// The members of a smaller channel must get to know each other. A start from now and a role in an owned channel take neighbours too.

// entering is the state of that.
type entering struct {
	// entrance is nil unless the member waits for its keepers' word.
	entrance *visit.Entrance
	// mayEnter is true from a first join until that question. A newcomer that has restarted does not spend another short wake on it.
	mayEnter bool
	// entered is true if the keepers are to end the join.
	entered bool
}

// openEntrance follows a join.
func (c *Channel) openEntrance() {
	c.mayEnter = c.settings.Joining && c.owned == nil && !c.settings.FromNow && c.node.keeper == nil
	c.askKeepersFirst(c.settings.Keepers)
}

func (c *Channel) askKeepersFirst(keepers []fleet.Keeper) {
	if !c.mayEnter || len(keepers) == 0 || !c.Awake() || len(c.peers()) > 0 || c.visitor != nil || c.isRecovering() {
		return
	}
	c.mayEnter, c.entrance = false, visit.NewEntrance(c.now(), (*services)(c).Calls(), keepers)
	c.touch()
	c.node.placeGroups(c.now())
}

func (c *Channel) entranceDeadline() mono.Time {
	if c.entrance == nil {
		return mono.Never
	}
	return c.entrance.Deadline()
}

func (c *Channel) tickEntrance(now mono.Time) {
	if c.entrance != nil && c.lag() > 0 {
		c.entrance.Excuse(now)
	}
	switch e := c.entrance; {
	case e == nil:
	case !c.Awake() || !e.Waits(now, (*enrolled)(c).Sending()):
		c.closeEntrance(now)
	case e.Guide == nil:
	case c.visitor != nil:
		if c.Fleet().Index(e.By.Key) >= 0 {
			c.enter(now, e.Guide)
		}
		c.closeEntrance(now)
	case !c.guest.AwaitsList(e.By):
		c.closeEntrance(now)
	}
}

func (c *Channel) enter(now mono.Time, guide []byte) {
	c.entered, c.onVisit, c.wokeAt = true, true, now
	c.roll.JoinCrowd(now)
	c.visitor.Enter(now, guide)
}

func (c *Channel) closeEntrance(now mono.Time) {
	c.entrance.Cancel()
	c.entrance = nil
	c.node.placeGroups(now)
}

// endJoiningByKeepers is endJoining for a member that has entered. Its keepers have ended their own joins, so they have the history.
func (c *Channel) endJoiningByKeepers() {
	if c.entered && c.settings.Joining && c.assuredByKeepers() {
		c.newcomer = false
		c.amend(func(s *Settings) { s.Joining = false })
	}
}

// EndsJoins implements [hosted.Counter].
func (v *visited) EndsJoins() bool { return v.roll.IsCrowd() && !v.settings.Joining && !v.newcomer }
