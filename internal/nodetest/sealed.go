package nodetest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/wire"
)

// Holds reports whether data has text, either plain or as the start of a payload that is sealed for inv's channel.
func Holds(inv skein.Invite, data []byte, text string) bool { return len(places(inv, data, text)) > 0 }

// places returns where data [Holds] text. A sealed payload is a counter and then AES-CTR, so trying every offset
// finds one even if the rest of its record is gone.
func places(inv skein.Invite, data []byte, text string) (found []int) {
	Check(inv.Check()) // a channel that has ended gives an empty one
	block := Must(aes.NewCipher(wire.Secret(inv.Secret).Expand("skein/5 content", 64)[32:]))
	counter, stream, plain := make([]byte, aes.BlockSize), make([]byte, aes.BlockSize), make([]byte, len(text))
	opens := func(at int) bool {
		copy(counter, data[at-aes.BlockSize:])
		counter[8], counter[12] = counter[8]&0x7f, counter[12]&0x7f
		if block.Encrypt(stream, counter); stream[0]^data[at] != text[0] {
			return false
		}
		cipher.NewCTR(block, counter).XORKeyStream(plain, data[at:][:len(text)])
		return string(plain) == text
	}
	for at := range len(data) - len(text) + 1 {
		if bytes.HasPrefix(data[at:], []byte(text)) || at >= aes.BlockSize && opens(at) {
			found = append(found, at)
		}
	}
	return found
}
