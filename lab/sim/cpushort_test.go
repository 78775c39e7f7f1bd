package sim

import (
	"os"
	"testing"
)

func TestChannelThatIsShortOfCPUSettlesOnceTheLoadEnds(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../scenarios/short-of-cpu.toml")
	if err != nil {
		t.Fatal(err)
	}
	p := simulate(t, Options{MockCiphers: true}, string(text)).Promises
	if p.Lost+p.Duplicated+p.Reordered+p.Corrupted > 0 {
		t.Errorf("%+v", p)
	}
}
