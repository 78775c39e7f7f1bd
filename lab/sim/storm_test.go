package sim

import (
	"testing"

	"kestrel.example/skein/lab/scenario"
)

// With a standing crew each member would seek about 40 links, and send over 500 packets in this time. With a few links it would send 200.
func TestJoiningAVeryLargeKeptChannelTakesFewPackets(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`warmup = "24s"
		duration = "1s"
		participants = 1800
		introducers = 1
		keepers = 3
		channels = [{ members = 1800, rate = 1.0, keepers = 3 }]`))
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRun(s, Options{Workers: 2, MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	advance(t, r, s.Start())
	packets := 0
	for _, m := range r.members {
		packets += int(m.packets)
	}
	if packets /= len(r.members); packets > 100 {
		t.Errorf("the mean member sent %d packets", packets)
	}
}
