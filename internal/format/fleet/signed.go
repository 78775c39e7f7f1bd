package fleet

import (
	"crypto/ed25519"
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
)

// sign appends the operator's signature to body. The purpose keeps a token from passing for a list.
func sign(operator ed25519.PrivateKey, purpose string, body []byte) []byte {
	signature := wire.Sign(operator, append([]byte(purpose), body...))
	return append(body, signature[:]...)
}

// unsigned returns all of raw that precedes its signature.
func unsigned(raw []byte) []byte { return raw[:max(0, len(raw)-ed25519.SignatureSize)] }

func signedBy(operator wire.Key, purpose string, raw []byte) bool {
	body := unsigned(raw)
	return len(body) > 0 && wire.Direct{}.VerifySignature(operator, append([]byte(purpose), body...), wire.Signature(raw[len(body):]))
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendSized(b, data []byte) []byte { return append(appendNumbers(b, uint64(len(data))), data...) }
