package outbox

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// Unkept returns the oldest saved messages that are not known to be kept, of up to about so many bytes. Each follows the one before.
func (o *Outbox) Unkept(bytes int) (messages []*wire.Bundle) {
	for _, e := range o.chain[:len(o.chain)-o.unsaved] {
		if !e.kept {
			messages, bytes = append(messages, e.bundle), bytes-len(e.bundle.Raw)
		}
		if len(messages) > 0 && (e.kept || bytes <= 0) {
			break
		}
	}
	for _, e := range o.apart {
		if len(messages) == 0 && e.bundle != nil && e.logged && !e.kept {
			messages = append(messages, e.bundle)
		}
	}
	return messages
}

// Kept notes that keepers have a message, and all that it follows down to a height. That confirms them.
func (o *Outbox) Kept(now mono.Time, id wire.ID, from uint64) {
	e := o.find(id)
	if e == nil || e.bundle == nil {
		return
	}
	if e.kept, o.due = true, now; !e.apart {
		if !e.logged && o.earlyAt == 0 {
			o.earlyAt = now.Add(logGrace)
		}
		at, _ := o.search(id)
		for _, earlier := range o.chain[:at] {
			earlier.kept = earlier.kept || earlier.id.Height >= from
		}
	}
}
