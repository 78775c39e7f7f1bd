package folder

import (
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/format/wire"
)

// ChainMark returns the mark that new messages carry. That is Mark, unless an earlier release drew it.
//
// A copy from before the upgrade may yet be run by that release, which dates no message. Readers take those for new only if
// the chain of Mark has not grown meanwhile, so this release leaves it alone. Every copy of the folder comes to the same
// next mark, and so still knows the others' messages for its own.
func (m *Membership) ChainMark() (next wire.FolderMark) {
	if m.MarkIsDated || m.Mark == next {
		return m.Mark
	}
	binary.BigEndian.PutUint16(next[:], binary.BigEndian.Uint16(m.Mark[:])%math.MaxUint16+1)
	return next
}

// Wrote reports whether a message is from this folder or a copy of it, since the mark was last drawn.
func (m *Membership) Wrote(message *wire.Message, key wire.Key) bool {
	return message.SentBy(key, m.Mark) || message.SentBy(key, m.ChainMark())
}
