package fleet

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"io"

	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/skein/internal/format/wire"
)

// kindInquiry is the packet's first byte.
const kindInquiry = 0x2f

const (
	inquiryHeader = 1 + chacha20poly1305.NonceSizeX
	inquirySize   = inquiryHeader + 8 + len(wire.Key{}) + chacha20poly1305.Overhead
)

// Inquiry asks whoever has an address for a later list than the numbered one. Unlike a session, it needs no keeper's key, so
// it reaches a successor. The answer is an Inquiry too. Both are sealed under the fleet's key, so a stranger gets no answer.
//
//	0x2f | nonce[24] | XChaCha20-Poly1305 of { list's number[8] | keeper's key[32] }
type Inquiry struct {
	List uint64
	// Keeper is who has that list, or zero in a question.
	Keeper wire.Key
}

// IsInquiry reports whether a packet is for OpenInquiry.
func IsInquiry(packet []byte) bool { return len(packet) >= inquirySize && packet[0] == kindInquiry }

func inquiryCipher(fleet wire.Key) cipher.AEAD {
	key := sha256.Sum256(append([]byte("skein/5 fleet inquiry "), fleet[:]...))
	aead, _ := chacha20poly1305.NewX(key[:]) // the length is right
	return aead
}

// Seal returns the packet.
func (q Inquiry) Seal(fleet wire.Key, entropy io.Reader) ([]byte, error) {
	packet := make([]byte, inquiryHeader, inquirySize)
	packet[0] = kindInquiry
	if _, err := io.ReadFull(entropy, packet[1:]); err != nil {
		return nil, err
	}
	return inquiryCipher(fleet).Seal(packet, packet[1:], append(binary.BigEndian.AppendUint64(nil, q.List), q.Keeper[:]...), nil), nil
}

// OpenInquiry reports false for a packet that is not of that fleet.
func OpenInquiry(fleet wire.Key, packet []byte) (q Inquiry, ok bool) {
	if !IsInquiry(packet) {
		return q, false
	}
	plain, err := inquiryCipher(fleet).Open(nil, packet[1:inquiryHeader], packet[inquiryHeader:], nil)
	r := wire.NewReader(plain)
	q.List = r.Uint64()
	r.Fill(q.Keeper[:])
	return q, err == nil
}
