package broadcast

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// link is what this member and one neighbour have told each other. Both start from the zero Order, so a
// link with nothing to say costs nothing.
type link struct {
	told, heard frame.Order
	toldAt      mono.Time
	// shunnedAt is when the neighbour last failed to send what it had granted.
	shunnedAt mono.Time

	// These are the last plan's, which the neighbour may not have been told yet.
	wanted, granted piece.Set
	withheld        uint8
	chosen          frame.Tie
	// quiet says that the link is from a time when the channel was quiet.
	quiet bool
	use   mesh.Use

	// missed counts the bundles since the neighbour last sent a stripe that it had granted.
	missed uint8
	// unseen is the same for bundles of which other parents have sent pieces, whole or not.
	unseen uint8
	// tries counts the sendings of told, and owed says that the neighbour waits for an ack.
	tries uint8
	owed  bool
}

func (l *link) acked() bool { return l.heard.Ack == l.told.Serial }

// willing reports whether the neighbour means to supply stripes. One in the crew does so for symmetric phones.
func (l *link) willing(peer *mesh.Peer) bool { return peer.Relays || l.heard.Standing.Slots > 0 }

// takesDealt reports whether the neighbour can be sent pieces that it has not ordered.
func (l *link) takesDealt(peer *mesh.Peer) bool {
	return !peer.Relayed && !peer.Doubted && l.heard.Flags&frame.OrderAbstains == 0
}

// offered returns how many stripes the neighbour would grant.
func (l *link) offered() int { return piece.Stripes - l.heard.Withheld }

// Order takes a neighbour's order.
func (s *Spreader) Order(now mono.Time, from *mesh.Peer, order frame.Order) {
	l := s.links.At(from)
	if int8(order.Serial-l.heard.Serial) < 0 || order.Serial == l.heard.Serial && int8(order.Ack-l.heard.Ack) < 0 {
		return // overtaken
	}
	unacked := order.Flags&frame.OrderUnacked != 0
	answers := order.Withheld != l.heard.Withheld && (s.wishes.Short || piece.Stripes-order.Withheld < l.wanted.Len())
	l.heard, l.owed = order, l.owed || unacked
	if unacked || answers {
		s.replan(now)
	} else if s.role.ready {
		s.wake(max(now, s.plannedAt.Add(news)))
	}
}

// tell sends a neighbour what has changed. What it must act on is repeated until acked. The rest is news,
// which is sent twice, and waits for a packet to share.
func (s *Spreader) tell(now mono.Time, peer *mesh.Peer) {
	l := s.links.At(peer)
	order := s.orderFor(peer, l)
	terms := pace.Terms{Class: pace.Control, Life: news, Key: pace.Key(frame.KindOrder, 0)}
	old := &l.told
	switch {
	case order.Stripes != old.Stripes || order.Granted != old.Granted || order.Flags != old.Flags ||
		max(order.Tie, frame.TieNone) != max(old.Tie, frame.TieNone) || l.quiet && order.Tie != old.Tie:
		order.Serial, l.tries = order.Serial+1, 0
	case l.owed:
	case !l.acked():
		if !s.due(now, l.toldAt.Add(resendAfter(peer, l.tries))) {
			return
		}
	case !s.isNews(peer, old, &order) && l.tries != 1 || !s.due(now, l.toldAt.Add(news+lagNews*peer.Lag())):
		return
	default:
		if terms.Linger = news / 4; s.isNews(peer, old, &order) {
			l.tries = 0
		}
	}
	l.told, l.toldAt, l.owed = order, now, false
	if !l.acked() {
		order.Flags |= frame.OrderUnacked
		l.tries = min(max(l.tries, 1)+1, 16) // so that an order that is acked is not repeated as news
		s.wake(now.Add(resendAfter(peer, l.tries)))
	} else if terms.Linger > 0 {
		l.tries++
	}
	s.out.Send(now, peer, terms, order.Append(s.node.buffer()))
}

// isNews reports whether a neighbour would act on the difference between two orders.
func (s *Spreader) isNews(peer *mesh.Peer, old, order *frame.Order) bool {
	if (order.Withheld == piece.Stripes) != (old.Withheld == piece.Stripes) || order.Withheld != old.Withheld && (peer.Symmetric || order.Granted.Len() > 1) {
		return true
	}
	if order.Misses != old.Misses && (order.Stripes != 0 || s.small() || peer.Demand() == mesh.Carrier) {
		return true
	}
	if peer.Colour == s.group.Colour() || peer.Symmetric || peer.Demand() == mesh.Carrier || peer.Public && s.role.hosts {
		return order.Standing != old.Standing
	}
	return weight(order.Standing) != weight(old.Standing)
}

// resendAfter backs off from the fourth try, by when the neighbour is more likely dead than unlucky.
func resendAfter(peer *mesh.Peer, tries uint8) time.Duration {
	return (peer.Timeout() + planGap) << min(max(tries, 4)-4, 6)
}

// due reports whether at has come, and otherwise asks for a plan then.
func (s *Spreader) due(now, at mono.Time) bool {
	if now < at {
		s.wake(max(at, now.Add(planGap)))
	}
	return now >= at
}

// orderFor returns what peer should know, with the serial that it was last told.
func (s *Spreader) orderFor(peer *mesh.Peer, l *link) frame.Order {
	order := frame.Order{
		Serial: l.told.Serial, Ack: l.heard.Serial, Stripes: l.wanted, Granted: l.granted,
		Withheld: int(l.withheld),
	}
	if !s.allTied(peer) {
		order.Tie = l.chosen
	}
	if s.stream.fed && l.tie() >= frame.TieOffer {
		order.Flags |= frame.OrderFed
	}
	if s.role.spent || s.setting.Reserved && s.role.ready {
		order.Flags |= frame.OrderSpent
	}
	if s.setting.Abstains {
		order.Flags |= frame.OrderAbstains
	}
	if !s.role.ready {
		return order
	}
	order.Standing, order.Misses = s.standing, s.stream.misses
	switch {
	case peer.Symmetric:
		order.Standing.Slots = s.wishes.Slots
	case !s.role.relays:
		order.Standing.Slots = 0
	}
	return order
}
