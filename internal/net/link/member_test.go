package link

import (
	"math"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestIDsShareAKeyWhateverTheirFolders(t *testing.T) {
	keys := Derive(Secure{}, wire.Secret{1})
	base := keys.Member(wire.Key{1}, 7, 0)
	for number := range math.MaxUint16 + 1 {
		own, other := keys.Member(wire.Key{1}, 7, Folder(number)), keys.Member(wire.Key{2, byte(number), byte(number >> 8)}, 7, Folder(number))
		if !own.SharesKey(base) || other.SharesKey(base) {
			t.Fatalf("folder %d: its own key gives %v, and another %v", number, own.SharesKey(base), other.SharesKey(base))
		}
	}
}

// A member chooses its device freely. If that entered an ID by a sum, it could aim for 16 more bits of another's.
func TestDevicesGiveUnrelatedIDs(t *testing.T) {
	keys := Derive(Secure{}, wire.Secret{1})
	steps := map[MemberID]bool{}
	for key := range byte(100) {
		first, second := keys.Member(wire.Key{key}, 1, 0), keys.Member(wire.Key{key}, 2, 0)
		if steps[first^second] || steps[first-second] || second.SharesKey(first) {
			t.Fatalf("the IDs of two devices are related: %x and %x", first, second)
		}
		steps[first^second], steps[first-second] = true, true
	}
}
