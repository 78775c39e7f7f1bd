package skein

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/base/mono"
)

func TestTallyKeepsEveryHeavyAuthorAndNeverOverstates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tally tally
		exact, total := map[Key]uint64{}, uint64(0)
		for range rapid.IntRange(1, 400).Draw(t, "messages") {
			key, size := Key{rapid.Byte().Draw(t, "author")}, rapid.IntRange(0, MaxPayload).Draw(t, "size")
			tally.add(key, size)
			exact[key] += uint64(size + messageOverhead)
			total += uint64(size + messageOverhead)
		}
		for key, bytes := range exact {
			at := slices.IndexFunc(tally.authors, func(a tallied) bool { return a.Key == key })
			if at < 0 && bytes > total/talliedAuthors || at >= 0 && tally.authors[at].Bytes > bytes {
				t.Fatalf("an author of %d bytes in %d is at %d of %v", bytes, total, at, tally.authors)
			}
		}
		if left := tally.top(mono.Time(0).Add(9 * tallyHalfLife)); len(left) > 0 {
			t.Fatalf("nine halvings of under 512 messages leave %v", left)
		}
	})
}
