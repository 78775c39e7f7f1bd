package keyring

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// KeyForms is all that one idempotency key may be filed under. A zero field is left out.
type KeyForms struct {
	// Tag finds the messages of this device, whichever of its copies has sent them.
	Tag wire.Tag
	// EarlierTags find only what this folder saved before it became this device. The original goes on using them.
	EarlierTags []wire.Tag
	// Plain is the key itself, under which formats 1 to 4 saved a message.
	Plain string
	// Stamp, unless nil, finds the strays that have the same payload, and whose nonce ends like it. It begins with the
	// folder's first mark.
	Stamp *wire.Nonce
	// Alike finds a tagged message whose tag begins with that stamp. Four bytes prove nothing, so it is only for doubts.
	Alike *wire.Nonce
}

// Keyed is the message that was sent under a key. Its Tag is zero if it is older than format 5.
type Keyed struct {
	ID  wire.ID
	Tag wire.Tag
	// Stray is true if the folder has got it from others.
	Stray bool
}

// TagKey returns what Save takes for a message with a tag.
func TagKey(tag wire.Tag) string { return "\x00tag" + string(tag[:]) }

// straySuffix ends the key of a stray's row, so that another device's messages are not counted among this one's last.
// A search guesses a row's page from the start of its key, so that stays a hash.
const straySuffix = "\x00str"

func StrayKey(parts ...[]byte) (key Key) {
	sum := sha256.Sum256(slices.Concat(parts...))
	return Key(append(sum[:len(key)-len(straySuffix)], straySuffix...))
}

func (k Key) IsStray() bool { return string(k[len(k)-len(straySuffix):]) == straySuffix }

// ExactKey is for a stray whose tag has a row for other words, and for one whose stamp is too short to stand alone.
func ExactKey(tagOrStamp []byte, payload PayloadHash) Key {
	return StrayKey(tagOrStamp, payload[:])
}

func StampKey(nonce wire.Nonce, payload PayloadHash) Key {
	return ExactKey(nonce[len(wire.FolderMark{}):], payload)
}

func AlikeKey(nonce wire.Nonce, payload PayloadHash) Key {
	return ExactKey(append([]byte("alike"), nonce[len(wire.FolderMark{}):]...), payload)
}

// Find returns the first row that has the payload. It fails with ErrKeyReused if there are only rows with others.
func (f KeyForms) Find(payload []byte, recall func(Key, []byte) (wire.ID, bool, error)) (_ Keyed, found bool, reused error) {
	type form struct {
		key Key
		tag wire.Tag
	}
	var forms []form
	sum := HashPayload(payload)
	if f.Tag != (wire.Tag{}) {
		forms = []form{{HashKey(TagKey(f.Tag)), f.Tag}, {StrayKey(f.Tag[:]), f.Tag}, {ExactKey(f.Tag[:], sum), f.Tag}}
	}
	if f.Plain != "" {
		forms = append(forms, form{key: HashKey(f.Plain)})
	}
	for _, tag := range f.EarlierTags {
		forms = append(forms, form{HashKey(TagKey(tag)), tag})
	}
	if f.Stamp != nil {
		forms = append(forms, form{key: StampKey(*f.Stamp, sum)})
	}
	if f.Alike != nil {
		forms = append(forms, form{key: AlikeKey(*f.Alike, sum)})
	}
	for _, form := range forms {
		switch id, found, err := recall(form.key, payload); {
		case found:
			return Keyed{id, form.tag, form.key.IsStray()}, true, nil
		case errors.Is(err, ErrKeyReused):
			reused = cmp.Or(reused, err)
		case err != nil:
			return Keyed{}, false, err
		}
	}
	return Keyed{}, false, reused
}
