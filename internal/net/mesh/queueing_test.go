package mesh

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

func TestAPhoneInManyChannelsSendsFewHellosWhileItsPacketsQueue(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		groups    byte
		trip, age time.Duration
		want      int
	}{
		"a queue":      {100, time.Second, 0, 8},
		"no queue":     {100, 100 * time.Millisecond, 0, 100},
		"an old queue": {100, time.Second, time.Minute, 100},
		"few channels": {16, time.Second, 0, 16},
	} {
		sent := addressees{}
		n := sent.node()
		for i := range c.groups {
			n.Join(1, wire.Secret{i}, Seeds{}, nil)
		}
		n.rtt, n.rttAt = c.trip, mono.Time(1).Add(-c.age)
		for i, g := range n.groups {
			g.dial(mono.Time(time.Second), link.Contact{ID: 1, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), 1)}, intent{rounds: 1})
		}
		if n.Flush(); len(sent) != c.want {
			t.Errorf("%s: %d were dialled, want %d", name, len(sent), c.want)
		}
	}
}
