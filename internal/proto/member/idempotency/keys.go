// Package idempotency makes a retry of Send safe. It turns an app's idempotency keys into the tags that messages carry,
// and finds the message that was sent under a key before. Formats 1 to 4 had stamps in place of tags, or nothing
// (unstamped.go). An author runs it in Send.
package idempotency

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// Config is what Keys works with.
type Config struct {
	Channel  wire.ChannelID
	Author   ed25519.PrivateKey
	FS       disk.FS
	Store    *store.Store
	Held     *holdings.Holdings
	Settings *folder.Settings
	Writer   *commits.Writer
}

// Keys is one member's.
type Keys struct {
	Config
	// kept holds those from before it last left, once they are read.
	kept    store.KeptKeys
	retried []retried
}

// New returns the keys of a member.
func New(config Config) *Keys {
	k := &Keys{Config: config}
	for _, b := range k.Store.Outbox() {
		k.Saved(&b.Messages[0])
	}
	return k
}

// Tag returns what stands for an idempotency key in this device's messages.
func (k *Keys) Tag(key string) wire.Tag { return k.tagIn(k.Settings.Scope(), key) }

// tagIn begins a tag with the stamp of format 1's mark, which is the same on all of an author's devices. So a folder that is
// unsure of its scope can see a possible first try.
func (k *Keys) tagIn(scope folder.Scope, key string) wire.Tag {
	tag, shared := wire.NewTag(k.Channel, k.Author, scope, key), wire.OldStamp(k.Channel, k.Author, wire.FolderMark{}, key)
	copy(tag[:], shared[:])
	return tag
}

// stamp returns what formats 2 to 4 made from a mark and a key, as a nonce of the folder's first mark.
func (k *Keys) stamp(mark wire.FolderMark, key string) *wire.Nonce {
	first, stamp := k.Settings.JoinedWith(), wire.OldStamp(k.Channel, k.Author, mark, key)
	return (*wire.Nonce)(append(first[:], stamp[:]...))
}

// StoredKey returns what the store files a message under.
func StoredKey(m *wire.Message) string {
	if !m.Tagged() {
		return ""
	}
	return store.TagKey(m.Tag)
}

func (k *Keys) keyForms(key string) store.KeyForms {
	forms := store.KeyForms{Tag: k.Tag(key), Plain: key}
	for _, scope := range k.Settings.EarlierScopes {
		forms.EarlierTags = append(forms.EarlierTags, k.tagIn(scope, key))
	}
	if !k.Settings.TagsOnly && !k.Settings.SharesStamps() {
		forms.Stamp = k.stamp(k.Settings.StampMark(), key)
	}
	return forms
}

// Recall returns the message that this folder knows under a key, and its post. If it knows none the message is sent,
// and each reader that has an earlier try marks it as a repeat.
func (k *Keys) Recall(key string, payload []byte) (id wire.ID, post wire.PostID, found bool, err error) {
	if key == "" {
		return id, post, false, nil
	}
	sent, found, err := k.findKey(k.keyForms(key), payload)
	for i := 0; !found && err == nil && i < min(len(k.Settings.Forks), len(k.Settings.EarlierScopes)); i++ {
		sent, found, err = k.findRegained(k.tagIn(k.Settings.EarlierScopes[i], key), k.Settings.Forks[i], payload)
	}
	if !found {
		if err == nil {
			err = k.checkDoubts(key, payload)
		}
		return id, post, false, err
	}
	if post = sent.ID.Hash; sent.Tag != (wire.Tag{}) {
		post = wire.PostOf(wire.KeyOf(k.Author), sent.Tag, payload)
	}
	if !sent.Stray {
		k.noteRetry(sent.ID, post)
	}
	return sent.ID, post, true, nil
}

// WasConfirmed reports whether a message was confirmed before the channel was last left. It knows that only once a send has read the kept keys.
func (k *Keys) WasConfirmed(id wire.ID) bool { return k.kept.Confirmed(id) }

// findRegained looks for a message that an earlier device had forgotten, and got back before the fork. What that device has
// written since is not this one's, whatever its key.
func (k *Keys) findRegained(tag wire.Tag, fork folder.Fork, payload []byte) (store.Keyed, bool, error) {
	sent, found, err := k.findKey(store.KeyForms{Tag: tag}, payload)
	if errors.Is(err, store.ErrKeyReused) || found && sent.ID.Height > fork.Top {
		return sent, false, nil
	} else if !found {
		return sent, false, err
	}
	if kept, found, err := k.findKept(store.KeyForms{Tag: tag}, payload); found || err != nil && !errors.Is(err, store.ErrKeyReused) {
		return kept, found, err // its place in this log says nothing
	}
	entry, err := k.Store.Entry(sent.ID)
	if errors.Is(err, store.ErrNotInLog) { // it is trimmed
		return sent, true, nil
	}
	return sent, err == nil && entry.Position.Index <= fork.Index, err
}

// findKey looks in the store, and then among the keys from before the channel was left.
func (k *Keys) findKey(forms store.KeyForms, payload []byte) (sent store.Keyed, found bool, err error) {
	sent, found, reused := k.Store.FindKey(forms, payload)
	if found || reused != nil && !errors.Is(reused, store.ErrKeyReused) {
		return sent, found, reused
	}
	if sent, found, err = k.findKept(forms, payload); found || err != nil && !errors.Is(err, store.ErrKeyReused) {
		return sent, found, err
	}
	return sent, false, cmp.Or(reused, err)
}

// findKept looks only among the latter.
func (k *Keys) findKept(forms store.KeyForms, payload []byte) (sent store.Keyed, found bool, err error) {
	if !k.Settings.KeptKeys {
		return sent, false, nil
	}
	if k.kept == nil {
		if k.kept, err = folder.LoadKeptKeys(k.FS, k.Channel); err != nil {
			return sent, false, fmt.Errorf("this key may be from before the channel was left: %w", err)
		}
	}
	return k.kept.FindKey(forms, payload)
}
