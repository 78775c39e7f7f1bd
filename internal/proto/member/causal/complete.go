package causal

import "kestrel.example/skein/internal/format/wire"

// A holder leaves out of a packed bundle the messages that it has logged earlier. If two packers have packed the same messages,
// holders differ in which bundle they abridge. A member that reads from both can so park two bundles that each wait for texts
// which the other was to bring. So a bundle that is parked in an abridged form is worth getting again.

// Incomplete reports whether the bundle id is parked, and came without some of its messages.
func (g *Graph) Incomplete(id wire.ID) bool {
	p := g.parked[id]
	return p != nil && !p.spent && (&wire.Bundle{Raw: p.raw}).Abridged()
}

// Complete takes another verified copy of an Incomplete bundle, and adds the messages which only that one has. An error is as for Add.
func (g *Graph) Complete(b *wire.Bundle) error {
	p := g.parked[b.ID]
	before := g.parse(p)
	after := before.Restored(g.channel, b.Find)
	if len(after.Messages) == len(before.Messages) {
		return nil
	}
	g.drop(p)
	return g.Add(after, p.Origin)
}
