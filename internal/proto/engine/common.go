package engine

import (
	"slices"

	"kestrel.example/skein/internal/base/agenda"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/budget"
	"kestrel.example/skein/internal/proto/fetch"
)

// common is what a node's channels have in common, so that its cost follows their traffic and not their number.
type common struct {
	byID      map[wire.ChannelID]*Channel
	deadlines agenda.Agenda[*Channel]
	jobs      offload.Queue
	parking   budget.Parking
	fetching  fetch.Node
}

// enlist lets calls and ticks reach a channel.
func (n *Node) enlist(c *Channel) {
	if n.byID == nil {
		n.byID = map[wire.ChannelID]*Channel{}
	}
	n.channels, n.byID[c.id] = append(n.channels, c), c
	n.deadlines.Enrol(&c.due, c)
	c.parked = n.parking.Open(c.graph, func() {
		c.planReview()
		c.touch()
	})
}

func (n *Node) delist(c *Channel) {
	n.channels = slices.DeleteFunc(n.channels, func(other *Channel) bool { return other == c })
	delete(n.byID, c.id)
	n.deadlines.Remove(&c.due)
	n.parking.Close(c.parked)
	c.fetcher.Close()
}

// startJobs lets the channels go on that waited for each other, and hands the driver the jobs that have been started.
// If it takes none they are done here. It reports whether any of that may have left more to settle.
func (n *Node) startJobs() (done bool) {
	n.fetching.Serve(n.now)
	for _, job := range n.jobs.Take() {
		if done = n.config.Offload == nil; done {
			job.Run()
			job.Done(n.now)
		} else {
			n.config.Offload(job)
		}
	}
	return done || len(n.touched) > 0
}

// FinishJob takes a job from [Config.Offload] that has run.
func (n *Node) FinishJob(now mono.Time, job offload.Job) {
	n.now = now
	job.Done(now)
	n.settle()
}
