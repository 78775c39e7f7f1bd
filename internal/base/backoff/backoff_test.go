package backoff

import (
	"testing"
	"time"
)

func TestPausesDoubleUpToTheLimitAndStayThere(t *testing.T) {
	const first, limit = 100 * time.Millisecond, 30 * time.Second
	pause := first
	for times := range 100 {
		want := limit
		if times < 9 {
			want = first << times
		}
		if got := Doubled(first, times, limit); got != want || pause != want {
			t.Fatalf("after %d doublings, Doubled gives %v and Next %v, not %v", times, got, pause, want)
		}
		pause = Next(pause, limit)
	}
	if got := Doubled(first, -1, limit); got != first {
		t.Errorf("a negative count gives %v", got)
	}
}
