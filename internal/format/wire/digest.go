package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A message's text is its extensions and its payload. Every hash takes in the text's digest in its place, so the
// text can be erased while IDs, posts and signatures stay as they are.

// The digest is the payload's SHA-256. If there are extensions, that of the essential ones follows, and then that of all.
const plainDigest, extendedDigest = sha256.Size, 3 * sha256.Size

// omission is what stays of a text that is omitted or erased.
type omission struct {
	extensions, payload int // lengths
	digest              []byte
	erased              bool
}

// Erased reports whether a redaction has removed m's text. Unlike an omitted message, it is delivered as it is.
func (m *Message) Erased() bool { return m.omitted != nil && m.omitted.erased }

// Size returns the bytes of m's extensions and payload.
func (m *Message) Size() int { return len(m.Extensions) + len(m.Payload) }

// PayloadSum returns the SHA-256 of m's payload, even if that is erased.
func (m *Message) PayloadSum() [sha256.Size]byte {
	if m.omitted != nil {
		return [sha256.Size]byte(m.omitted.digest)
	}
	return sha256.Sum256(m.Payload)
}

// lengths returns those of m's extensions and payload, even if they are omitted.
func (m *Message) lengths() (extensions, payload int) {
	if m.omitted != nil {
		return m.omitted.extensions, m.omitted.payload
	}
	return len(m.Extensions), len(m.Payload)
}

func (m *Message) extended() bool {
	extensions, _ := m.lengths()
	return extensions > 0
}

// appendLength appends the length of m's payload, plus a mark.
func (m *Message) appendLength(b []byte, mark int) []byte {
	_, payload := m.lengths()
	return binary.AppendUvarint(b, uint64(payload+mark))
}

// appendText appends the length of m's payload, and as much as m has of its text.
func (m *Message) appendText(b []byte) []byte {
	if m.Erased() {
		return m.appendErased(b)
	}
	return append(append(m.appendLength(b, 0), m.Extensions...), m.Payload...)
}

func (m *Message) appendErased(b []byte) []byte {
	return m.appendDigest(m.appendLength(b, lengthErased))
}

func (m *Message) appendOmitted(b []byte) []byte { return m.appendDigest(m.appendLength(b, 0)) }

// growth bounds how many bytes longer m becomes if it is erased.
func (m *Message) growth() int {
	const longerLength = 2
	switch {
	case m.Erased() || !m.granted():
		return 0
	case m.omitted != nil:
		return longerLength
	case m.extended():
		return max(0, longerLength+extendedDigest-m.Size())
	}
	return max(0, longerLength+plainDigest-m.Size())
}

func (m *Message) granted() bool { return m.Under != GrantRef{} }

// appendDigest appends what stands for m's text in a hash. In format 1 that is the payload itself.
func (m *Message) appendDigest(b []byte) []byte {
	switch {
	case m.omitted != nil:
		return append(b, m.omitted.digest...)
	case m.Format1:
		return append(b, m.Payload...)
	case m.extended():
		return appendSum(appendSum(appendSum(b, m.Payload), m.Extensions.essential()), m.Extensions)
	}
	return appendSum(b, m.Payload)
}

var sumOfNothing = appendSum(nil, nil)

// meaning returns the part of a digest that covers the payload and the essential extensions, if there are any.
// So a try that only adds an extension which readers may ignore means the same.
func meaning(digest []byte) []byte {
	if len(digest) == plainDigest || slices.Equal(digest[sha256.Size:2*sha256.Size], sumOfNothing) {
		return digest[:sha256.Size]
	}
	return digest[:2*sha256.Size]
}

func appendSum(b, data []byte) []byte {
	sum := sha256.Sum256(data)
	return append(b, sum[:]...)
}
