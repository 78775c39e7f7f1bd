package reconcile

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
)

const (
	// The first comparison covers firstSpans ranges under a gap, from firstSpan heights, each four times the last.
	// Further ones are at most widestSpan heights each, so that neither side scans much for one frame.
	firstSpans, firstSpan, widestSpan = 4, 4, 1024
	// maxScanned is how many IDs are read to answer one frame.
	maxScanned = 1 << 15
	// firstPages is how many packets the first reply may take. It doubles with each reply that fills it.
	firstPages = 2
	// maxSilences is after how many unanswered comparisons in a row a neighbour is given up.
	maxSilences = 5
	// While other neighbours wait their turn, a session ends when no history has come for idleTimeouts of its link's
	// timeouts, or after longestTurn.
	idleTimeouts, longestTurn = 8, 30 * time.Second
	// recentClaims is how many neighbours vote on how far the channel has come.
	recentClaims = 7
	// maxPending bounds the spans of one session, which a neighbour's verdicts could multiply.
	maxPending = 1024
)

const (
	// watched is how many neighbours a member watches, and eagerlyWatched how many while it catches up. Two random
	// choices for each member make a connected graph.
	watched, eagerlyWatched = 2, 16
	// Under calmRate changes a second, measured over changeMemory, a small set of links is all told promptly: it costs
	// little, and many neighbours in such a channel are asleep.
	calmRate, changeMemory = 0.3, 10 * time.Second
	// Heads must stay as they are for leastLull before they are compared. By then a bundle that is spreading has
	// reached the neighbours. Over livelyRate changes a second, that is lullGaps usual gaps, up to mostLull.
	leastLull, mostLull, livelyRate, lullGaps = 250 * time.Millisecond, 600 * time.Millisecond, 2, 4
	// While the heads change over restlessRate times a second, only the highest is named: the next bundle cites the
	// others, and a stream that starts would otherwise send every new link a long list. All are named after a lull.
	restlessRate = 1
	// period is how often a watched link is told while the heads keep changing, and slowPeriod any other.
	period, slowPeriod = time.Second, 30 * time.Second
	// A node that lags leaves a period and lagPeriods times its lag between the summaries on a link.
	lagPeriods = 8
	// A summary is repeated promptTries times a timeout apart, then twice as rarely each time up to longestRetry.
	promptTries, longestRetry = 3, time.Minute
)

// wasteLimit is the IDs a second that may be listed although they were known, about 32 kbit/s. A session counts for
// sessionCost. So a member that is stuck does not add to the load that holds it up.
var wasteLimit = flow.Limit{Rate: 200, Burst: 400}

const sessionCost = 40

// scanLimit is the IDs a second that are read for one neighbour: several times what the fastest catch-up lists.
var scanLimit = flow.Limit{Rate: 100_000, Burst: 200_000}
