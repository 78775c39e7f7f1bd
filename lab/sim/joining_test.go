package sim

import (
	"testing"

	"kestrel.example/skein/lab/scenario"
)

func TestJoiningAKeptChannelTakesFewPacketsAndSyncs(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`warmup = "60s"
		duration = "1s"
		participants = 100
		introducers = 1
		keepers = 3
		channels = [{ members = 100, rate = 1.0, keepers = 3 }]`))
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRun(s, Options{Workers: 1, MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	advance(t, r, s.Start())
	packets, syncs := 0, 0
	for _, m := range r.members {
		packets, syncs = packets+int(m.packets), syncs+m.disk.Syncs()
	}
	if packets, syncs = packets/len(r.members), syncs/len(r.members); packets > 200 || syncs > 55 {
		t.Errorf("the mean member sent %d packets, and made %d syncs", packets, syncs)
	}
}
