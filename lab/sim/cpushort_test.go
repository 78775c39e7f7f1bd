package sim

import (
	"os"
	"testing"

	"kestrel.example/skein/internal/unmet"
)

func TestChannelThatIsShortOfCPUSettlesOnceTheLoadEnds(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../scenarios/short-of-cpu.toml")
	if err != nil {
		t.Fatal(err)
	}
	p := simulate(t, Options{MockCiphers: true}, string(text)).Promises
	if p.Duplicated+p.Reordered+p.Corrupted > 0 {
		t.Errorf("%+v", p)
	}
	unmet.Bound(t, p.Lost == 0, "%d pairs are lacking 150 s after the load, and none should be", p.Lost)
}
