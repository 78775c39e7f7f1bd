package judge

import (
	"slices"

	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

// This file has the delays that a fault explains, and that the figures therefore do not charge to the product.

// longestRefusal is for how long after a wipe or a rollback, in microseconds, an author may refuse to send while it recovers its
// own messages. In a large channel that takes 40 s.
const longestRefusal = 60e6

// noticing is for how long a node that was rolled back may accept sends, until a neighbour shows it what it has lost.
const noticing = 5e6

// refusedAfter returns the sends of a channel that were refused after a hit had destroyed their author's disk, up to the first
// that shows the recovery to be over.
func (c *ledger) refusedAfter(hit plan.Hit) (refused []*send) {
	if hit.Kind != scenario.Wipe && hit.Kind != scenario.Rollback {
		return nil
	}
	end, accepted := micros(hit.End), int64(never)
	for i := range c.Sends {
		switch s := &c.Sends[i]; {
		case s.Author != hit.Node || s.Due < end:
		case s.Returned && s.Due > end+noticing:
			accepted = min(accepted, s.Due)
		case s.Refused:
			refused = append(refused, s)
		}
	}
	return slices.DeleteFunc(refused, func(s *send) bool { return s.Due >= accepted })
}

// allowRefusals takes the sends that a recovery has refused out of the waits, unless it has lasted too long.
func (x *Examiner) allowRefusals(hit plan.Hit) {
	for _, channel := range x.plan.ChannelsOf(hit.Node) {
		c := x.ledgers[channel]
		for _, s := range c.refusedAfter(hit) {
			if m := &c.byRank[c.bySeq[s.Seq]]; s.Due-micros(hit.End) <= longestRefusal {
				m.live, m.unhit = false, false
			}
		}
	}
}

// refusing returns for how long after a hit its phone went on refusing sends.
func (x *Examiner) refusing(hit plan.Hit) (longest int64) {
	for _, channel := range x.plan.ChannelsOf(hit.Node) {
		for _, s := range x.ledgers[channel].refusedAfter(hit) {
			longest = max(longest, s.Due-micros(hit.End))
		}
	}
	return longest
}

// stopping holds the kinds of hit that stop a phone, or cut it off from others.
var stopping = []scenario.Kind{scenario.Kill, scenario.PowerLoss, scenario.Pause, scenario.Offline, scenario.Partition, scenario.Wipe, scenario.Rollback}

// catchUp returns how long a phone took to catch up, less the time in which later hits stopped it or cut it off.
// A hit during which it has caught up did not hold it back.
func (x *Examiner) catchUp(r recovery) int64 {
	if r.CaughtUp == never {
		return never
	}
	took, counted := r.CaughtUp-r.End, r.End
	for hit := range x.history.Of(r.Phone) {
		if at := micros(hit.At); at > r.End && micros(hit.End) <= r.CaughtUp && slices.Contains(stopping, hit.Kind) {
			end := max(counted, micros(hit.End))
			took, counted = took-max(0, end-max(at, counted)), end
		}
	}
	return took
}
