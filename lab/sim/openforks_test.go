package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/unmet"
)

// Nothing that Bob has names the first question, and he sees the same as if Carol had been away and nobody had answered it.
func TestMemberFromNowGetsAnIndirectAncestorOfACopiedFoldersMessage(t *testing.T) {
	t.Parallel()
	bob, dave, questions := datedFork(t, 2, 1, cut.MaxBursts+10)
	first := bob.has(questions[0])
	bob.stall(true) // no story's app may read an unmarked reorder
	remark := dave.remark()
	bob.story.within(2*time.Minute, "the remark is in his log", func() bool { return bob.channel.Holds(remark) })
	entry, err := bob.channel.Get(questions[0])
	bob.story.expect(err == nil, "so is the question: %v", err)
	unmet.Bound(t, first || entry.Late, "the question came before the thanks: %v; it is marked late: %v", first, entry.Late)
}
