package store

import (
	"iter"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/postindex"
)

// This file keeps the index of posts (package postindex) in step with the log, and looks posts up in it. Its tables cover the
// oldest sealed segments without a break. The segments after them are searched one by one, so an answer is exact whatever
// state the index is in. A table that is missing or bad costs only time.

const (
	// The sealed segments after the tables are added once they have unindexedPosts, or are unindexedSegments. Until then
	// their filters fit the store's search caches.
	unindexedPosts, unindexedSegments = 64 << 10, 32
	// One merge adds about maxAddedPosts at most, whose rows take 2 MB of memory.
	maxAddedPosts = 256 << 10
	// Open builds the index itself if that is behind by openBacklog times those bounds, as in a folder of an earlier release.
	openBacklog = 4
)

// postIndex is a store's part in the index.
type postIndex struct {
	// tables is in the order of the log, and lastNumber is the greatest number that a table may have had.
	tables     []postindex.Table
	lastNumber uint64
	// merge is the one under way, or nil.
	merge *postindex.Merge
	// failedAt is the number of the last sealed segment when a merge last failed. The next merge waits for a further one.
	failedAt uint64
	// duePosts is unindexedPosts, which tests lower.
	duePosts int
}

// IndexStep takes a merge further. It is no part of a commit, so no send waits for it.
type IndexStep struct {
	merge *postindex.Merge
	dir   framed.Dir
	err   error
}

// Run writes and syncs. Any goroutine may call it, beside the store's calls and commits.
func (step *IndexStep) Run() { step.err = step.merge.Step(step.dir) }

// BeginIndexing returns the next step, or nil if none is due or a commit has other work to do first. No commit may be running.
// Until FinishIndexing the store must not be deleted, and it puts off the work that changes sealed segments.
func (s *Store) BeginIndexing() *IndexStep {
	if s.maintenanceDue || len(s.retention.unwritten) > 0 {
		return nil
	}
	step := s.planIndexing()
	if step != nil {
		s.frozen++
	}
	return step
}

// FinishIndexing takes a step that has run. A commit must come before the next.
func (s *Store) FinishIndexing(step *IndexStep) {
	s.takeStep(step)
	s.Thaw()
}

func (x *postIndex) has(number uint64) bool {
	return slices.ContainsFunc(x.tables, func(t postindex.Table) bool { return t.Number == number })
}

func (x *postIndex) bytes() (total int64) {
	for i := range x.tables {
		total += x.tables[i].Bytes()
	}
	return total
}

// indexed returns how many of the first segments the tables cover.
func (s *Store) indexed() int {
	if len(s.posts.tables) == 0 {
		return 0
	}
	return s.rank(max(s.posts.tables[len(s.posts.tables)-1].Last+1, s.segments[0].Number))
}

// loadPostIndex takes the tables that describe this log. A crash can leave tables that a later one replaces, and a cut after
// damage can leave those of segments whose numbers have been used again.
func (s *Store) loadPostIndex(names []string) {
	var found []postindex.Table
	for _, name := range names {
		number, numbered := segmentNumber(name)
		if !numbered || path.Ext(name) != postindex.Suffix {
			continue
		}
		s.posts.lastNumber = max(s.posts.lastNumber, number)
		t, err := postindex.Load(s.files(), number)
		if err == nil && t.Last >= s.segments[0].Number && s.rank(t.Last) < s.sealed && s.segments[s.rank(t.Last)].End.Chain == t.Chain {
			found = append(slices.DeleteFunc(found, func(older postindex.Table) bool { return older.Last >= t.First }), t)
		}
	}
	for _, t := range found {
		follows := len(s.posts.tables) == 0 || t.SharesSalt(&s.posts.tables[0])
		if follows && t.First <= s.segments[s.indexed()].Number {
			s.posts.tables = append(s.posts.tables, t)
		}
	}
}

// catchUpPostIndex builds the index if it is far behind, since reads would be slow until then. It syncs, so only Open may call it.
func (s *Store) catchUpPostIndex() {
	for s.posts.merge != nil || s.mergeDue(openBacklog) {
		step := s.planIndexing()
		if step == nil {
			return
		}
		step.Run()
		s.takeStep(step)
		s.obsolete = slices.DeleteFunc(s.obsolete, func(name string) bool { // or the replaced tables would pile up
			return path.Ext(name) == postindex.Suffix && framed.Remove(s.fs, name) == nil
		})
	}
}

// mergeDue reports whether the sealed segments after the tables have reached some multiple of their bounds.
func (s *Store) mergeDue(times int) bool {
	unindexed, posts := s.segments[s.indexed():s.sealed], 0
	if s.options.NoPostIndex || len(unindexed) == 0 || unindexed[len(unindexed)-1].Number == s.posts.failedAt {
		return false
	}
	for _, g := range unindexed {
		if posts += g.Posts; posts >= times*s.posts.duePosts {
			return true
		}
	}
	return posts > 0 && len(unindexed) >= times*unindexedSegments
}

