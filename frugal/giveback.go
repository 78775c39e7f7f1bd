package frugal

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// calmPeriod is longer than a keeper remembers a session, so that a burst's sessions have ended once a whole one has passed.
const calmPeriod = 30 * time.Second

// GiveBackMemory returns free memory to the system after each burst of work, until ctx ends. By itself the runtime keeps room for
// as much garbage as the burst has allowed it, and gives that back over many minutes. A process that stays busy or idle is left alone.
func GiveBackMemory(ctx context.Context) {
	ticker := time.NewTicker(calmPeriod)
	defer ticker.Stop()
	for watch := (bursts{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if watch.haveEnded(naturalCollections()) {
			debug.FreeOSMemory()
		}
	}
}

// bursts tells their ends from the count of garbage collections.
type bursts struct{ lastPeriod, lastEnd uint64 }

// haveEnded takes the count at the end of a period. It is true for the first period without a collection after one with any.
func (b *bursts) haveEnded(collections uint64) bool {
	ended := collections == b.lastPeriod && collections > b.lastEnd
	if b.lastPeriod = collections; ended {
		b.lastEnd = collections
	}
	return ended
}

func naturalCollections() uint64 {
	sample := []metrics.Sample{{Name: "/gc/cycles/automatic:gc-cycles"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
