package election

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
)

// When a channel has a crew.
const (
	// From leastChannel members a crew saves something. From veryLarge it works in silence too, since a
	// burst would be over before so many members had their links back.
	leastChannel, veryLarge = 3, 1500
	// From leastPlanned members a channel names its crew and finds its links before any stream.
	leastPlanned = 14
	// A channel is busy from busyRate messages a second, which chance bursts of a channel with 10 do not reach. It stays
	// busy until it has been under calmRate, where bundles cost as much as solo messages, for busyHold.
	busyRate, calmRate, busyHold = 25, 16, 5 * time.Second
	// Messages are flowing while several come within burstMemory. With burstCount of them the channel is busy at once,
	// since every message that is flooded in a heavy stream costs three times as much as a carried one.
	burstMemory, burstCount = 100 * time.Millisecond, 9
	// From floodLoss a flood over four links misses many members, and a roster takes lossyTries times as long to spread.
	floodLoss, lossyTries = 0.4, 3
	// A stream has stopped after leastPause and four round trips without a bundle.
	leastPause = 400 * time.Millisecond
	// One of heavyRate messages a second has stalled after leastStall and stallTrips round trips.
	heavyRate, leastStall, stallTrips = 75, 100 * time.Millisecond, 3
	// hasteStep is how much sooner a member must stand for its roster to be the greater.
	hasteStep = 20 * time.Millisecond
	// A stream counts in full once leastBundles of it have come, so that a few large ones prove nothing.
	leastBundles = 24
	// busier is by what factor one stream must exceed another to win against a senior one.
	busier = 2.5
	// cutOffLimit is the longest that a member takes itself for cut off from a stream that goes on elsewhere.
	cutOffLimit = 10 * time.Minute
)

// A term or an epoch may be at most baseTerms, and termsPerHeight more for each height of the log. So a liar
// cannot name one that has no next.
const baseTerms, termsPerHeight = 1 << 16, 16

// Round trips.
const (
	// usualTrip stands in while there is no link. Under leastTrip, scheduling delays outweigh the network's.
	usualTrip, leastTrip = 100 * time.Millisecond, 10 * time.Millisecond
	// tripSamples is how many links give the median round trip.
	tripSamples = 9
)

// Notices.
const (
	// fanout is how many neighbours hear of a change first. That reaches all but one member in 400.
	fanout = 6
	// censusDelay gathers changes to the census, which come in bursts. After sweepDelay all other links are told.
	censusDelay, sweepDelay = 400 * time.Millisecond, 4 * time.Second
	// keptCensusDelay stands for both where the size hardly matters.
	keptCensusDelay = 10 * time.Second
	// recountAfter is the heights by which a channel with no crew must have grown for its members to be counted afresh.
	recountAfter = 256
	// noticeTries bounds the notices to a neighbour that does not answer, or keeps another roster.
	noticeTries = 7
)

// pushLimit is how many changes of roster a second are passed on at once. Any member can issue rosters.
var pushLimit = flow.Limit{Rate: 4, Burst: 4}

// The crew.
const (
	// A publisher beats beatsMissed times in a round trip, and a standby covers when it has missed so many in a
	// row: once in two minutes by chance, at 20% loss. Beats are leastBeat apart, and take at most beatShare of the uplink.
	beatsMissed = 6
	leastBeat   = 15 * time.Millisecond
	beatShare   = 0.02
	// In a very large channel, where a carrier's death sets the slowest waits, they are only quickerBeats as far apart.
	quickerBeats = 2.0 / 3
	// slowBeat is the time between reviews of the crew, and between beats when nothing is handed over.
	slowBeat = time.Second
	// settling is how long a new standby takes to get a carrier's links.
	settling = 1500 * time.Millisecond
	// A member takes another's place only if its cost is under margin times the other's: more than the error in a cost.
	margin = 0.75
	// seedBytes is what a carrier uploads for one bundle at peakRate messages a second, which a silent channel plans for.
	seedBytes, peakRate = 20_000, 300
	// In a burst of three times that rate it uploads burstUpload bytes a second. An uplink under ampleUplink is judged by
	// the share of time that such a burst leaves idle, down to leastIdle.
	burstUpload, ampleUplink, leastIdle = 510_000, 700_000, 0.1
	// Each change of carrier within turnoverMemory doubles the time that the next one gets, up to maxDoublings times.
	turnoverMemory, maxDoublings = 30 * time.Second, 4
	// A downlink's fastest rate is taken over intakeRun packets, in a second with at least leastIntake bytes of them.
	// Up to roomy of that rate, it has room for a burst.
	intakeRun, leastIntake = 4, 50_000
	roomy                  = 0.3
	// Up to maxFormers carriers that were replaced are remembered, for formerMemory.
	maxFormers, formerMemory = 4, 10 * time.Minute
)
