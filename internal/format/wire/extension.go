package wire

import (
	"encoding/binary"
	"iter"
	"slices"
)

// MaxExtensions is the most bytes that a message's extensions may take.
const MaxExtensions = 512

// ExtensionType says what an extension means.
type ExtensionType uint64

// Essential reports whether a reader that does not know t would misread the payload. The odd types are.
func (t ExtensionType) Essential() bool { return t%2 == 1 }

// understood lists the essential types that this build can read. None is defined yet.
var understood []ExtensionType

// unreadable is the type under which a list yields whatever follows its last whole entry.
const unreadable = ^ExtensionType(0)

// Extensions is a list of type, length and value that an author signs with a message.
//
// To the protocol it is opaque bytes, like the payload, so that nothing in it can make members disagree on
// whether a bundle is valid or when it is delivered. Only a reader of the log looks inside.
type Extensions []byte

// With returns e with one more entry. The caller keeps the list within MaxExtensions.
func (e Extensions) With(t ExtensionType, value []byte) Extensions {
	return append(binary.AppendUvarint(binary.AppendUvarint(slices.Clip(e), uint64(t)), uint64(len(value))), value...)
}

// cut splits off the first entry.
func (e Extensions) cut() (t ExtensionType, value []byte, rest Extensions) {
	r := NewReader(e)
	if t, value = ExtensionType(r.Uvarint()), r.Sized(); r.Err() != nil {
		return unreadable, e, nil
	}
	return t, value, r.rest
}

// All yields the entries in order.
func (e Extensions) All() iter.Seq2[ExtensionType, []byte] {
	return func(yield func(ExtensionType, []byte) bool) {
		for unread := e; len(unread) > 0; {
			t, value, rest := unread.cut()
			if unread = rest; !yield(t, value) {
				return
			}
		}
	}
}

// essential returns the list of e's essential entries. Through All, every parsed message would escape to the heap.
func (e Extensions) essential() (essential Extensions) {
	for len(e) > 0 {
		t, value, rest := e.cut()
		if e = rest; t.Essential() {
			essential = essential.With(t, value)
		}
	}
	return essential
}

// Unsupported reports whether m has an essential extension that this build does not know, or a malformed list.
// An app gets such a message without its payload.
func (m *Message) Unsupported() bool {
	for t := range m.Extensions.All() {
		if t.Essential() && !slices.Contains(understood, t) {
			return true
		}
	}
	return false
}
