package mesh

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// Sleep says goodbye on the group's links, and takes it out of its node's rounds. It then sends and
// takes nothing until Wake, whatever the node's other groups do.
func (g *Group) Sleep(now mono.Time) {
	if !g.asleep && !g.left {
		g.asleep, g.passive = true, false
		g.closeAll(now, byeSleep)
		g.withdraw()
		g.detach()
	}
}

// Wake ends a Sleep or a Listen, and dials the neighbours from before it.
func (g *Group) Wake(now mono.Time) {
	if g.passive && !g.left {
		g.endListening(now)
	}
	if g.asleep && !g.left {
		g.asleep = false
		g.attach()
		g.reconnect(now)
		g.registerAgain(now)
	}
}

// Test tries every link, and every way back into the channel.
func (g *Group) Test(now mono.Time) { g.reconnect(now) }

// attach lets packets and ticks reach the group.
func (g *Group) attach() {
	g.node.groups = append(g.node.groups, g)
	g.node.byTag[g.keys.Tag] = g
	g.node.deadlines.Enrol(&g.deadline, g)
}

func (g *Group) detach() {
	n := g.node
	// The caller may be ranging over the old slice.
	n.groups = slices.DeleteFunc(slices.Clone(n.groups), func(other *Group) bool { return other == g })
	delete(n.byTag, g.keys.Tag)
	n.deadlines.Remove(&g.deadline)
}

// Knocker returns the member whose hello for the group is in a packet, even if the group sleeps, or 0. It also returns whether that
// says that it has the fleet.
func (g *Group) Knocker(packet []byte) (id link.MemberID, hasFleet bool) {
	switch {
	case len(packet) == 0:
	case link.Kind(packet[0]) == link.KindBatch:
		for inner := range link.Batched(packet) {
			if id, hasFleet := g.Knocker(inner); id != 0 {
				return id, hasFleet
			}
		}
	case link.Kind(packet[0]) == link.KindHello && link.TagOf(packet) == g.keys.Tag:
		if opened, ok := g.keys.ReadHello(g.node.entropy, slices.Clone(packet)); ok && opened.Instance != g.node.instance {
			return g.idOf(&opened.Greeting), opened.HasFleet
		}
	}
	return 0, false
}

// MayKnock is false for most packets that are no group's knock, and takes no work.
func MayKnock(packet []byte) bool {
	return len(packet) > 0 && (link.Kind(packet[0]) == link.KindBatch || link.Kind(packet[0]) == link.KindHello)
}
