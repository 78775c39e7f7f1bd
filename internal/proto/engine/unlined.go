package engine

import (
	"bytes"

	"kestrel.example/skein/internal/format/wire"
)

// A backup from before folders had lines shares nothing with a join that its original made later. So in a channel that
// it joins soon after the restore, any message with its key may be its own. It keeps the latest, and tries a key on
// those with the same payload. A second device with that key would look the same, so a hit is a doubt.

// noteUnlined is called for a message that has arrived, and that this folder does not remember saving.
func (c *Channel) noteUnlined(m *wire.Message) {
	if c.settings.MayRetryUnlined(c.node.config.Wall()) && c.inherits() && !m.Format1 && c.forgot(m.ID) {
		c.amend(func(s *Settings) { s.AddUnstamped(m) })
	}
}

// checkUnlined returns an error if a send under an unknown key may be a retry of such a message.
func (c *Channel) checkUnlined(key string, payload []byte) error {
	if !c.settings.MayRetryUnlined(c.node.config.Wall()) {
		return nil
	}
	var alike []*wire.Message
	for _, u := range c.settings.Unstamped {
		if u.Size != len(payload) {
			continue
		}
		if b := c.store.Get(u.ID); b == nil && c.store.ReadFault() != nil {
			return c.store.ReadFault()
		} else if b != nil && bytes.Equal(b.Messages[0].Payload, payload) {
			alike = append(alike, &b.Messages[0])
		}
	}
	if m := wire.FindByKey(c.ID(), c.node.key, key, alike); m != nil {
		return doubtError{m.ID}
	}
	return nil
}
