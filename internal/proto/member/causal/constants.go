package causal

const (
	// maxBytes and maxMessages bound what one channel parks: 100 s of the busiest channel.
	maxBytes, maxMessages = 16 << 20, 30_000
	// bundleCost and messageCost are the bytes that a parked bundle takes beyond its encoding.
	bundleCost, messageCost = 300, 56
	// A catch-up waits for its stragglers once fullShare of the buffer is taken. The rest is for the requests that
	// are out by then. But it may always have historyShare, however much of the live stream is parked.
	fullShare, historyShare = 0.8, 0.25
	// lateShare is how full the buffer may be while bundles that could be delivered are kept in it.
	lateShare = 0.7
	// maxWatched is how many cites of one bundle are waited for at a time, so that one message cannot set off
	// hundreds of requests.
	maxWatched = 8
	// maxFailures is how many refusals in a row end a Retry, since a full disk refuses every bundle.
	maxFailures = 4
)
