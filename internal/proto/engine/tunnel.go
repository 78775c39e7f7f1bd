package engine

import "kestrel.example/skein/internal/base/mono"

// linkAnyway is one in how many wakes a member links through its new tunnel without trying its keepers again. If they
// are really down, a second wait for them can take the rest of a short wake.
const linkAnyway = 4

// revisitInTunnel has a member begin its visit again when its tunnel has opened.
//
// On a slow line a tunnel takes longer to open than a client waits for its keepers. The member has then turned to the mesh
// only because none of its packets could leave. If it stayed there, the traffic of its new links would queue in the tunnel
// in front of the keepers' answers, and a short wake would end before those came.
func (c *Channel) revisitInTunnel(now mono.Time) {
	if c.node.mesh.Stall() == 0 || c.client == nil || !c.Awake() {
		return
	}
	gaveUpEarly := !c.onVisit && c.wokeAt != 0 && now.Sub(c.wokeAt) < longestVisit && len(c.peers()) == 0 && c.client.Stuck()
	c.client.Restart(now)
	if !gaveUpEarly || c.appStays || c.needsMesh() {
		return
	}
	draw := c.node.rand.IntN(linkAnyway)
	if draw == 0 {
		return
	}
	c.onVisit = true
	c.node.placeGroups(now)
}
