package files

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	"kestrel.example/skein/internal/format/filesign"
)

// RefPrefix begins the text of every reference.
const RefPrefix = "skein-file1:"

const keySize = 16 // of an age file key

// Ref names a stored file and holds its key, so whoever has it can read the file. It names no host: a reader always
// asks its own app's signer.
type Ref struct{ fields refFields }

// refFields is the layout of a reference, before base64.
type refFields struct {
	ID        filesign.ID
	Key       [keySize]byte
	IndexHash [sha256.Size]byte
	Size      int64
}

// ParseRef reads the text that [Ref.String] returns.
func ParseRef(text string) (Ref, error) {
	var ref Ref
	encoded, prefixed := strings.CutPrefix(text, RefPrefix)
	if !prefixed || len(encoded) != base64.RawURLEncoding.EncodedLen(binary.Size(ref.fields)) {
		return Ref{}, fmt.Errorf("%w: want %q and 96 more characters", ErrBadRef, RefPrefix)
	}
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil {
		_, err = binary.Decode(raw, binary.BigEndian, &ref.fields)
	}
	if err != nil {
		return Ref{}, fmt.Errorf("%w: %w", ErrBadRef, err)
	}
	if ref.Size() < 0 {
		return Ref{}, fmt.Errorf("%w: its size is negative", ErrBadRef)
	}
	return ref, nil
}

// String returns the reference as 108 characters that are safe in URLs and JSON. It includes the key, so do not log it.
func (r Ref) String() string {
	raw, _ := binary.Append(nil, binary.BigEndian, r.fields) // fields of fixed size always encode
	return RefPrefix + base64.RawURLEncoding.EncodeToString(raw)
}

// Size returns the file's size in bytes.
func (r Ref) Size() int64 { return r.fields.Size }

// ID returns the folder that holds the file's objects in the bucket. It does not reveal the key.
func (r Ref) ID() string { return r.fields.ID.String() }
