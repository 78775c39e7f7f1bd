package branch

import "time"

// Crowd is from how many members a long branch rides, or is fetched at a set pace. Among fewer, that only delays the merge.
const Crowd = 64

// Riding.
const (
	// A branch of over longestRide messages would take the stream about half a minute, so members fetch it.
	longestRide = 12_000
	// One of shortRide messages takes it a second or two.
	shortRide = 200
	// Riders take leastRide bytes a second, which adds about half to a stream at its peak. They take more if the branch, at usualMessage
	// bytes a message, would take over rideTime.
	leastRide, usualMessage, rideTime = 36_000, 300, 8 * time.Second
	// Another stream is about even if it has evenBundles of this one's dozen in a second.
	evenBundles = 3.5
	// A side gives up its own stream for one with outnumbered times as many messages.
	outnumbered = 3
	// A member leaves a bundle to the carrier for grace, and as long after each convoy: time for the carrier to link to the other side.
	// It does so for longestLeave at most, against a carrier that passes on anything else.
	grace, longestLeave = 2500 * time.Millisecond, time.Minute
	// The carrier seeks a guide from leastCiting hand-overs in a second that cite what it lacks, and another each guideEvery.
	leastCiting, guideEvery = 5, 400 * time.Millisecond
	// convoyLife is how long a convoy is served. Repair takes less.
	convoyLife = 1500 * time.Millisecond
	// maxConvoys bounds those that are kept.
	maxConvoys = 32
)

// Fetching.
const (
	// A branch is fetched at leastPace bundles a second, which is four times as fast as it grew, after a headStart.
	leastPace, headStart = 50, 200 * time.Millisecond
	// Small bundles come faster, up to leastMessages a second.
	leastMessages = 600
	// deferral is a little longer than the fetcher takes to ask again.
	deferral = 300 * time.Millisecond
	// A longer one takes fetchTime, or evenFetchTime if both sides fetch.
	fetchTime, evenFetchTime = 7 * time.Second, 11 * time.Second
)

// Releasing.
const (
	// The carrier goes by the last polled authors that it has heard from within pollMemory, and releases what all but
	// one in stragglers of them hold.
	polled, pollMemory, stragglers = 128, 1500 * time.Millisecond, 6
	// While it has enough answers, it leaves out those that are older than freshAnswer.
	freshAnswer = 250 * time.Millisecond
	// A branch is still coming for bulkMemory after a bundle of it that many more were to follow.
	bulkMemory = time.Second
	// If nothing has moved for patience, the carrier releases the branch all the same, since authors may be silent or stuck.
	// Others wait for lastResort, against a carrier that never cites it.
	patience, lastResort = 4 * time.Second, 10 * time.Second
)
