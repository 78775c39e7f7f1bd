package engine

// Counters count what a channel has done since its node started.
type Counters struct {
	// Bundles delivered, and those that this member published.
	Delivered, Published uint64
	// Bundles that came only after a request.
	Repaired uint64
	// Requests sent, and the bytes of pieces sent in answer to others'.
	Requests, RepairBytes, HistoryBytes uint64
	// Bytes of new bundles and of summaries sent.
	SpreadBytes, SummaryBytes uint64
	// Messages handed to a crew, and those that their author had to publish after all.
	Handed, Fallbacks uint64
	// Rosters heard of or issued.
	Rosters uint64
	// Parked bundles dropped for want of room. They are fetched again.
	Evicted uint64
	// Frames and bundles that were malformed or badly signed.
	Rejected uint64
	// Requests and hints ignored because a link was over its quota.
	OverQuota uint64
	// Messages turned away for now, because their author was over its limit.
	Throttled uint64
	// Saved messages that were lost before confirmation, because every copy on disk was damaged. If the outbox is gone
	// and so is its last note of what it held, this is a lower bound.
	OutboxLost uint64
}

// allCounters adds the parts' counts to the channel's own.
func (c *Channel) allCounters() Counters {
	sum, spread := c.counters, c.spreader.Counters
	sum.Requests, sum.RepairBytes, sum.HistoryBytes = c.fetcher.Requests, c.server.RepairBytes, c.server.HistoryBytes
	sum.SpreadBytes, sum.SummaryBytes = spread.Bytes, c.reconciler.Bytes+c.syncer.Bytes
	sum.Handed, sum.Fallbacks = c.handover.Handed, c.handover.Fallbacks
	sum.Rosters, sum.Evicted = c.election.Rosters, c.graph.Evicted
	sum.Rejected += spread.Rejected + c.fetcher.Rejected
	sum.OverQuota += spread.OverQuota + c.fetcher.OverQuota + c.server.OverQuota + c.reconciler.OverQuota
	return sum
}
