package engine

import (
	"math"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// farBehind is how many bundles a member must lack to count as catching up: about two seconds' worth.
	farBehind = 24
	// fruitFor is how long after history last arrived a catch-up counts as going on.
	fruitFor = 5 * time.Second
	// A catch-up that goes less than leastGain times as fast as the channel, over gaugeEvery, is being outrun.
	leastGain, gaugeEvery = 2, 2 * time.Second
	// outrunQueue is the queue from which a catch-up waits for bytes, and not for a gap.
	outrunQueue = 128
)

// progress is what a member knows of how far it is from the channel's top.
type progress struct {
	// stride is the heights that one bundle adds to the log, and perHeight the messages in one height, smoothed.
	stride, perHeight float64
	messages          int // delivered since the top last rose
	roseAt            mono.Time
	// goal is the greatest height that a neighbour has claimed during this catch-up.
	goal uint64
	// outrun is true while the channel grows nearly as fast as a catch-up goes. The live stream would then be evicted
	// before its turn, and take the bytes that history needs. It is judged from the top and the goal at gaugedAt.
	outrun                bool
	gaugedTop, gaugedGoal uint64
	gained, streamed      int // messages since then: delivered, and arrived live
	gaugedAt              mono.Time
}

// noteProgress takes a bundle that was delivered onto a log of that top.
func (c *Channel) noteProgress(b *wire.Bundle, top uint64) {
	p := &c.progress
	p.gained += len(b.Messages)
	if p.messages += len(b.Messages); b.ID.Height <= top {
		return
	}
	rise := float64(min(b.ID.Height-top, wire.MaxMessages+1))
	messages := p.perHeight*p.stride + (float64(min(p.messages, wire.MaxMessages))-p.perHeight*p.stride)/16
	p.stride += (rise - p.stride) / 16
	p.perHeight, p.messages, p.roseAt = messages/p.stride, 0, c.now()
}

// noteClaim follows a summary, or an arrival of history.
func (c *Channel) noteClaim() {
	if !c.fetchingHistory() {
		c.goal = 0
	}
	c.goal = max(c.goal, c.claims.Highest())
	behind := c.catchingUp()
	// A member that waits at a gap needs its neighbours' word to know whether it is the only one.
	c.summaries.SetEager(c.now(), behind || c.parkedFor() > stubborn/2)
	c.gauge()
	if c.lacksMuch() {
		c.planUpkeep(statusEvery)
	}
}

// gauge sets outrun if a catch-up gains too slowly, and clears it once the member has caught up.
func (c *Channel) gauge() {
	p, now, top := &c.progress, c.now(), c.store.Top()
	if !c.lacksMuch() {
		p.gaugedGoal = 0
		c.setOutrun(false)
		return
	}
	if p.gaugedGoal > 0 && now.Sub(p.gaugedAt) < gaugeEvery {
		return
	}
	// Heights show the channel's pace if the stream does not get here, and messages if history rises more steeply.
	grown := p.goal - min(p.goal, p.gaugedGoal)
	slow := top-p.gaugedTop < leastGain*grown || p.gained < leastGain*p.streamed
	// With a short queue the member waits for one gap, and not for bytes.
	if p.gaugedGoal > 0 && slow && c.catchingUp() && c.fetcher.Behind() >= farBehind {
		c.setOutrun(true)
	}
	p.gaugedTop, p.gaugedGoal, p.gaugedAt, p.gained, p.streamed = top, p.goal, now, 0, 0
}

func (c *Channel) setOutrun(outrun bool) {
	if outrun != c.outrun {
		c.outrun = outrun
		c.planUpkeep(0)
	}
}

// fetchingHistory reports whether history has arrived lately.
func (c *Channel) fetchingHistory() bool {
	at := c.fetcher.FruitAt()
	return at != 0 && c.now().Sub(at) < fruitFor
}

// bundlesUpTo returns about how many bundles lie between the log's top and a height.
func (c *Channel) bundlesUpTo(height uint64) int {
	return c.bundlesIn(height - min(height, (*member)(c).Top()))
}

func (c *Channel) bundlesIn(heights uint64) int {
	return int(min(float64(heights)/c.stride, math.MaxInt32/2))
}

func (c *Channel) farAbove(height uint64) bool { return c.bundlesUpTo(height) >= farBehind }

// behind returns about how many bundles the member lacks. It goes by the word of most neighbours, so that one
// liar cannot stop it from carrying. But most may be catching up themselves, so while history comes one will do.
func (c *Channel) behind() int {
	if c.fetchingHistory() {
		lacking := c.fetcher.Behind()
		if lacking >= farBehind {
			lacking += c.bundlesIn(c.reconciler.Unlisted())
		}
		return max(c.bundlesUpTo(c.goal), lacking)
	}
	return c.bundlesUpTo(c.claims.Usual())
}

// messagesBehind is behind in messages.
func (c *Channel) messagesBehind() int {
	return int(min(float64(c.behind())*max(1, c.stride*c.perHeight), math.MaxInt32))
}

// lacksMuch reports whether the member is far behind, on the stream or on a late branch.
func (c *Channel) lacksMuch() bool { return c.behind() >= farBehind }

// catchingUp reports whether it is so far behind that it delivers nothing new.
func (c *Channel) catchingUp() bool { return !c.streamFlows() && c.lacksMuch() }

// informed reports whether a neighbour has said how far the channel has come, in a summary or to end a round of Sync.
func (c *Channel) informed() bool { return c.claims.Any() || c.syncer.Synced() }
