package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// A newcomer to a large kept channel would link only to leave the mesh again seconds later. So if its invite or its app names
// keepers, it asks those first. If they have room for it to follow, it never links, and the end of its first look ends its join.
//
// The members of a smaller channel must get to know each other. A start from now and a role in an owned channel take neighbours too.

// entering is the state of that.
type entering struct {
	// joinProbe is nil unless the member waits for its keepers' word.
	joinProbe *rpc.JoinProbe
	// mayEnter is true from a first join until that question. A newcomer that has restarted does not spend another short wake on it.
	mayEnter bool
	// entered is true if the keepers are to end the join.
	entered bool
}

// openJoinProbe follows a join.
func (c *Channel) openJoinProbe() {
	c.mayEnter = c.settings.Joining && c.owned == nil && !c.settings.FromNow && c.node.keeper == nil
	c.askKeepersFirst(c.settings.Keepers)
}

func (c *Channel) askKeepersFirst(keepers []fleet.Keeper) {
	if !c.mayEnter || len(keepers) == 0 || !c.Awake() || len(c.peers()) > 0 || c.client != nil || c.isRecovering() {
		return
	}
	c.mayEnter, c.joinProbe = false, rpc.NewJoinProbe(c.now(), (*services)(c).Calls(), keepers)
	c.touch()
	c.node.placeGroups(c.now())
}

func (c *Channel) joinProbeDeadline() mono.Time {
	if c.joinProbe == nil {
		return mono.Never
	}
	return c.joinProbe.Deadline()
}

func (c *Channel) tickJoinProbe(now mono.Time) {
	if c.joinProbe != nil && c.lag() > 0 {
		c.joinProbe.Excuse(now)
	}
	switch e := c.joinProbe; {
	case e == nil:
	case !c.Awake() || !e.Waits(now, (*membershipHost)(c).Sending()):
		c.closeJoinProbe(now)
	case e.Guide == nil:
	case c.client != nil:
		if c.Fleet().Index(e.By.Key) >= 0 {
			c.enter(now, e.Guide)
		}
		c.closeJoinProbe(now)
	case !c.fleetClient.AwaitsList(e.By):
		c.closeJoinProbe(now)
	}
}

func (c *Channel) enter(now mono.Time, guide []byte) {
	c.entered, c.onVisit, c.wokeAt = true, true, now
	c.memberList.JoinCrowd(now)
	c.client.Enter(now, guide)
}

func (c *Channel) closeJoinProbe(now mono.Time) {
	c.joinProbe.Cancel()
	c.joinProbe = nil
	c.node.placeGroups(now)
}

// endJoiningByKeepers is endJoining for a member that has entered. Its keepers have ended their own joins, so they have the history.
func (c *Channel) endJoiningByKeepers() {
	if c.entered && c.settings.Joining && c.assuredByKeepers() {
		c.newcomer = false
		c.amend(func(s *Settings) { s.Joining = false })
	}
}

// EndsJoins implements [channelserver.Counter].
func (v *visited) EndsJoins() bool {
	return v.memberList.IsCrowd() && !v.settings.Joining && !v.newcomer
}
