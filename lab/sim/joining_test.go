package sim

import (
	"fmt"
	"testing"

	"kestrel.example/skein/lab/scenario"
)

// joiningCost returns the packets and the syncs that the mean member of a silent channel of 100 takes to join it.
func joiningCost(t *testing.T, keepers int) (packets, syncs int) {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `warmup = "60s"
		duration = "1s"
		participants = 100
		introducers = 1
		keepers = %[1]d
		channels = [{ members = 100, rate = 1.0, keepers = %[1]d }]`, keepers))
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRun(s, Options{Workers: 1, MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	advance(t, r, s.Start())
	for _, m := range r.members {
		packets, syncs = packets+int(m.packets), syncs+m.disk.Syncs()
	}
	t.Log(packets, "packets and", syncs, "syncs in all")
	return packets / len(r.members), syncs / len(r.members)
}

func TestAKeptChannelFindsNoLinksAheadOfAStream(t *testing.T) {
	t.Parallel()
	if packets, _ := joiningCost(t, 3); packets > 200 {
		t.Errorf("a member sent %d packets", packets)
	}
}

func TestAJoinerDoesNotStoreItsSettingsForEachNeighbour(t *testing.T) {
	t.Parallel()
	if _, syncs := joiningCost(t, 0); syncs > 100 {
		t.Errorf("a member made %d syncs", syncs)
	}
}
