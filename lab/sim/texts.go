package sim

import (
	"bytes"
	"sync"

	"kestrel.example/skein/internal/format/seal"
	"kestrel.example/skein/internal/format/wire"
)

// leastSharing is the size of a channel from which its members share their texts.
const leastSharing = 200

// sharedTexts holds what a channel's members have decrypted. A nil one holds nothing.
type sharedTexts struct {
	byID sync.Map // from the prefix of a message's ID to its *decrypted
}

// decrypted is a text, with all that a Box made it from.
type decrypted struct {
	author        wire.Key
	salt          wire.Salt
	payload, text []byte
}

// of is textOf, but the caller must not change the text.
func (t *sharedTexts) of(box seal.Box, m *wire.Message) []byte {
	if t == nil || box.Blind() {
		return textOf(box, m)
	}
	known, _ := t.byID.Load(m.ID.Prefix())
	d, _ := known.(*decrypted)
	if d == nil || d.author != m.Author || d.salt != m.Nonce.Salt() || !bytes.Equal(d.payload, m.Payload) {
		d = &decrypted{m.Author, m.Nonce.Salt(), m.Payload, textOf(box, m)}
		t.byID.Store(m.ID.Prefix(), d)
	}
	return d.text
}
