package skein_test

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

// fixedAnswer is a DNS that gives these addresses for every name, or says that there is no such name.
type fixedAnswer []netip.Addr

func (a fixedAnswer) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if len(a) == 0 {
		return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	return a, nil
}

func TestAnAdvertisedNameThatHasLapsedStopsOnlyTheFirstStart(t *testing.T) {
	t.Parallel()
	for _, lapsed := range []fixedAnswer{{}, {netip.IPv4Unspecified()}} {
		dir := t.TempDir()
		options := rig.With(skein.Options{Advertise: "meet.test:9"}, rig.Hooks{Resolver: &lapsed})
		if _, err := skein.Open(dir, options); err == nil || !strings.Contains(err.Error(), "meet.test") {
			t.Errorf("with the answer %v, the first start gives %v", lapsed, err)
		}
		Check(Open(t, dir, skein.Options{}).Close())
		if _, public := Open(t, dir, options).PublicAddr(); public {
			t.Errorf("with the answer %v, the node counts as public", lapsed)
		}
	}
}
