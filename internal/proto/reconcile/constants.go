package reconcile

import (
	"time"

	"kestrel.example/skein/internal/proto/flow"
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

// scanLimit is the IDs a second that are read for one neighbour: several times what the fastest catch-up lists.
var scanLimit = flow.Limit{Rate: 100_000, Burst: 200_000}
