package broadcast

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/format/piece"
)

// Stripes.
const (
	// fresh is how long a bundle is worth passing on unasked. By then whoever lacks it has asked.
	// On a slow network it is worth it for freshHops.
	fresh, freshHops = 600 * time.Millisecond, 12
	// maxRecent bounds the bundles whose stripes are known again.
	maxRecent = 256
	// streamLinger is how long after its last striped bundle a channel counts as streaming.
	streamLinger = 2 * time.Second
	// streamMemory is the time over which the stream's rate is measured. A burst must show within a few bundles.
	streamMemory = 500 * time.Millisecond
	// stripeHeader is what IP, UDP, the link and the frame add to a piece, in bytes.
	stripeHeader = 85
	// signedHeader is the same with the publisher's key and signature.
	signedHeader = stripeHeader + 96
	// In a stripe's first hops, each relay of its colour gets stripeHeadShare copies that it has not ordered. In a large
	// channel it gets stripeHeadLog times the logarithm of the number of those relays.
	stripeHeadShare, stripeHeadLog = 2.5, 0.6
	// likelyNeeded is the pieces, as a multiple of those that rebuild a bundle, that a child gets even from a full uplink.
	likelyNeeded = 1.1
	// maxSeeds is the most copies of a stripe that its publisher sends.
	maxSeeds = 3
	// Of seeds with several copies, the first ackedPieces are acknowledged. So is one in ackEvery of the rest, since one
	// outage takes acks that come together.
	ackedPieces, ackEvery = 4, 8
	// maxReseeds is how often a bundle with too few acks is seeded again. By then the next bundles have made members ask.
	maxReseeds = 2
)

// Parents.
const (
	// absence is the share of stripes that a parent is taken not to have in time.
	absence = 0.02
	// leastStripes is the fewest stripes that are of any use: with no loss, they rebuild a bundle of any size.
	leastStripes = piece.Stripes / 2
	// A member is fed once it is granted fedStripes, and looks for more parents while under enoughStripes can be counted on.
	fedStripes, enoughStripes = 12, 13
	// A parent has failed after silentBundles in a row without a stripe, or as many as loss takes only by falseAlarm.
	silentBundles, falseAlarm = 6, 1.0 / 7000
	// settling is the hops that it takes to find links and place orders: two walks, a handshake and an ack.
	settling = 24
	// shunFor is how long a parent that has failed is the last choice: time enough to find another.
	shunFor = 5 * time.Second
)

// Slots.
const (
	// peakSlot is the bytes a second of one stripe at 300 messages a second, by which a silent channel plans.
	peakSlot = 8000
	// heavySlot is the rate of a stripe that no swing of such a stream reaches.
	heavySlot = 1.5 * peakSlot
	// From surgingSlot a stream counts as heavy too, once its pieces queue.
	surgingSlot = 1.3 * peakSlot
	// A bundle of over heavyBundle bytes, three of such a stream's, shows a burst most of a second before the rate does.
	heavyBundle = 16_000
	// surge is how many times that rate the planned slots leave room for, since leaves take seconds to become relays.
	surge = 2.5
	// usable is the part of an uplink that grants may fill. The rest is for repair and for swings.
	usable = 0.8
	// allowedPart is the part of a phone's allowance that grants may fill. A second of the stream may be half as heavy again.
	allowedPart = 0.68
	// phoneUplink is the bytes a second, 20 Mbit/s, beyond which an uplink is taken to be a server's.
	phoneUplink = 2_500_000
	// From measuredUplink, 0.4 Mbit/s, a proven rate is taken for the line's own, and not for a lack of traffic.
	measuredUplink = 50_000
	// meteredUplink is what a metered member says of its uplink, so that publishers deal it no stripes.
	meteredUplink = 1000
	// fairSlack is how many times its part of the load a member takes, so that every child finds room somewhere.
	fairSlack = 1.3
	// comfortable is the share of their slots that better siblings may have to fill for a relay to retire.
	comfortable = 0.85
)

// Whole bundles.
const (
	// A member that is ready for stripes keeps so many ties. All of them fail together once in 2,000 times.
	ties = 4
	// Otherwise every link is a tie, until livelyCount messages come within trafficMemory. A member then keeps just
	// enough to miss floodMisses of the messages, and to have the rest within floodTime.
	livelyCount, floodMisses, floodTime = 4.0, 0.003, 400 * time.Millisecond
	// pairCensus is the most members that the census may count in a channel of two, or before it has heard of others.
	pairCensus = 3
	// maxPushed is the longest bundle that is pushed whole, in bytes. A longer one is offered.
	maxPushed = 7424
	// From largeChannel members the two ends of a tie take turns in a lone message's last hops.
	largeChannel = 1024
	// Very many phones pay for the copies of a channel with leanChannel members. From leanRate bytes a second only
	// leanTies push there, and one more offers.
	leanChannel, leanRate, leanTies = 4096, 1500, 2
	// In a bundle's first hops each member pushes it to headFanOut more, until headShare of the members have had a copy.
	headFanOut, headShare = 16, 0.25
	// A channel keeps the links that stripes need while a crew works, or from busyBytes within trafficMemory, and for busyHold after.
	busyBytes, trafficMemory, busyHold = 32_000, 4 * time.Second, time.Minute
	// Two messages within talkMemory make a conversation.
	talkMemory = time.Minute
)

// The start of a stream.
const (
	// rehearsal is the time for several rounds of walks, and for a crew to settle.
	rehearsal = 10 * time.Second
	// planLife is under the day for which a dormant link keeps its keys.
	planLife = 20 * time.Hour
)

// Planning.
const (
	// planGap is the least time between two plans, so that one plan answers many events.
	planGap = 20 * time.Millisecond
	// news is how often a neighbour is told of what needs no ack, and how long a role is kept at least.
	news = 2 * time.Second
	// A node that lags waits so many times its lag more.
	lagNews = 20
)

// creditLimit is in pieces of one stripe. The burst is most of a second of the heaviest stream, and the rate makes up for
// the bundles of a publisher that died while sending them.
var creditLimit = flow.Limit{Rate: 4, Burst: 48}

// ephemeralLimit is the bytes a second of ephemeral messages that a member takes in one channel.
// A single link gets half.
var ephemeralLimit = flow.Limit{Rate: 12_000, Burst: 24_000}
