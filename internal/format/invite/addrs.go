package invite

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
)

// MergeAddrs returns as many distinct addresses as an invite holds, in the order given.
func MergeAddrs(lists ...[]netip.AddrPort) []netip.AddrPort {
	var merged []netip.AddrPort
	for _, addr := range slices.Concat(lists...) {
		if addr = wire.Unmap(addr); hosts.Dialable(addr) && len(merged) < MaxAddrs && !slices.Contains(merged, addr) {
			merged = append(merged, addr)
		}
	}
	return merged
}
