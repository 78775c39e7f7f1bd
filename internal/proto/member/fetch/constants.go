package fetch

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/proto/shared/pace"
)

const (
	// hintBytes is the memory that the unproven hints and pieces of one link may take: several of the largest
	// bundles. A want counts for wantBytes, so that there are at most 256.
	hintBytes, wantBytes = 512 << 10, 2 << 10
	// maxListed is how many bundles one link may add to the queue: twice what a 30 Mbit/s line has on its way,
	// if each holds one short message. All links together may add twice as many.
	maxListed = 8192
	// listedAhead is how many bundles, beyond twice those on their way, are listed before they are asked for.
	listedAhead = 256
	// maxHolders is how many holders of one bundle are remembered.
	maxHolders = 4

	// spuriousShare is the share of bundles for which a request may prove needless, since the rest of the pieces
	// came by themselves. The wait before a request settles at the quantile that gives it.
	spuriousShare = 0.04
	// maxLive is how many live requests are out at once. Further wants join the queue, which goes lowest first.
	maxLive = 32
	// hedgedPieces is the most pieces that are asked of two neighbours at once.
	hedgedPieces = 3
	// sampled is how many neighbours are drawn as candidates for a live request, beside the known holders.
	sampled = 4
	// stragglerSilences is after how many silences history that others wait for is asked for as a live gap.
	stragglerSilences = 2
	// hintSilences is how many unanswered requests a bundle that nothing waits for is worth. If it exists,
	// a summary names it again.
	hintSilences = 6
	// enclosedAnswers is how often a message that is needed is left to its packed bundle, before it is fetched alone.
	enclosedAnswers = 2
	// Unanswered requests are at least the want's age over heldPatience apart if a neighbour seems to hold it, which
	// bounds how long a member stays stuck after the network recovers. Otherwise that is unheldPatience.
	heldPatience, unheldPatience, longestBackoff = 64, 4, time.Minute
	// rescanEvery is how often the queue is looked through while there is a ceiling.
	rescanEvery = 100 * time.Millisecond
	// reviewEvery is how often the front of the queue is checked for bundles that have lost their sources.
	reviewEvery, reviewed = time.Second, 256

	// A link's window starts at firstWindow bytes, which a 32 kbit/s line carries in 2 s, and stays within the others.
	firstWindow, leastWindow, mostWindow = 8 * piece.MaxLen, 2 * piece.MaxLen, 4 << 20
	// One request takes requestShare of a window while others wait, and else half, so that a large bundle is no burst.
	// But it may always have usualPieces, so that a bundle of a busy channel takes one round trip.
	requestShare, usualPieces = 0.25, 16
	// refills is how often in a round trip a large window is topped up. Larger steps would overflow a short queue.
	refills = 32
	// bulkBytes is what a phone may send in two seconds.
	bulkBytes = 2 * pace.Allowance
	// turnBytes is how much one channel asks of a neighbour while others wait. A small backlog then takes one turn and one commit.
	turnBytes = 16 * piece.MaxLen
	// mostUntried is how many links that have never answered are asked for history at once.
	mostUntried = 8
	// queueTarget is the queueing delay, beyond jitter, that a catch-up keeps up. It keeps the bottleneck busy
	// through a lost request, and is added to the wait of live messages that share it.
	// That is the target of a link whose window is evenWindow.
	queueTarget, evenWindow = 50 * time.Millisecond, 32 * piece.MaxLen
	// An answer of which one piece in overflowShare arrives was too long for the path.
	overflowShare = 3
	// deadStrikes is after how many timeouts in a row a link no longer counts as a source of what it has listed.
	deadStrikes = 5
	// pardonAfter is when such a link gets one more try, if it lists something.
	pardonAfter = 5 * time.Second

	// A channel that catches up weighs one for each height that it lacks, up to the pieces of a first window. Another may
	// begin while all weigh less than leastLoad, or than the answers of the last loadTrips round trips: two short catch-ups.
	heaviest, leastLoad, loadTrips = firstWindow / piece.MaxLen, 3 * heaviest, 6
	// tripLife is how long the least round trip is remembered.
	tripLife = time.Minute
	// A channel gives up its permit after turnTrips round trips, and no less than leastTurn, if another waits.
	turnTrips, leastTurn = 10, 2 * time.Second
	// Each height that a channel lacks, up to longestLack, counts as if it had begun to wait lackRank later.
	lackRank, longestLack = time.Second, 60
	// For talkMemory after a bundle has come unasked, a small gap goes before those of silent channels.
	talkMemory = 30 * time.Second

	// Signatures of history are checked batchSignatures at a time, which takes about 10 ms, or after batchWait.
	batchSignatures, batchWait = 600, 40 * time.Millisecond
	// No more is asked for while mostUnchecked bytes wait for that.
	mostUnchecked = 1 << 20

	// offerEvery gathers the offers of fetched history, so that each packet holds several.
	offerEvery = 60 * time.Millisecond
	// offered is how many neighbours get each offer. The few members that get none come upon a cite.
	offered = 5

	// For swappingFor after an offer, only one request in inOrder to a source is for the lowest want.
	swappingFor, inOrder = 2 * time.Second, 8

	// maxDeferred is how many requests for bundles that are not here yet a server keeps.
	maxDeferred = 128
	// For remindWithin after such a request has lapsed, its sender is still told when the bundle comes.
	remindWithin = 8 * time.Second
	// maxPatience bounds how long an asker can have its answer wait in the scheduler.
	maxPatience = 4 * time.Second
)

// requestBudget limits the live requests a second that bring nothing, for the wants that one link has caused.
// Retries get only half of the burst, so that new gaps are still asked for while old ones go unanswered.
var requestBudget = flow.Limit{Rate: 20, Burst: 60}

// retryBudget is what a member's live retries draw on. One takes retryCost, and each live want that is answered
// gives back 1, so they add at most a quarter to what succeeds. Without half of the burst no request is sent twice.
// Without any, a retry joins the queue, whose windows follow the load.
var retryBudget = flow.Limit{Rate: 20, Burst: 80}

const retryCost = 4

// liveShare is the bytes a second that one neighbour is sent ahead of relaying: a whole stream. Beyond it a
// neighbour ranks with history, so one that asks for everything takes little from live traffic. An only neighbour
// takes it from nobody.
var liveShare = flow.Limit{Rate: 80_000, Burst: 96 << 10}
