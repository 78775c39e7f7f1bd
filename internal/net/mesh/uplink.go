package mesh

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/mono"
)

// A packet leaves the uplink only after all that were sent before it. So if a stamp left a time d after it
// was sent, the uplink carried what was sent in any w before it within w + d. That is a lower bound on its
// rate, and a close one whenever a burst or an overload has kept it busy. It takes no packet of its own.

const (
	// lookBack is the greatest w. It is halved from a wait of fullQueue, since it would count dropped bytes.
	lookBack, fullQueue = 250 * time.Millisecond, 150 * time.Millisecond
	// slightWait is a wait in the queue that does not matter, and surely the bytes a second that any uplink carries.
	slightWait, surely = 15 * time.Millisecond, 32_000
	// grain is how finely the sending is recorded, and what is added to d for the error in a link's least delay.
	grain = 4 * time.Millisecond
	// sampleLife is how long after it was sent a stamp tells of the uplink: a few stamps on a link in use.
	sampleLife = 2 * time.Second
	// The newest mostSamples links are heeded. Under leastSamples cannot tell this end's queue from the other's.
	leastSamples, mostSamples = 3, 16
	// luck is taken off the queue for each sample short of half the most, since a few may all be late by chance.
	luck = 12 * time.Millisecond

	// PacketOverhead and LetterOverhead are about the bytes that IP, UDP and the mesh add to a payload.
	PacketOverhead, LetterOverhead = 54, 78
)

// Uplink is what neighbours' echoes say of a node's own uplink. The zero value says nothing.
type Uplink struct {
	// Queue is the delay on the way out, above the least, that the links have in common.
	Queue time.Duration
	// Usual is the middle one of those delays, jitter included. It shows a queue sooner, and less surely.
	Usual time.Duration
	// Carries is the bytes a second that it is proven to carry, by a quarter of the links.
	Carries float64
}

// tally is how many bytes a node had sent at some moment. It wraps.
type tally struct {
	at    mono.Time
	bytes uint32
}

// odometer records a node's latest sending.
type odometer struct {
	known   float64 // bytes a second that the uplink is taken to carry
	bytes   uint32
	tallies []tally // oldest first, each from just before a packet
}

func (o *odometer) count(now mono.Time, bytes int) {
	if last := len(o.tallies) - 1; last < 0 || now.Sub(o.tallies[last].at) >= grain {
		if last >= 0 && now.Sub(o.tallies[last].at) > sampleLife && cap(o.tallies) > mostSamples {
			o.tallies = nil
		} else if len(o.tallies) == cap(o.tallies) {
			o.tallies = slices.Delete(o.tallies, 0, o.firstFrom(now.Add(-sampleLife-lookBack)))
		}
		o.tallies = append(o.tallies, tally{now, o.bytes})
	}
	o.bytes += uint32(bytes)
}

func (o *odometer) firstFrom(at mono.Time) int {
	i, _ := slices.BinarySearchFunc(o.tallies, at, func(t tally, at mono.Time) int { return cmp.Compare(t.at, at) })
	return i
}

// proves returns the least rate at which a stamp would have waited no longer than it did.
func (o *odometer) proves(stamp tally, waited time.Duration) (rate float64) {
	span := lookBack
	if waited > fullQueue {
		span /= 2
	}
	for _, t := range o.tallies[o.firstFrom(stamp.at.Add(-span)):o.firstFrom(stamp.at+1)] {
		rate = max(rate, float64(stamp.bytes-t.bytes)/(stamp.at.Sub(t.at)+waited+grain).Seconds())
	}
	return rate
}

// stamps holds the last stamps sent on a link, by their serials, and the one that its latest delay is of.
type stamps struct {
	sent   [link.Serials]tally
	echoed tally
	// calibrated is true once one of them cannot have stood in the queue, so that the link's least delay is the path's own.
	calibrated bool
}

func (s *stamps) echo(stamp link.Stamp, o *odometer) {
	s.echoed = s.sent[stamp.Echo%link.Serials]
	s.calibrated = s.calibrated || o.proves(s.echoed, slightWait) <= max(o.known/2, surely)
}

// Uplink returns what the stamps sent after since say, once enough of them have been echoed.
// Known is the bytes a second that earlier ones have proved.
func (n *Node) Uplink(now, since mono.Time, known float64) Uplink {
	n.odometer.known = known
	newest := n.lastEchoed(now, make([]*Peer, 0, mostSamples+1))
	enough := max(1, min(len(newest), max(leastSamples, len(newest)/2)))
	if newest = slices.DeleteFunc(newest, func(p *Peer) bool { return p.stamps.echoed.at <= since }); len(newest) < enough {
		return Uplink{}
	}
	// If most have stood in a full queue, the others have a least delay that was measured behind it.
	slices.SortStableFunc(newest, func(a, b *Peer) int { return cmp.Compare(a.timing.Queue(), b.timing.Queue()) })
	if newest[(len(newest)-1)/2].timing.Queue() > fullQueue {
		newest = slices.DeleteFunc(newest, func(p *Peer) bool { return p.timing.Queue() < alarming })
	}
	queues, rates := make([]time.Duration, 0, mostSamples), make([]float64, 0, mostSamples)
	for _, p := range newest {
		queue := p.timing.Queue()
		queues, rates = append(queues, queue), append(rates, n.odometer.proves(p.stamps.echoed, queue))
	}
	slices.Sort(rates)
	// A queue delays all links alike, and jitter does not. One in many may have come up behind the queue.
	low, middle := queues[min(1, len(queues)/(mostSamples/2))], queues[len(queues)/2]
	chance := (middle-low)/2 + luck*time.Duration(max(0, mostSamples/2-len(queues)))
	if len(queues) < leastSamples {
		low = 0
	}
	return Uplink{max(0, low-chance), middle, rates[len(rates)-1-len(rates)/4]}
}

// lastEchoed returns the direct links with the newest echoes. One that came up behind a queue
// understates it, and is left out unless it shows a long one all the same.
func (n *Node) lastEchoed(now mono.Time, newest []*Peer) []*Peer {
	for _, g := range n.groups {
		for _, p := range g.peers {
			if at := p.stamps.echoed.at; now.Sub(at) < sampleLife && (p.stamps.calibrated || p.timing.Queue() > alarming) && !p.Relayed {
				i := len(newest)
				for i > 0 && newest[i-1].stamps.echoed.at < at {
					i--
				}
				newest = slices.Insert(newest, i, p)[:min(len(newest)+1, mostSamples)]
			}
		}
	}
	return newest
}
