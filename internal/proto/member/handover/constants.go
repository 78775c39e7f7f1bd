package handover

import "time"

// Handing over. A timeout is timeoutTrips round trips.
const (
	timeoutTrips = 1.5
	// firstWindow is the credit before a carrier has given one, in bytes.
	firstWindow = 8 << 10
	// Only while less than spareWindow bytes await their answers do messages go in several copies. A backlog
	// gains nothing from them.
	spareWindow = 16 << 10
	// From manyMembers on, the reserve gets first copies too. They then add under 2% to the channel's bytes.
	manyMembers = 100
	// From veryMany on, a carrier that loses packets gets mostCopies. With three, one message in 250 would wait for a resend.
	veryMany, mostCopies = 1000, 4
	// After quietTries with no answer the roster is in doubt, and only the oldest message is sent again.
	quietTries = 3
	// longestResend bounds the backoff, in timeouts.
	longestResend = 16
)

// Giving up on a crew.
const (
	// A crew has failed after silentTimeouts with no answer, which is five tries, and at least leastPatience.
	silentTimeouts = 7
	leastPatience  = 400 * time.Millisecond
	// longestPatience bounds the wait for a crew, whatever it promises, and for a turn to publish alone.
	longestPatience = 30 * time.Second
	// jamPatience takes its place in an overload.
	jamPatience = 2 * time.Minute
	// catchUpPatience bounds the wait of an author that is behind for a carrier that answers.
	catchUpPatience = 10 * time.Minute
)

// Publishing alone.
const (
	// A member publishes at most maxPacked messages in one bundle, of maxPackedBytes and maxPackedDeps.
	maxPacked, maxPackedBytes, maxPackedDeps = 128, 16 << 10, 256
	// Relaying a bundle costs each member about soloCost times its size, up to that of a bundle that is striped.
	soloCost, largestSolo = 3, 2000
	// fallbackRate is the bytes a second that a channel with a crew spends on such bundles: about ten of them.
	// One with no crew spends up to its members' uplinks, and at least crewlessRate.
	fallbackRate, crewlessRate = 10_000, 60_000
	// soloMemory is how long they count.
	soloMemory = 500 * time.Millisecond
	// Messages too large to carry are frequent if they come within largeTrips round trips of each other.
	largeTrips = 4
	// logWait is how long a message that was published alone gets to reach the log, before it is published again.
	logWait = 3 * time.Second
)

// growthPeriod is how often an author's queue is measured while the stream is full. Send is refused once it has
// grown in two periods in a row, which a burst or a paste does not make it do.
const growthPeriod = 5 * time.Second
