package skein

import (
	"context"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// owedWait is how long a call waits for others to have the records and the subscription that this node owes them.
const owedWait = 10 * time.Second

// awaitRecords reports whether others soon have the records that this node has signed. Unless it is patient, it waits only
// while somebody is in reach.
func (c *Channel) awaitRecords(ctx context.Context, patient bool) bool {
	return c.awaitPaid(ctx, patient, func() int { return c.inner.Settings().OwedRecords })
}

// awaitOwed ends a Sync. Messages have a wait of their own there.
func (c *Channel) awaitOwed(ctx context.Context) { c.awaitPaid(ctx, false, c.inner.OwedBesideOutbox) }

func (c *Channel) awaitPaid(ctx context.Context, patient bool, owed func() int) (paid bool) {
	for until := time.Now().Add(owedWait); ; {
		var changed <-chan struct{}
		_ = c.with(func(mono.Time) error {
			if paid = owed() == 0; !paid && c.inner.Awake() && (patient || c.inner.ReachesOthers()) {
				changed = c.changed.next()
			}
			return nil
		})
		if changed == nil {
			return paid
		}
		turn, cancel := context.WithDeadline(ctx, until)
		err := c.await(turn, changed)
		if cancel(); err != nil {
			return false
		}
	}
}
