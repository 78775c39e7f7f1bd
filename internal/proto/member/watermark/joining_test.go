package watermark

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/store"
)

func TestAJoinThatAnOlderVersionHasNotDatedMayBeOfAnyAge(t *testing.T) {
	h := &Watermark{store: new(store.Store), settings: &folder.Settings{FromNow: true}}
	if got := h.SinceJoining(time.Unix(1e9, 0)); got != frame.LongestAgo {
		t.Fatalf("got %v", got)
	}
}
