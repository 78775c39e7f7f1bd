package past

// The search for an earlier try of a post goes back over at least ReachedPosts, unless those fill more than reachedFiles segments
// and ledgers. That is about five minutes of the busiest channel, whose filters fit a store's caches.
const ReachedPosts, reachedFiles = 100_000, 32

// Reach counts what one such search has taken in, from the newest file back.
type Reach struct{ posts, files int }

// Takes reports whether the search goes on to a file with so many posts.
func (r *Reach) Takes(posts int) bool {
	room := r.posts < ReachedPosts && r.files < reachedFiles
	r.posts, r.files = r.posts+posts, r.files+1
	return room
}

// Through goes on through the ledgers, and returns a height above the first that it does not take, or 0.
func (r *Reach) Through(p *Past) uint64 {
	for i := len(p.Ledgers) - 1; i >= 0; i-- {
		if l := p.Ledgers[i]; !r.Takes(l.Posts) {
			return l.High + 1
		}
	}
	return 0
}
