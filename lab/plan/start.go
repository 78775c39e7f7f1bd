package plan

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/lab/impair"
)

const (
	// startShare is the part of the warm-up, as a divisor, over which the phones start.
	startShare = 4
	// inviteContacts is how many members an invite names when there are no introducers.
	inviteContacts = 3
)

// StartOf returns when a node first starts, unless it joins later: the introducers, servers and keepers at
// once, and the phones one after another.
func (p *Plan) StartOf(node int) mono.Time {
	phones := p.Scenario.Participants
	if node >= phones {
		return 0
	}
	return mono.Time(p.Scenario.Warmup / startShare / time.Duration(phones) * time.Duration(node))
}

// Contacts returns the members that a channel's invite names. There are none if it names introducers.
func (p *Plan) Contacts(channel int, h *History) (phones []int) {
	c := &p.Channels[channel]
	members := slices.Concat(c.Members[len(c.writers()):], c.writers()) // servers first
	for _, joiners := range []bool{false, true} {                       // those who are there from the start come first
		for _, member := range members {
			if p.Scenario.Introducers > 0 || len(phones) == inviteContacts {
				return phones
			}
			if phone := int(member); p.nats[phone] == impair.Public && h.Joiner(phone) == joiners {
				phones = append(phones, phone)
			}
		}
	}
	return phones
}

// Introducers returns the nodes that a channel's invite names as introducers. If there are more than
// an invite holds, the channels take turns.
func (p *Plan) Introducers(channel int) (nodes []int) {
	all := p.Scenario.Introducers
	for i := range min(all, invite.MaxAddrs) {
		nodes = append(nodes, p.FirstIntroducer()+(channel*min(all, invite.MaxAddrs)+i)%all)
	}
	return nodes
}
