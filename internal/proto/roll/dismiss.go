package roll

import (
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// Dismiss replaces the absent names that were last reached at an address. It is for a server that its operator has given up.
func (k *Keeper) Dismiss(now mono.Time, addr netip.AddrPort) {
	var ids []link.MemberID
	for _, c := range k.Absent() {
		if c.Addr == addr {
			ids = append(ids, c.ID)
		}
	}
	k.replace(now, ids)
}
