package spread_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/spread"
)

func TestNeighboursAreCheckedOnceWhenAHeavyStreamStops(t *testing.T) {
	for name, c := range map[string]struct{ members, size, want int }{
		"a heavy stream": {2000, bundleBytes, 1}, "a light one": {2000, bundleBytes / 10, 0}, "a small channel": {200, bundleBytes, 0},
	} {
		r := ready(t)
		r.Set(r.now, spread.Setting{Members: c.members, Crewed: true})
		r.stream(10*time.Second, c.size)
		r.expect(name+", while it flows", r.rollCalls, 0, 0)
		r.wait(400 * time.Millisecond)
		r.expect(name+", just after it", r.rollCalls, c.want, c.want)
		r.wait(time.Minute)
		r.expect(name+", a minute later", r.rollCalls, c.want, c.want)
	}
}
