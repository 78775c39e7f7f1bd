package mesh

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// Remembered returns what a later Join needs to find the channel again with no introducer, and
// whether that has changed since the last call.
func (g *Group) Remembered() (state []byte, changed bool) {
	var contacts, relayed []link.Contact
	for _, p := range g.peers {
		if p.Relayed {
			relayed = append(relayed[:min(len(relayed), maxLost-1)], p.contact())
		} else if len(contacts) < baseLinks {
			contacts = append(contacts, p.contact())
		}
	}
	// Those that were lost last come next. A few go on counting as linked, so that a neighbour's nap changes nothing here.
	g.lost.linked = max(len(contacts), min(g.lost.linked, len(contacts)+firstLinks))
	for _, e := range slices.Backward(g.lost.entries) {
		if e.ID != 0 && len(contacts) < maxLost {
			contacts = append(contacts, e.Contact)
		}
	}
	for c := range g.strangers {
		if len(contacts) < maxLost {
			contacts = append(contacts, c)
		}
	}
	var own []link.Contact
	if addr, reach := g.node.self.lasting(); addr.IsValid() {
		own = append(own, link.Contact{Addr: addr, Reach: reach})
	}
	changed, g.changed = g.changed, false
	state = link.AppendContacts(link.AppendContacts([]byte{rememberedVersion}, own), contacts)
	return link.AppendContacts(append(state, byte(Carrier-g.demand), byte(g.lost.linked)), relayed), changed
}

// recall reads what Remembered wrote.
func (g *Group) recall(now mono.Time, state []byte) {
	r := wire.NewReader(state)
	version := r.Byte()
	own, contacts := link.ReadContacts(&r, 1), link.ReadContacts(&r, baseLinks)
	if r.Err() != nil || version != rememberedVersion {
		return
	}
	self := &g.node.self
	if len(own) > 0 && !self.addr.IsValid() {
		self.former = own[0]
	}
	g.lost.recalled = Carrier - min(Demand(r.Byte()), Carrier) // the highest, if the byte is absent
	g.lost.untold.direct = contacts[:min(len(contacts), int(r.Byte()))]
	g.lost.untold.crowd = g.lost.recalled >= Leaf && len(g.lost.untold.direct) >= Colours
	g.lost.untold.relayed = link.ReadContacts(&r, maxLost)
	for _, c := range slices.Backward(contacts[:min(len(contacts), maxLost)]) {
		self.sentTo(c.Addr)
		g.lose(now, c, 0)
	}
}
