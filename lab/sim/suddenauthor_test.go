package sim

import (
	"os"
	"strings"
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// On this seed the members use the mesh, and no keeper carries the stream in its first eight seconds.
func TestASeedInWhichABusyAuthorsFirstSecondsAreLate(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../scenarios/upload-after-a-pause.toml")
	if err != nil {
		t.Fatal(err)
	}
	rep := simulate(t, Options{MockCiphers: true}, strings.Replace(string(text), "seed = 4", "seed = 31", 1))
	if rep.Broken() {
		t.Errorf("%+v", rep.Promises)
	}
	wait := rep.Channels[0].WaitMS.P99
	unmet.Bound(t, wait <= 700, "the p99 wait is %v ms, want at most 700", wait)
}
