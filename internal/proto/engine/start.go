package engine

import "time"

// This file has the keepers' part in a join.

// linksToJoin reports whether the member needs links now to end its first join, which takes neighbours unless it has entered through
// its keepers. A newcomer that wakes catches up through those first. On a bad line, and above all in a tunnel, the traffic of a dozen new links
// would delay the keepers' answers until the wake is over. It also first uploads what it wrote before this wake, which each link would fetch again.
func (c *Channel) linksToJoin() bool {
	return c.settings.Joining && (c.client == nil || c.client.Current() && !c.entered && !c.client.UploadsBacklog() || c.client.Refusal() != 0)
}

func (s *services) ChoosingStart() bool { return (*Channel)(s).choosingStart() }

func (s *services) SinceJoining() time.Duration { return (*historyHost)(s).SinceJoining() }

func (s *services) StartFromKeepers(cuts [][]byte, reached uint64) {
	s.history.StartFromKeepers(s.Now(), cuts, reached)
	(*Channel)(s).drainHistory()
}

func (v *visited) CutAsOf(ago time.Duration) []byte {
	v.Touch() // the history drops the cut when nobody has asked for it for a while
	return v.history.CutAsOf(v.Now(), ago)
}
