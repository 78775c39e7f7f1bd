// Package filesign defines the JSON that a files.Client exchanges with the operator's signer, and how a file's
// objects are named.
package filesign

import (
	"crypto/sha256"
	"encoding/hex"
)

const (
	// PartSize is the size of each object of an encrypted file but the last, in bytes.
	PartSize = 1 << 20
	// Index is the part number of the object that lists the hashes of all other parts.
	Index = -1
	// DefaultMaxSize is the largest file that clients and signers accept unless they are configured otherwise.
	DefaultMaxSize = 1 << 30
	// MaxSize bounds the configurable limit, so that an index always fits in one part.
	MaxSize = 16 << 30
)

// Request asks for a presigned URL for one object.
type Request struct {
	// Method is GET, HEAD or PUT.
	Method string `json:"method"`
	// File is the file's ID, in 32 hex digits.
	File string `json:"file"`
	// Part counts from 0, or is Index.
	Part int64 `json:"part"`
	// Length is the exact number of bytes that a PUT will write.
	Length int64 `json:"length,omitempty"`
	// FileSize is the size of the whole file before encryption. A PUT gives it, so that a file over the limit fails at once.
	FileSize int64 `json:"file_size,omitempty"`
	// Secret proves that a PUT comes from the file's uploader: see FileID.
	Secret []byte `json:"secret,omitempty"`
}

// Reply is the signer's answer to a Request that it accepts.
type Reply struct {
	URL string `json:"url"`
}

// ID names a file in the object store.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// FileID derives a file's ID from its uploader's secret. Readers learn the ID but not the secret, so they cannot overwrite the file.
func FileID(secret []byte) ID {
	sum := sha256.Sum256(secret)
	return ID(sum[:len(ID{})])
}

// Parts returns the number of parts that hold an encrypted file of a given length.
func Parts(length int64) int64 { return (length + PartSize - 1) / PartSize }

// MaxEncrypted bounds the encrypted length of a file. The age format adds a short header, and 16 bytes to each 64 KiB.
func MaxEncrypted(size int64) int64 { return size + size/4096 + 1024 }
