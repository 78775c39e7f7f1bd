package push

import (
	"bytes"
	"crypto/ecdh"
	"testing"

	"kestrel.example/skein/internal/format/pushbody"
	"kestrel.example/skein/internal/format/wire"
)

func FuzzTextsAndBodies(f *testing.F) {
	key, _ := ecdh.P256().NewPrivateKey(bytes.Repeat([]byte{1}, 32))
	auth, text := make([]byte, pushbody.AuthSize), Push{ID: wire.ID{Height: 1}}.ShortText()
	body, _ := pushbody.Encrypt(key.PublicKey().Bytes(), auth, text)
	f.Add(text)
	f.Add(body)
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := pushbody.Decrypt(key, auth, bytes.Clone(data)); err == nil && !bytes.Equal(got, text) {
			t.Fatalf("a guess decrypts to %x", got)
		}
		if _, _, m, _ := ParseText(data); m != nil {
			t.Fatal("a guess passes for a signed message")
		}
	})
}
