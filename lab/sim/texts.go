package sim

import (
	"bytes"
	"sync/atomic"

	"kestrel.example/skein/internal/format/seal"
	"kestrel.example/skein/internal/format/wire"
)

// leastSharing is the size of a channel from which its members share their texts.
const leastSharing = 200

// sharedTexts holds what a channel's members have lately decrypted. A nil one holds nothing.
type sharedTexts []atomic.Pointer[decrypted]

// decrypted is a text, with all that a Box made it from.
type decrypted struct {
	author        wire.Key
	salt          wire.Salt
	payload, text []byte
}

// of is textOf, but the caller must not change the text.
func (t sharedTexts) of(box seal.Box, m *wire.Message) []byte {
	if t == nil || box.Blind() {
		return textOf(box, m)
	}
	slot := &t[m.ID.Prefix()%uint64(len(t))]
	d := slot.Load()
	if d == nil || d.author != m.Author || d.salt != m.Nonce.Salt() || !bytes.Equal(d.payload, m.Payload) {
		d = &decrypted{m.Author, m.Nonce.Salt(), m.Payload, textOf(box, m)}
		slot.Store(d)
	}
	return d.text
}
