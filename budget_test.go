package skein_test

import (
	"strings"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

func TestConfirmedMessagesInOutboxFilesCostABudgetNoHistory(t *testing.T) {
	t.Parallel()
	const budget, count = 1 << 20, 48
	ann := Found(t)
	Join(t, ann.Invite())
	Check(ann.Node.SetDiskBudget(budget))
	for range count {
		ann.Say(strings.Repeat(".", 8<<10))
		ann.Confirm()
	}
	if bytes := ann.Node.Status().DiskBytes; bytes > budget || ann.Start().Index > 0 {
		t.Fatalf("384 KiB of messages take %d bytes, and %d were trimmed", bytes, ann.Start().Index)
	}
}
