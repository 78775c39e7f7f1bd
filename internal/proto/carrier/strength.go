package carrier

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/proto/neighbour"
)

// What a carrier cannot send, nobody gets. So an uplink that is enough for the stream counts for more than
// a short round trip. Members tell each other what theirs have proved to carry while they relayed.

// stronger is the factor by which an uplink must be faster to count as such: more than the error in its measure.
const stronger = 1.25

// probation is how long a carrier that follows a choked one is in the crew before it asks for all copies again.
const probation = 30 * time.Second

// feeble is a strength that is far short of one copy of each stripe.
const feeble = 0.15

// strength returns the part of a carrier's need that an uplink meets, at most 1.
func (c *Carrier) strength(uplink float64) float64 {
	if need := c.links.CarrierNeed(); uplink < need {
		return uplink / need
	}
	return 1
}

func (c *Carrier) ownStrength() float64 { return c.strength(c.links.Offer()) }

// strengthAt returns the strength of the neighbour at addr, or that of an unknown uplink.
func (c *Carrier) strengthAt(addr netip.AddrPort) float64 {
	if at := slices.IndexFunc(c.links.All, func(link *neighbour.Link) bool { return link.Addr == addr }); at >= 0 {
		return c.strength(c.links.All[at].Uplink())
	}
	return c.strength(0)
}

// outclassed reports whether this member's connection has proved too slow to carry, and a neighbour's is faster.
func (c *Carrier) outclassed() bool {
	return (c.links.WeakCarrier() || c.links.Choked()) && slices.ContainsFunc(c.links.All, func(link *neighbour.Link) bool {
		return link.Public && !link.Relayed && link.Uplink() > stronger*c.links.Offer()
	})
}

// easeLoad acts if the carrier's connection is too slow, and reports whether it is. A choked one first tries
// with fewer copies, since its successor's downlink may be no faster.
func (d *duty) easeLoad() bool {
	switch choked := d.links.Choked(); {
	case choked != d.roster.Choked && (choked || d.links.Now.Sub(d.since) >= probation):
		d.issueAs(choked, d.roster.Crew[:])
	case !d.outclassed() || d.links.Metered:
		return false
	case d.links.WeakCarrier() || d.links.Choking() && d.links.Now.Sub(d.changedAt) >= settling:
		d.makeWay()
	}
	return true
}

// makeWay has an outclassed carrier hand over to a stronger standby, or else appoint one.
func (d *duty) makeWay() {
	crew, least := slices.Clone(d.roster.Crew[:d.roster.Len()]), min(1, stronger*d.ownStrength())
	for rank, addr := range crew {
		if rank > 0 && d.strengthAt(addr) >= least {
			if d.mates[rank].lag > 0 {
				d.handOver(rank)
			}
			return
		}
	}
	if link := d.candidate(crew); link != nil && d.strength(link.Uplink()) >= least {
		d.issue(slices.Insert(crew, 1, link.Addr)...)
	}
}

// relieve replaces a standby that could not carry at all, and reports whether it did. Such a member may
// not even have room for its copies of the messages.
func (d *duty) relieve() bool {
	crew := slices.Clone(d.roster.Crew[:d.roster.Len()])
	rank := 1 + slices.IndexFunc(crew[1:], func(addr netip.AddrPort) bool {
		strength := d.strengthAt(addr)
		return strength > 0 && strength < feeble
	})
	if rank == 0 || d.links.Choked() {
		return false
	}
	link := d.candidate(crew)
	if link == nil || d.strength(link.Uplink()) < 4*feeble {
		return false
	}
	d.issue(append(slices.Delete(crew, rank, rank+1), link.Addr)...)
	return true
}
