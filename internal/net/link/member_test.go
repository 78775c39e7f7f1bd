package link

import (
	"math"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestIDsShareAKeyWhateverTheirFolders(t *testing.T) {
	keys := Derive(Secure{}, wire.Secret{1})
	base := keys.Member(wire.Key{1}, 0)
	for number := range math.MaxUint16 + 1 {
		own, other := keys.Member(wire.Key{1}, Folder(number)), keys.Member(wire.Key{2, byte(number), byte(number >> 8)}, Folder(number))
		if !own.SharesKey(base) || other.SharesKey(base) {
			t.Fatalf("folder %d: its own key gives %v, and another %v", number, own.SharesKey(base), other.SharesKey(base))
		}
	}
}
