package wire_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/format/wire"
)

var eraser = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func everyMessage(*wire.Message) bool { return true }

func TestErasingKeepsAllButTheText(t *testing.T) {
	channel := wire.ChannelID{1}
	rapid.Check(t, func(t *rapid.T) {
		var messages []*wire.Message
		picked := map[wire.ID]bool{}
		for i := range rapid.IntRange(1, 5).Draw(t, "count") {
			d := wire.Draft{Nonce: wire.Nonce{byte(i)}, Under: wire.GrantRef{7}, Payload: bytes.Repeat([]byte{'a' + byte(i)}, rapid.IntRange(12, 200).Draw(t, "size"))}
			if rapid.Bool().Draw(t, "tagged") {
				d.Tag = wire.Tag{1}
			}
			if rapid.Bool().Draw(t, "extended") {
				d.Extensions = d.Extensions.With(2, d.Payload)
			}
			m := &d.Sign(channel, eraser).Messages[0]
			messages, picked[m.ID] = append(messages, m), rapid.Bool().Draw(t, "picked")
		}
		pick := func(m *wire.Message) bool { return picked[m.ID] }
		for _, whole := range []*wire.Bundle{messages[0].Alone(), wire.NewPacked(channel, eraser, nil, messages)} {
			b, err := wire.Parse(channel, whole.Erase(channel, pick).Raw)
			if err != nil || b.ID != whole.ID || !(wire.Direct{}).Verify(b) || !slices.Equal(b.Cites, whole.Cites) || len(b.Messages) != len(whole.Messages) {
				t.Fatalf("erasing changed the bundle: %v", err)
			}
			for i := range b.Messages {
				m, was := &b.Messages[i], messages[i]
				if m.Post() != was.Post() || m.Under != was.Under || m.Erased() != pick(m) || bytes.Contains(b.Raw, was.Payload) == pick(m) || pick(m) && !b.HasErased {
					t.Fatalf("message %d, picked %v, is now %+v", i, pick(m), m)
				}
				if again := wire.NewPacked(channel, eraser, nil, []*wire.Message{m}).Messages[0].Alone(); !bytes.Equal(again.Raw, was.Alone().Erase(channel, pick).Raw) {
					t.Fatalf("message %d changed in another bundle", i)
				}
			}
			if back := b.Without(channel, everyMessage).Restored(channel, b.Find); !bytes.Equal(back.Raw, b.Raw) {
				t.Fatal("abridging and restoring changed the bundle")
			}
		}
	})
}

func TestAMessageWithNoGrantIsNeverErased(t *testing.T) {
	b := wire.NewSolo(wire.ChannelID{1}, eraser, wire.Nonce{}, nil, []byte("open"))
	if b.Erase(wire.ChannelID{1}, everyMessage) != b {
		t.Error("it was erased")
	}
}
