package wire_test

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

// Among some 100,000 keys, two have one nonce.
func TestStampTellsApartKeysWithOneNonce(t *testing.T) {
	author, seen := key(1), map[wire.Nonce]wire.Stamp{}
	mark := wire.FolderMark{8}
	for i := 0; ; i++ {
		stamp := wire.NewStamp(channel, author, wire.FolderMark{7}, strconv.Itoa(i))
		other, collides := seen[stamp.Nonce(mark)]
		if seen[stamp.Nonce(mark)] = stamp; !collides {
			continue
		}
		packed := wire.NewPacked(channel, key(2), nil, []*wire.Message{&stamp.Solo(mark, 0, nil, []byte("ok")).Messages[0]})
		if m := &packed.Messages[0]; !(wire.Direct{}).Verify(packed) || m.Nonce != other.Nonce(mark) || !stamp.IsOn(m) || other.IsOn(m) {
			t.Fatalf("its own stamp is on it: %v, and the other: %v", stamp.IsOn(m), other.IsOn(m))
		}
		return
	}
}
