package nodetest

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/seal"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// WithHistory returns a member whose log holds count messages of a size, bundled as a busy channel's are.
func WithHistory(t testing.TB, count, size int) *Member {
	payload := make([]byte, size)
	return WithDrafts(t, count, min(15, wire.MaxPayload/size), func(i int) wire.Draft { return wire.Draft{Nonce: wire.Nonce{byte(i)}, Payload: payload} })
}

// WithUnsupported returns a member whose only message needs a later version.
func WithUnsupported(t testing.TB, payload string) *Member {
	const essential = 1 // as every odd type is
	return WithDrafts(t, 1, 1, func(int) wire.Draft {
		return wire.Draft{Extensions: wire.Extensions(nil).With(essential, nil), Payload: []byte(payload)}
	})
}

// WithDrafts returns a member whose log holds count messages of another author, so many to a bundle.
func WithDrafts(t testing.TB, count, perBundle int, draft func(i int) wire.Draft) *Member {
	inv := skein.NewInvite("history")
	box := seal.New(inv.Secret)
	return withPayloads(t, inv, count, perBundle, func(i int, author wire.Key) wire.Draft {
		d := draft(i)
		salt := d.Nonce.Salt()
		if d.Tag != (wire.Tag{}) {
			salt = wire.Salt(d.Tag[:])
		}
		d.Payload = box.Seal(author, salt, d.Payload)
		return d
	})
}

// WithRubbish returns a member of a sealed channel whose only message is not sealed.
func WithRubbish(t testing.TB, payload string) *Member {
	return withPayloads(t, skein.NewInvite("history"), 1, 1, func(int, wire.Key) wire.Draft { return wire.Draft{Payload: []byte(payload)} })
}

func withPayloads(t testing.TB, inv skein.Invite, count, perBundle int, draft func(i int, author wire.Key) wire.Draft) *Member {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	m := &Member{Dir: t.TempDir(), t: t}
	Check(Open(t, m.Dir, skein.Options{}).Close())
	locked, channel := Must(disk.OS(m.Dir)), wire.ChannelID(inv.Channel())
	Check(folder.Preload(locked, wire.Direct{}, channel, func(yield func(*wire.Bundle) bool) {
		var heads []wire.ID
		for made := 0; made < count; {
			var messages []*wire.Message
			for ; made < count && len(messages) < perBundle; made++ {
				next := draft(made, wire.KeyOf(key))
				next.Deps = heads
				messages = append(messages, &next.Sign(channel, key).Messages[0])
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

// StopAndFindBundles stops the member, and returns a function that says whether a bundle in its log has packed two messages together.
// Two seats may have packed the same message, so that need not be the bundle which has logged it.
func (m *Member) StopAndFindBundles() (together func(a, b skein.ID) bool) {
	channel := wire.ChannelID(m.ID())
	m.Stop()
	locked := Must(disk.OS(m.Dir))
	log := Must(folder.OnDisk(locked, wire.Direct{}, channel))
	m.t.Cleanup(func() { Check(errors.Join(log.Close(), locked.Close())) })
	return func(a, b skein.ID) bool {
		return slices.ContainsFunc(Must(log.List(wire.ID{}, wire.MaxHeight, make([]wire.ID, 0, 1<<10))), func(id wire.ID) bool {
			packed := log.Get(id).Contents.Messages // with those that the record omits, since the log has them
			return slices.Contains(packed, wire.ID(a)) && slices.Contains(packed, wire.ID(b))
		})
	}
}
