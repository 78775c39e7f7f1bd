package folder

import (
	"cmp"
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// Seat is how other members know a folder. A member's ID stands for one disk: it stays through any damage, and a copy
// takes another. Its origin, which is the first of those IDs, stands for the same disk through any rejoins.
type Seat struct {
	// Number makes the member's ID from its key. Zero stands for the folder's mark.
	Number link.Folder `json:"number,omitempty"`
	// Origin is set once the folder knows that it is not the only one which had its first ID.
	Origin link.Folder `json:"origin,omitempty"`
	// Source is the origin of the folder that this is a copy of, until the two have met.
	Source link.Folder `json:"source,omitempty"`
	// Birth is the folder's [Birth] when the member last compared with its neighbours, or zero if that is not known.
	Birth int64 `json:"birth,omitempty"`
}

// BecomeCopy makes the folder's ID and origin from its mark, which it must have drawn as a copy. No other copy of its
// source can then take it for an earlier self.
func (m *Membership) BecomeCopy() {
	if m.Number = 0; m.Origin != numberOf(m.Mark) {
		m.Source, m.Origin = m.OriginNumber(), numberOf(m.Mark)
	}
}

// MemberNumber returns the number that the member's ID is made from.
func (m *Membership) MemberNumber() link.Folder { return cmp.Or(m.Number, numberOf(m.Mark)) }

// OriginNumber returns the number of its origin. All folders of format 1 had the same, so theirs go by the salt.
func (m *Membership) OriginNumber() link.Folder {
	return cmp.Or(m.Origin, numberOf(m.JoinedWith()), link.Folder(m.StampSalt), 1)
}

func numberOf(mark wire.FolderMark) link.Folder { return link.Folder(binary.BigEndian.Uint16(mark[:])) }
