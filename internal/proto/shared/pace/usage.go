package pace

import "kestrel.example/skein/internal/base/mono"

// usage counts bytes in the present epoch and in the last.
type usage struct {
	epoch        int64
	last, latest int
}

// in returns the count as it stands in a later epoch.
func (u usage) in(epoch int64) usage {
	switch epoch - u.epoch {
	case 0:
		return u
	case 1:
		return usage{epoch: epoch, last: u.latest}
	}
	return usage{epoch: epoch}
}

func (u *usage) add(epoch int64, amount int) {
	*u = u.in(epoch)
	u.latest += amount
}

// rate returns the amount a second, by the greater of the two counts.
func (u usage) rate(now int64) float64 {
	u = u.in(now)
	return float64(max(u.last, u.latest)) / epoch.Seconds()
}

// nodeUsage is what all of a node's channels send.
type nodeUsage struct {
	epoch                    int64
	live, published, history usage
	// busy counts the channels that have sent more than a trifle.
	busy usage
}

// trifle is the bytes in an epoch under which a channel is not given a share of the uplink to itself.
const trifle = 2 * leastBurst

func (n *nodeUsage) advance(now mono.Time) { n.epoch = int64(now / mono.Time(epoch)) }

func (n *nodeUsage) publish(now mono.Time, bytes int) {
	n.advance(now)
	n.published.add(n.epoch, bytes)
}

func (n *nodeUsage) send(channel *usage, bytes int) {
	n.live.add(n.epoch, bytes)
	if channel.add(n.epoch, bytes); channel.latest >= trifle && channel.latest-bytes < trifle {
		n.busy.add(n.epoch, 1)
	}
}

// spendsOnHistory reports whether history takes the node to about its allowance, or beyond.
func (n *nodeUsage) spendsOnHistory() bool {
	history := n.history.rate(n.epoch)
	return history > 0 && history+n.live.rate(n.epoch) >= nearlyAll*Allowance
}

// streams returns how many allowances the busy channels call for: one, and half of one for each further channel.
func (n *nodeUsage) streams() float64 { return max(1, float64(1+n.busy.in(n.epoch).last)/2) }

// share returns what a channel can count on: all that the others leave, or an equal part.
func (n *nodeUsage) share(rate float64, channel usage) float64 {
	own, rivals := channel.in(n.epoch).last, n.busy.in(n.epoch).last
	if own >= trifle {
		rivals--
	}
	return max(rate-float64(n.live.in(n.epoch).last-own)/epoch.Seconds(), rate/float64(rivals+1))
}
