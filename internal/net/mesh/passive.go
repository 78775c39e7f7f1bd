package mesh

import "kestrel.example/skein/internal/base/mono"

// Listen makes the group passive until the next Wake or Sleep. It stays registered at its introducers and answers those that
// dial or call it, but looks for no neighbour itself. A group that was active says goodbye on its links.
func (g *Group) Listen(now mono.Time) {
	if g.passive || g.left {
		return
	}
	g.Wake(now)
	g.closeAll(now, byeSleep)
	g.passive = true
}

// endListening has a passive group look for neighbours again.
func (g *Group) endListening(now mono.Time) {
	g.passive = false
	g.seekReplacement(now)
	g.reconnect(now)
}

// seeksNobody reports whether the group leaves out a dial, since it is passive.
func (g *Group) seeksNobody(why intent) bool {
	return g.passive && !why.answersCall && why.resumes == nil
}
