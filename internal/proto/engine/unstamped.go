package engine

import (
	"bytes"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// Format 1 had no stamps, so a copy from then cannot know the key of a message that it gets back. Each such message had one
// key, and an app repeats its open sends before it writes anew. So the first unknown key with its payload is in doubt for
// good. To doubt every key would forbid that text.

// noteUnstamped is called for a message that has arrived, and that this folder does not remember saving.
func (c *Channel) noteUnstamped(m *wire.Message) {
	keepsKeys := c.Recovering() == causeLog || c.Recovering() == folder.CauseRejoin
	if m.Format1 && c.settings.UnsaltedMark != nil && !keepsKeys && c.forgot(m.ID) {
		c.amend(func(s *Settings) { s.AddUnstamped(m) })
	}
}

// checkUnstamped returns an error if a send under an unknown key may be a retry of such a message.
func (c *Channel) checkUnstamped(key string, payload []byte) error {
	first := -1
	for at, u := range slices.Backward(c.settings.Unstamped) {
		if u.Size != len(payload) || !u.Suspects(key) && (u.KeySum != nil || first >= 0) {
			continue
		}
		switch b := c.store.Get(u.ID); {
		case b == nil && c.store.ReadFault() != nil:
			return c.store.ReadFault()
		case b == nil || !bytes.Equal(b.Messages[0].Payload, payload):
		case u.KeySum != nil:
			return doubtError{u.ID}
		default:
			first = at
		}
	}
	if first < 0 {
		return nil
	}
	c.amend(func(s *Settings) { s.Suspect(first, key) })
	return doubtError{c.settings.Unstamped[first].ID}
}
