# After 100,000 posts a retry lacked `Repeat`, even in a whole log

- **How it showed** (a test of the store). A retry that came 200,000 posts after its first try was shown again. The busiest channel has 100,000 posts in six minutes of its peak.
- **Cause.** A read searched each segment's index in turn, so the search had to be bounded.
- **Fix.** [Merged tables](../index-of-posts.md#the-whole-log) say which segments may hold a post, and the search covers the whole log.
- **Tests.** `TestRepeatIsFoundAmongTheLastPostsHoweverLow`, whose last check was an expected failure, and those of `indexing_test.go`.
- **Left.** A trimmed first try is found only [as long as the member remembers it](../limits-that-were-bugs.md#a-limit-on-the-disk-forgets).
