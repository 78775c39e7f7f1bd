package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/feed/preview"
)

// One keeper hears only Bob, so it misses a redaction that the other two keep. Each has that part in turn, since only one counts for him.
func TestASummaryLeavesOutAMessageWhoseRedactionOneKeeperLacks(t *testing.T) {
	t.Parallel()
	for seat := range 3 {
		w := newOwnedWorld(t)
		bob := w.sleeper()
		rude, lagging := w.mod.keep("rude"), w.keepers[seat]
		w.mod.keep("fine")
		w.run(time.Second)
		w.hold = func(p packet) bool { return p.to == lagging.addr && p.from != bob.phone.addr }
		w.redact(w.mod.Bundle(rude))
		w.run(time.Second)
		var summary *preview.Reply
		bob.Preview(w.now, preview.Request{Span: preview.Summary, Limit: 1}, func(page *preview.Reply, err error) { summary = must(page, err) })
		w.within(5*time.Second, "the summary", func() bool { return summary != nil })
		if summary.New != 1 {
			t.Errorf("while keeper %d lags, the summary counts %d new messages", seat, summary.New)
		}
	}
}
