package nodetest

import (
	"crypto/ed25519"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// WithHistory returns a member whose log holds count messages of a size, bundled as a busy channel's are.
func WithHistory(t testing.TB, count, size int) *Member {
	inv, key, payload := skein.NewInvite("history"), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, size)
	m := &Member{Dir: t.TempDir(), t: t}
	Check(Open(t, m.Dir, skein.Options{}).Close())
	locked, channel := Must(disk.OS(m.Dir)), wire.ChannelID(inv.Channel())
	Check(folder.Preload(locked, wire.Direct{}, channel, func(yield func(*wire.Bundle) bool) {
		var heads []wire.ID
		for made := 0; made < count; {
			var messages []*wire.Message
			for ; made < count && len(messages) < min(15, wire.MaxPayload/size); made++ {
				messages = append(messages, &wire.NewSolo(channel, key, wire.Nonce{byte(made)}, heads, payload).Messages[0])
			}
			bundle := wire.NewPacked(channel, key, heads, messages)
			if heads = []wire.ID{bundle.ID}; !yield(bundle) {
				return
			}
		}
	}))
	Check(locked.Close())
	m.Node = Open(t, m.Dir, skein.Options{})
	m.Channel = Must(m.Node.Join(inv))
	return m
}
