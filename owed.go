package skein

import (
	"context"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/engine"
)

// owedWait is how long a call waits for others to have the records and the subscription that this node owes them.
const owedWait = 10 * time.Second

// awaitRecords gives others the time to get the records that this node has signed. It reports false if the channel has keepers,
// and the records are still owed. It waits for keepers that do not answer only if it is patient.
func (c *Channel) awaitRecords(ctx context.Context, patient bool) bool {
	return c.awaitPaid(ctx, patient, func() int { return c.inner.Settings().OwedRecords }) || !query(c, (*engine.Channel).Visits)
}

// awaitOwed ends a Sync, in which messages have a wait of their own. Only keepers can take a subscription.
func (c *Channel) awaitOwed(ctx context.Context, basis Basis) {
	c.awaitPaid(ctx, false, func() int {
		if basis == ByKeepers {
			return c.inner.OwedBesideOutbox()
		}
		return c.inner.Settings().OwedRecords
	})
}

func (c *Channel) awaitPaid(ctx context.Context, patient bool, owed func() int) (paid bool) {
	for until := time.Now().Add(owedWait); ; {
		var changed <-chan struct{}
		_ = c.with(func(mono.Time) error {
			if paid = owed() == 0; !paid && c.inner.Awake() && (patient && c.inner.Visits() || c.inner.ReachesOthers()) {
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
