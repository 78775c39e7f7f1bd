package ranked_test

import (
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/base/ranked"
)

type item struct {
	ranked.Place
	rank   int
	queued bool
}

func (a *item) Before(b *item) bool { return a.rank < b.rank }

func TestFirstItemIsTheLeastAfterAnyChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue ranked.Queue[*item]
		items := make([]item, 12)
		for range 100 {
			changed := &items[rapid.IntRange(0, len(items)-1).Draw(t, "item")]
			if changed.queued = rapid.Bool().Draw(t, "set"); changed.queued {
				changed.rank = rapid.IntRange(0, 20).Draw(t, "rank")
				queue.Set(changed)
			} else {
				queue.Remove(changed)
			}
			count := 0
			for i := range items {
				other := &items[i]
				if other.Ranked() != other.queued || other.queued && (other.Before(queue[0]) || !queue[0].queued) {
					t.Fatalf("item %d is %+v in a queue of %d", i, other, len(queue))
				}
				if other.queued {
					count++
				}
			}
			if len(queue) != count {
				t.Fatalf("the queue has %d items, not %d", len(queue), count)
			}
		}
	})
}