// indexStale reports whether trimming has left the oldest table half dead. Its room would otherwise count against a disk
// budget or a keeper's quota until enough new posts have come for a merge to reach it.
func (s *Store) indexStale() bool {
	if len(s.posts.tables) == 0 || s.sealed == 0 || s.segments[s.sealed-1].Number == s.posts.failedAt {
		return false
	}
	oldest, live := &s.posts.tables[0], 0
	if oldest.First >= s.segments[0].Number || oldest.Last < s.segments[0].Number {
		return false
	}
	for _, g := range s.segments[:s.rank(oldest.Last)+1] {
		live += g.Posts
	}
	return oldest.HalfTrimmed(live)
}

// PostIndexBytes returns the part of Bytes that the index of posts takes.
func (s *Store) PostIndexBytes() int64 { return s.posts.bytes() }

// IndexingDue reports whether a merge has a step to take. A disk that fails has more urgent work.
func (s *Store) IndexingDue() bool {
	return s.fault == nil && !s.lost && (s.posts.merge != nil || s.mergeDue(1) || s.indexStale())
}

// planIndexing returns the next step, or nil if none is due.
func (s *Store) planIndexing() *IndexStep {
	x := &s.posts
	if !s.IndexingDue() {
		return nil
	}
	if x.merge == nil {
		x.lastNumber++
		plan := postindex.Plan{Number: x.lastNumber, Salt: s.options.Salt, Tables: x.tables, Oldest: s.segments[0].Number, Stale: s.indexStale()}
		added := 0
		for _, g := range s.segments[:s.sealed] {
			plan.Posts = append(plan.Posts, g.Posts)
			if s.rank(g.Number) >= s.indexed() && added < maxAddedPosts {
				plan.Added, added = append(plan.Added, postindex.Segment{Summary: g.Summary, Indexed: g.table == nil && !g.lost}), added+g.Posts
			}
		}
		x.merge = postindex.NewMerge(plan)
	}
	return &IndexStep{merge: x.merge, dir: s.files()}
}

// takeStep takes the result of one. A merge that fails is no fault of the store's, since nothing is lost.
func (s *Store) takeStep(step *IndexStep) {
	x := &s.posts
	switch m := step.merge; {
	case m != x.merge: // it was given up while the step ran
		s.deleteMerge(m)
	case step.err != nil:
		s.giveUpMerge()
		if at := slices.IndexFunc(x.tables, func(t postindex.Table) bool { return t.Number == m.Unreadable }); at >= 0 && framed.BlamesBytes(step.err) {
			s.dropPostTables(at, len(x.tables))
		} else if s.sealed > 0 {
			x.failedAt = s.segments[s.sealed-1].Number
		}
	case m.Done:
		x.merge = nil
		s.dropPostTables(len(x.tables)-m.Replaces, len(x.tables))
		x.tables = append(x.tables, m.Table)
	}
	s.dropTrimmedTables()
}

// dropTrimmedTables drops those whose segments have all been trimmed.
func (s *Store) dropTrimmedTables() {
	for len(s.posts.tables) > 0 && s.posts.tables[0].Last < s.segments[0].Number {
		s.dropPostTables(0, 1)
	}
}

func (s *Store) deleteMerge(m *postindex.Merge) {
	s.deleteLater(m.Table.Number, postindex.Suffix, framed.Temporary(postindex.Suffix))
}

func (s *Store) giveUpMerge() {
	if s.posts.merge != nil {
		s.deleteMerge(s.posts.merge)
		s.posts.merge = nil
	}
}

// dropPostTables deletes the tables in [from, to), and gives up any merge, since that counts on them.
func (s *Store) dropPostTables(from, to int) {
	s.giveUpMerge()
	s.readCache().posts.Close()
	for _, t := range s.posts.tables[from:to] {
		s.deleteLater(t.Number, postindex.Suffix)
	}
	s.posts.tables = slices.Delete(s.posts.tables, from, to)
}

// segmentsWith yields, oldest first, the segments up to own that may hold another entry of a post than one that own holds.
func (s *Store) segmentsWith(post *wire.PostID, own *segment) iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		numbers, covered := s.lookUpPost(post, own.Number)
		slices.Sort(numbers)
		if at := slices.Index(numbers, own.Number); at >= 0 {
			numbers = slices.Delete(numbers, at, at+1)
		}
		for _, number := range slices.Compact(numbers) {
			if number >= s.segments[0].Number && number <= own.Number && !yield(s.segments[s.rank(number)]) {
				return
			}
		}
		for i := covered; i <= s.rank(own.Number); i++ {
			if !yield(s.segments[i]) {
				return
			}
		}
	}
}

// lookUpPost asks the tables that begin by some segment. It returns what they list, and how many of the first segments that covers.
// It stops at a table that it cannot read. If that is damaged, it is dropped with those after it, and they are built again.
func (s *Store) lookUpPost(post *wire.PostID, through uint64) (numbers []uint64, covered int) {
	tables := s.posts.tables
	for i := 0; i < len(tables) && tables[i].First <= through; i++ {
		more, err := s.readCache().posts.Find(s.files(), tables, i, post, numbers)
		if err != nil {
			if framed.Permanent(err) {
				s.dropPostTables(i, len(tables))
			}
			break
		}
		numbers, covered = more, s.rank(max(tables[i].Last+1, s.segments[0].Number))
	}
	return numbers, covered
}
