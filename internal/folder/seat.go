package folder

import (
	"cmp"
	"encoding/binary"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// Seat is how other members know a folder. A member's ID stands for one disk: it stays through any damage, and a copy
// takes another.
type Seat struct {
	// Number makes the member's ID from its key. Zero stands for the folder's mark.
	Number link.Folder `json:"number,omitempty"`
}

// MemberNumber returns the number that the member's ID is made from.
func (m *Membership) MemberNumber() link.Folder { return cmp.Or(m.Number, numberOf(m.Mark)) }

func numberOf(mark wire.FolderMark) link.Folder { return link.Folder(binary.BigEndian.Uint16(mark[:])) }

// BecomeCopy makes the folder's ID from its mark, which it must have drawn as a copy.
func (m *Membership) BecomeCopy() {
	m.Number = 0
	m.takeDevice()
}

// NextDevice returns the device in every ID that this folder or a copy of it takes from now on.
func (m *Membership) NextDevice() link.Device {
	scope := m.Scope()
	return cmp.Or(m.Device, link.Device(derive(0, scope[:])), 1)
}

func (m *Membership) takeDevice() {
	m.Device, m.KeyOnlyBefore = m.NextDevice(), m.KeyOnlyBefore || m.Device == 0
}
