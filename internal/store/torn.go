package store

import (
	"crypto/ed25519"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
)

// A power loss can take the last mark, so the app may have read records past the one that Open finds. If such a record is
// bad, it may be torn or damaged. Only a file that ends inside it shows that no sync has covered it.

// leastRecord is less than any record takes, since its head has an ID and its bundle a key and a signature.
const leastRecord = framed.Fixed + wire.HashSize + ed25519.PublicKeySize + ed25519.SignatureSize

// mayHoldRecord reports whether a whole record may once have stood at offset.
func mayHoldRecord(w *framed.Window, offset int64) bool {
	if f, ok := w.Frame(offset); ok {
		return f.Body.End() <= w.Size
	}
	return w.Size-offset >= leastRecord
}
