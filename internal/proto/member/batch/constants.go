package batch

import "time"

// Bundles.
const (
	// Bundles are usualGap apart. A shorter gap lowers every wait by as much, and costs more packets and headers.
	// So it is shorter only where it would outweigh the round trip, and longer, up to longestGap, where it is a small part.
	usualGap, longestGap = 75 * time.Millisecond, 200 * time.Millisecond
	// The gap is up to twice as long, or leastSlowGap, to gather worthwhile bytes, while it and a round trip stay within spareTime.
	// A burst shows first in the count of messages, which are then taken to have usualMessage bytes.
	worthwhile, usualMessage = 2200, 200
	leastSlowGap, spareTime  = 60 * time.Millisecond, 240 * time.Millisecond
	// Each bundle costs every member a commit and a dozen packets. So from heavyCount messages within looseMemory,
	// about 150 a second, they are at least heavyGap apart however fast the network is.
	heavyCount, heavyGap = 36, 25 * time.Millisecond
	// On a thin uplink they are further apart, so that their stripes' headers take at most headerShare of it.
	headerShare = 0.2
	// maxBytes bounds a bundle, so that the loss of one holds little up.
	maxBytes = 32 << 10
	// Nor is it more than the uplink sends in uplinkRoom, or its last stripes would be stale when they left. It may always be leastRoom.
	uplinkRoom, leastRoom = 120 * time.Millisecond, 4 << 10
	// floodedBytes bounds the messages of a bundle that travels whole. With its cites it is then small enough to be pushed.
	floodedBytes = 5000
	// While the stream meets queues, returning authors get only one part in returningPart of a bundle's room.
	returningPart = 4
	// From returningCrowd of them, they get the bytes a second at which their part of the pool takes returningTime. Beside a
	// stream at its peak, relays carry leastReturning with no queues, and mostReturning at all.
	returningCrowd, returningTime, leastReturning, mostReturning = 16, 3 * time.Second, 40_000, 130_000
	// maxParents bounds the heads that a bundle cites, which leaves the other cites to its messages.
	maxParents = 64
	// For chainMemory a member's next bundle cites its last. After that it cites the heads, which cover that one.
	chainMemory = 10 * time.Second
	// A bundle cites the stream's last citedBundles, as far as they were published within citedFor: a usual outage.
	citedBundles, citedFor = 3, 300 * time.Millisecond
	// Under a round trip of citedFrom it does not: asking again costs little, and the cites would be much of a small bundle.
	citedFrom = 20 * time.Millisecond
	// spreadTrips is how many round trips a head is given to reach everybody before a bundle needlessly cites it.
	spreadTrips = 6
	// In a calm channel, up to looseCount messages within looseMemory are passed on as they are. More is a burst.
	looseCount, looseMemory = 8, 250 * time.Millisecond
)

// The pool.
const (
	// maxPooled and maxPoolBytes bound the pool: a few seconds of the fastest stream.
	maxPooled, maxPoolBytes = 4096, 2 << 20
	// maxPartial bounds the messages of which only some fragments have come.
	maxPartial = 64
	// A message that cannot be published is dropped after keepTrips round trips, and leastKeep, unless it comes again.
	keepTrips, leastKeep = 16, time.Second
	// leastWindow is the credit of an author however many there are.
	leastWindow = 2 << 10
	// An author with backlogged messages in the pool competes for the stream.
	backlogged = 4
)

// The brake. Rates are bytes a second, with overhead counted for each bundle.
const (
	// overhead is what a bundle costs members in headers, as bytes of messages. It makes a slow stream's bundles rare.
	overhead = 1500
	// A stream may start at startRate, twice that of 300 short messages a second. It is never held under leastRate.
	startRate, leastRate = 160_000, 12_000
	// The stream is late if it reaches the quickest third of the authors after lateBase and lateTrips round trips.
	lateBase, lateTrips = 400 * time.Millisecond, 5
	// The rate moves by these factors, once in brakeEvery and a round trip at most. It surges only while no queue shows.
	backOff, probe, surge = 0.8, 1.2, 1.6
	brakeEvery            = 250 * time.Millisecond
	// deliveryMemory is the time over which the rate of delivery is measured: several repairs of a gap.
	deliveryMemory = 2 * time.Second
	// maxSamples bounds the delays that one move of the brake goes by, and maxHistory the bundles that they are measured on.
	maxSamples, maxHistory = 64, 256
)
