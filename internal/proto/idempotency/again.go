package idempotency

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A try that a mute or ban has made void does not use up its key. The next has the same tag, and so the same post. The store
// files one message under each key, so it files that one under the void try's ID.

// Try is what a folder knows of a key.
type Try struct {
	// ID and Post are those of the last try, or zero if there is none.
	ID   wire.ID
	Post wire.PostID
	// Final is true if no further try is to be made.
	Final bool
}

// StoredKeyAfter is StoredKey for a message that follows a void try, unless that is zero.
func StoredKeyAfter(void wire.ID, m *wire.Message) string {
	if void == (wire.ID{}) {
		return StoredKey(m)
	}
	return keyAfter(void)
}

func keyAfter(void wire.ID) string { return "\x00after" + string(void.Hash[:]) }

// LastTry is Recall for a channel in which tries may be void. Replaces reports whether a new one would stand in place of one that is.
func (k *Keys) LastTry(key string, payload []byte, replaces func(*wire.Message) bool) (Try, error) {
	id, post, found, err := k.Recall(key, payload)
	if !found || k.Settings.Owned == nil {
		return Try{id, post, found}, err
	}
	for found {
		var next store.Keyed
		if next, found, err = k.findKey(store.KeyForms{Plain: keyAfter(id)}, payload); err != nil {
			return Try{}, err
		} else if found {
			id, post = next.ID, wire.PostOf(wire.KeyOf(k.Author), k.Tag(key), payload)
		}
	}
	m := k.Held.Unconfirmed(id)
	if b := k.Store.Get(id); b != nil {
		m = &b.Messages[0]
	}
	return Try{id, post, m == nil || !replaces(m)}, nil
}
