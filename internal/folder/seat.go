package folder

import (
	"cmp"
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// Seat is how other members know a folder. A member's ID stands for one disk: it stays through any damage, and a copy
// takes another. Its origin, which is the first of those IDs, stands for one device through any restores and rejoins.
type Seat struct {
	// Number makes the member's ID from its key. Zero stands for the folder's mark.
	Number link.Folder `json:"number,omitempty"`
	// Origin is set once the folder has run beside another of its origin, and so has become an origin itself.
	Origin link.Folder `json:"origin,omitempty"`
}

// MemberNumber returns the number that the member's ID is made from.
func (m *Membership) MemberNumber() link.Folder { return cmp.Or(m.Number, numberOf(m.Mark)) }

// OriginNumber returns the number of its origin. All folders of format 1 had the same, so theirs go by the salt.
func (m *Membership) OriginNumber() link.Folder {
	return cmp.Or(m.Origin, numberOf(m.JoinedWith()), link.Folder(m.StampSalt), 1)
}

func numberOf(mark wire.FolderMark) link.Folder { return link.Folder(binary.BigEndian.Uint16(mark[:])) }
