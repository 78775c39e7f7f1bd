package frame

import "encoding/binary"

// FirstSized is the first kind whose frames state their length, so that a receiver can skip those that it does not
// know. Every new frame takes such a kind.
//
//	kind | length | body
const FirstSized Kind = 128

// AppendSized appends a frame of a kind from FirstSized up. [wire.Reader.Sized] reads its body.
func AppendSized(b []byte, kind Kind, body []byte) []byte {
	return append(binary.AppendUvarint(append(b, byte(kind)), uint64(len(body))), body...)
}
