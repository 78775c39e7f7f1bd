package engine

import (
	"fmt"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/carrier"
	"kestrel.example/skein/internal/proto/causal"
	"kestrel.example/skein/internal/proto/census"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
	"kestrel.example/skein/internal/proto/outbox"
	"kestrel.example/skein/internal/proto/repair"
	"kestrel.example/skein/internal/proto/spread"
	"kestrel.example/skein/internal/proto/throttle"
	"kestrel.example/skein/internal/store"
)

// parkingLimit is the memory in bytes for one channel's parked bundles: about 15,000 short messages.
const parkingLimit = 10 << 20

// Channel is a node's membership of one channel. It joins the parts of the protocol to each other.
type Channel struct {
	node     *Node
	settings Settings

	links      neighbour.Set
	store      *store.Store
	graph      *causal.Graph
	stash      causal.Stash
	outbox     *outbox.Outbox
	fetcher    *repair.Fetcher
	server     *repair.Server
	summaries  *repair.Summaries
	spreader   *spread.Spreader
	carrier    *carrier.Carrier
	census     census.Sketch
	ephemerals spread.Ephemerals
	authors    throttle.Authors

	// unstashed is the last bundle that was taken from the stash.
	unstashed wire.Ref
	// unpublished holds the bundles that this member has made and delivered, until they are synced.
	unpublished []*wire.Bundle
	// neighbours is what the next commit stores for the next start, or nil.
	neighbours []byte
	upkeep     upkeep
	activity   flow.Meter
	// expectsUntil is how long after its start the member waits to hear of neighbours before it publishes.
	expectsUntil mono.Time
	// adriftUntil is how long it keeps its messages after losing the network.
	adriftUntil mono.Time
	// folds holds the empty bundles that this member has made for the messages in its outbox.
	folds    []wire.ID
	cited    citation
	vouching vouching
	// started is true once the member has caught up for the first time.
	started   bool
	starting  starting
	perBundle float64 // messages, smoothed
	// skipped counts the messages that lay under the floor, of which lastSkipped are the latest.
	skipped     uint64
	lastSkipped []wire.Ref
	// diskFailedAt is when a write or a sync last failed.
	diskFailedAt mono.Time

	due                  mono.Time
	touched, dirty, left bool
}

func (n *Node) openChannel(settings Settings) (*Channel, error) {
	id, now := settings.Secret.Channel(), n.port.Now
	log, err := store.Open(n.config.FS, storeDir(id), store.Options{
		Channel: id, Codec: n.config.Codec, Salt: n.port.Rand.Uint64(), Wall: n.config.Wall,
	})
	if err != nil {
		return nil, fmt.Errorf("channel %s: %w", id, err)
	}
	c := &Channel{node: n, settings: settings, store: log, starting: starting{firstSummary: mono.Never}, perBundle: 1, diskFailedAt: mono.LongAgo}
	c.links = neighbour.Set{Port: &n.port, Channel: id, Members: 1}
	c.links.Counters.OutboxLost = uint64(log.LostFromOutbox())
	c.resetGraph()
	c.stash = causal.NewStash(stashLimit)
	c.outbox = outbox.New(&c.links, (*member)(c), n.Key(), log.Outbox())
	c.fetcher = repair.NewFetcher(&c.links, (*member)(c))
	c.server = repair.NewServer(&c.links, (*member)(c))
	c.summaries = repair.NewSummaries(&c.links, (*member)(c))
	c.spreader = spread.New(&c.links, c.summaries.Ride)
	c.carrier = carrier.New(&c.links, (*crewman)(c), n.Key())
	c.census = census.Of(id, n.Key())
	c.upkeep = upkeep{due: now, storedAt: now}

	seeds := mesh.Seeds{Introducers: settings.Introducers, Members: settings.Members, Remembered: loadNeighbours(n.config.FS, id)}
	if len(seeds.Members)+len(seeds.Remembered) > 0 {
		c.expectsUntil = now.Add(startWait)
	}
	c.links.Attach(n.mesh.Join(now, settings.Secret, seeds, (*listener)(c)))
	n.channels = append(n.channels, c)
	c.touch()
	return c, nil
}

func (c *Channel) resetGraph() { c.graph = causal.New(c.store, (*deliveries)(c), parkingLimit) }

func (c *Channel) close() error {
	c.left = true
	c.failSends(ErrLeft)
	return c.store.Close()
}

// ID returns the channel's ID.
func (c *Channel) ID() wire.ChannelID { return c.links.Channel }

// Settings returns what the channel was last joined with.
func (c *Channel) Settings() Settings { return c.settings }

// touch has the node look at the channel's timers and store once the present input is handled.
func (c *Channel) touch() {
	if !c.touched {
		c.touched, c.node.touched = true, append(c.node.touched, c)
	}
}

func (c *Channel) emit(e Event) {
	e.Channel = c.ID()
	c.node.config.Out.Event(e)
}

func (c *Channel) deadline() mono.Time {
	return min(c.outbox.Deadline(), c.fetcher.Deadline(), c.server.Deadline(), c.summaries.Deadline(), c.carrier.Deadline(),
		c.links.Deadline(), c.upkeep.due)
}

func (c *Channel) tick() {
	if c.upkeep.due <= c.links.Now {
		c.keepUp()
	}
	c.outbox.Tick()
	c.carrier.Tick()
	if c.fetcher.Deadline() <= c.links.Now {
		c.fetcher.Tick()
	}
	c.summaries.Tick()
	c.server.Tick()
	c.links.Tick()
}
