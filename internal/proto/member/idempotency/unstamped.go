package idempotency

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// A copy that an earlier release made may get back a message that it cannot prove to be its own. To take a new message
// for a retry would lose it, and to take a retry for new would post it twice. So the send is refused, and names that message.

// checkDoubts returns an error if a send under an unknown key may be such a retry.
func (k *Keys) checkDoubts(key string, payload []byte) error {
	if k.Settings.SharesStamps() {
		if err := k.checkAlike(store.KeyForms{Stamp: k.stamp(k.Settings.StampMark(), key)}, payload); err != nil {
			return err
		}
	}
	if k.Settings.UnsureUntil != 0 {
		shared := k.stamp(wire.FolderMark{}, key)
		if err := k.checkAlike(store.KeyForms{Stamp: shared, Alike: shared}, payload); err != nil {
			return err
		}
	}
	return k.checkUnstamped(key, payload)
}

// checkAlike looks for a message with the author, key and payload of this one, whose device is in doubt.
func (k *Keys) checkAlike(forms store.KeyForms, payload []byte) error {
	alike, found, err := k.findKey(forms, payload)
	if !found {
		return err
	}
	switch b, until := k.Store.Get(alike.ID), k.Settings.UnsureUntil; {
	case b == nil && k.Store.ReadFault() != nil:
		return k.Store.ReadFault()
	case until == 0 && b == nil:
		return nil
	case b != nil && b.Messages[0].Tagged() && b.Messages[0].Date > uint64(until): // no time that this folder can have forgotten
		return nil
	}
	return inDoubt(alike.ID)
}

// checkUnstamped looks among the messages of formats 1 to 4 that may be this folder's. One of format 1 shows nothing of its
// key. It had only one, and an app repeats its open sends before it writes anew, so the first unknown key with its payload
// is in doubt for good. To doubt every key would forbid that text.
func (k *Keys) checkUnstamped(key string, payload []byte) error {
	first := -1
	var stamped []*wire.Message
	for at, u := range slices.Backward(k.Settings.Unstamped) {
		if u.Size != len(payload) || u.KeySum != nil && !u.Suspects(key) {
			continue
		}
		switch b := k.Store.Get(u.ID); {
		case b == nil && k.Store.ReadFault() != nil:
			return k.Store.ReadFault()
		case b == nil || !bytes.Equal(b.Messages[0].Payload, payload):
		case u.KeySum != nil:
			return inDoubt(u.ID)
		case !b.Format1():
			stamped = append(stamped, &b.Messages[0])
		case first < 0:
			first = at
		}
	}
	if m := k.stampedWith(key, stamped); m != nil {
		return inDoubt(m.ID)
	}
	if first < 0 {
		return nil
	}
	k.Writer.Amend(func(s *folder.Settings) { s.Suspect(first, key) })
	return inDoubt(k.Settings.Unstamped[first].ID)
}

// stampedWith returns one of the messages whose stamp is that of the key under some mark, or nil. It takes 65,536 hashes,
// and errs for one message in as many.
func (k *Keys) stampedWith(key string, messages []*wire.Message) *wire.Message {
	for mark := 0; mark <= math.MaxUint16 && len(messages) > 0; mark++ {
		stamp := wire.OldStamp(k.Channel, k.Author, wire.FolderMark{byte(mark >> 8), byte(mark)}, key)
		if at := slices.IndexFunc(messages, func(m *wire.Message) bool { return bytes.HasSuffix(m.Nonce[:], stamp[:]) }); at >= 0 {
			return messages[at]
		}
	}
	return nil
}

func inDoubt(id wire.ID) error {
	return fmt.Errorf("%w, or message %v has it and this copy of an older folder cannot tell: if this is no retry, use another key", store.ErrKeyReused, id)
}

// Arrived is called for each bundle that arrives. Only a folder that joined in format 1 can have sent a message of
// that format, and only one that is unsure of its line can have made stamps from a mark that it does not know.
func (k *Keys) Arrived(b *wire.Bundle) {
	joinedInFormat1, unsureOfLine := k.Settings.StampMark() == wire.FolderMark{}, k.Settings.UnsureUntil != 0 && k.Settings.Line != 0
	if cause := k.Settings.Recovery.Cause; !joinedInFormat1 && !unsureOfLine || cause == folder.CauseLog || cause == folder.CauseRejoined {
		return // after those two it still has its keys
	}
	for i := range b.Messages {
		m := &b.Messages[i]
		if m.Author == wire.KeyOf(k.Author) && !m.Tagged() && m.Format1 == joinedInFormat1 && k.Held.Forgot(m.ID) {
			k.Writer.Amend(func(s *folder.Settings) { s.AddUnstamped(m) })
		}
	}
}
