package files

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"

	"kestrel.example/skein/internal/format/filesign"
)

// index describes an encrypted file: its length in 8 bytes, big-endian, and then the SHA-256 of each part.
//
// The encryption alone would not be enough. Every reader has the key, so a reader with access to the bucket could
// encrypt other content under it.
type index []byte

const indexHeader = 8

func indexSize(length int64) int64 { return indexHeader + sha256.Size*filesign.Parts(length) }

func buildIndex(encrypted io.Reader, length int64) (index, error) {
	x := binary.BigEndian.AppendUint64(nil, uint64(length))
	buffer := make([]byte, 32<<10)
	for range filesign.Parts(length) {
		hash := sha256.New()
		if _, err := io.CopyBuffer(hash, io.LimitReader(encrypted, filesign.PartSize), buffer); err != nil {
			return nil, err
		}
		x = hash.Sum(x)
	}
	return x, nil
}

// belongsTo reports whether x is the index that ref names, and is well formed. The sender chose both, and may be hostile.
func (x index) belongsTo(ref Ref) bool {
	return sha256.Sum256(x) == ref.fields.IndexHash && len(x) > indexHeader &&
		x.length() > 0 && x.length() <= filesign.MaxEncrypted(ref.Size()) && int64(len(x)) == indexSize(x.length())
}

func (x index) length() int64 { return int64(binary.BigEndian.Uint64(x)) }

func (x index) partLength(part int64) int64 {
	return min(filesign.PartSize, x.length()-part*filesign.PartSize)
}

func (x index) matches(part int64, data []byte) bool {
	sum := sha256.Sum256(data)
	return int64(len(data)) == x.partLength(part) && bytes.HasPrefix(x[indexHeader+part*sha256.Size:], sum[:])
}
