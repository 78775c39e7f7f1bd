package seal_test

import (
	"bytes"
	"testing"

	"kestrel.example/skein/internal/format/seal"
	"kestrel.example/skein/internal/format/wire"
)

var (
	secret = wire.Secret{1}.With(wire.Sealed)
	ann    = wire.Key{2}
	nonce  = wire.Nonce{9, 9, 1, 2, 3, 4}
)

func sealed(text []byte) wire.Message {
	return wire.Message{Author: ann, Nonce: nonce, Payload: seal.New(secret).Seal(ann, nonce.Salt(), text)}
}

func TestTextOfAnySizeOpens(t *testing.T) {
	box := seal.New(secret)
	for _, size := range []int{0, 1, 15, 16, 17, wire.MaxText} {
		text := bytes.Repeat([]byte{'x'}, size)
		m := sealed(text)
		if got, ok := box.Open(&m); !ok || !bytes.Equal(got, text) || len(m.Payload) != size+wire.SealSize || box.TextSize(m.Payload) != size {
			t.Errorf("%d bytes are sealed in %d, and open as %d, %v", size, len(m.Payload), len(got), ok)
		}
		if got, ok := box.OpenEphemeral(ann, box.SealEphemeral(ann, nonce.Salt(), text)); !ok || !bytes.Equal(got, text) {
			t.Errorf("an ephemeral of %d bytes opens as %d, %v", size, len(got), ok)
		}
	}
}

func TestOnlyTheSaltTellsEqualTextsApart(t *testing.T) {
	text := []byte("yes")
	if first := sealed(text).Payload; !bytes.Equal(first, sealed(text).Payload) || bytes.Equal(first, seal.New(secret).Seal(ann, wire.Salt{5}, text)) {
		t.Error("a retry must give the same bytes, and another send others")
	}
}

func TestPayloadOpensNowhereElse(t *testing.T) {
	for name, change := range map[string]func(*wire.Secret, *wire.Message){
		"with the link secret": func(s *wire.Secret, _ *wire.Message) { *s = s.Link() },
		"with it relabelled":   func(s *wire.Secret, _ *wire.Message) { *s = s.Link().With(wire.Sealed) },
		"in another channel":   func(s *wire.Secret, _ *wire.Message) { s[0]++ },
		"under another author": func(_ *wire.Secret, m *wire.Message) { m.Author[0]++ },
		"with another salt":    func(_ *wire.Secret, m *wire.Message) { m.Nonce[5]++ },
		"changed":              func(_ *wire.Secret, m *wire.Message) { m.Payload[wire.SealSize]++ },
		"cut short":            func(_ *wire.Secret, m *wire.Message) { m.Payload = m.Payload[:3] },
	} {
		s, m := secret, sealed([]byte("hello"))
		change(&s, &m)
		if text, ok := seal.New(s).Open(&m); ok || text != nil {
			t.Errorf("%s it opens as %q", name, text)
		}
	}
	for _, payload := range [][]byte{nil, {1}, append(nonce[2:], sealed([]byte("hello")).Payload...)} {
		if text, ok := seal.New(secret).OpenEphemeral(ann, payload); ok {
			t.Errorf("%x opens as the ephemeral %q", payload, text)
		}
	}
}

func TestLinkSecretNamesTheSameChannel(t *testing.T) {
	link, older := secret.Link(), wire.Secret{1}
	if link == secret || link.Link() != link || link.Channel() != secret.Channel() || !seal.New(link).Blind() {
		t.Errorf("the link secret is %x", link)
	}
	if older.Link() != older || string(seal.New(older).Seal(ann, wire.Salt{}, []byte("plain"))) != "plain" {
		t.Error("a channel that is not sealed has changed")
	}
}

func BenchmarkOpen(b *testing.B) {
	box, m := seal.New(secret), sealed(make([]byte, 100))
	b.ReportAllocs()
	for b.Loop() {
		box.Open(&m)
	}
}
