package past

// The search for a trimmed try of a post goes back over at least ReachedPosts, unless those fill more than reachedLedgers.
// That is about five minutes of the busiest channel, whose filters fit a store's caches.
const ReachedPosts, reachedLedgers = 100_000, 32

// Reach returns a height above the newest ledger that such a search leaves out, or 0.
func (p *Past) Reach() uint64 {
	posts := 0
	for i := len(p.Ledgers) - 1; i >= 0; i-- {
		if posts >= ReachedPosts || len(p.Ledgers)-i > reachedLedgers {
			return p.Ledgers[i].High + 1
		}
		posts += p.Ledgers[i].Posts
	}
	return 0
}
