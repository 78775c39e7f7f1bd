package link

import (
	"encoding/binary"
	"net/netip"

	"kestrel.example/skein/internal/format/wire"
)

// Purpose is why a member dials. The other end uses it to decide whether it has room.
type Purpose uint8

// The purposes. One that a member does not know counts as Fill.
const (
	Fill    Purpose = iota // either end may do without this link
	Enter                  // the dialler knows only this member, and would take a referral
	Connect                // the link may be all that joins two parts of the channel
	Fetch                  // the other end may be the only holder of something that the dialler lacks
)

// Greeting is what each end of a handshake says about itself.
type Greeting struct {
	Dialect Dialect
	Key     wire.Key
	Folder  Folder
	Device  Device
	// Port, unless zero, is where strangers can reach the sender, whatever port its packets come from.
	Port uint16
	// Instance is drawn at each start. It tells a restart or a clone from a second dial.
	Instance uint64
	// Serial counts the handshakes of an instance.
	Serial uint64
	// Link is the ID to put on packets for the sender.
	Link  ID
	State State
	// To is the address that the greeting was sent to, which is how the receiver looks from outside.
	To netip.AddrPort

	// The rest means something only in a hello.

	Purpose Purpose
	// Cold says that, as far as the sender knows, the receiver has never sent it anything.
	Cold bool
	// HasFleet says that the sender knows the channel's keepers.
	HasFleet bool
	// Resume, unless zero, is the receiver's ID of a link that has gone quiet. If the receiver still
	// has that link, no new one is wanted.
	Resume ID
}

// encode keeps the fields up to the lowest version where versions 1 to 4 had them, so that those can name this one.
func (g *Greeting) encode() []byte {
	b := append(make([]byte, 0, 160), g.Key[:]...)
	b = binary.BigEndian.AppendUint64(b, g.Instance)
	b = binary.BigEndian.AppendUint64(b, g.Serial)
	b = appendID(appendID(b, g.Link), g.Resume)
	b = append(b, g.State.bits(), byte(g.Purpose), flag(g.Cold, 1)|flag(g.HasFleet, 2))
	b = append(wire.AppendAddr(b, g.To), g.Dialect.Lowest, g.Dialect.Highest)
	b = binary.BigEndian.AppendUint32(b, uint32(g.Dialect.Features))
	b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, uint16(g.Folder)), g.Port)
	return binary.BigEndian.AppendUint16(b, uint16(g.Device))
}

// parseGreeting ignores the flags that it does not know, and all that follows the fields that it does.
func parseGreeting(data []byte) (g Greeting, ok bool) {
	r := wire.NewReader(data)
	r.Fill(g.Key[:])
	g.Instance, g.Serial = r.Uint64(), r.Uint64()
	g.Link, g.Resume = readID(&r), readID(&r)
	g.State = stateOf(r.Byte())
	if g.Purpose = Purpose(r.Byte()); g.Purpose > Fetch {
		g.Purpose = Fill
	}
	flags := r.Byte()
	g.Cold, g.HasFleet, g.To = flags&1 != 0, flags&2 != 0, r.Addr()
	lowest := uint8(1) // which has a zero here, or nothing
	if r.Len() > 0 {
		lowest = max(1, r.Byte())
	}
	if g.Dialect = (Dialect{Lowest: lowest, Highest: lowest}); lowest >= FirstVersion {
		g.Dialect.Highest, g.Dialect.Features = r.Byte(), Features(r.Uint32())
		g.Folder, g.Port, g.Device = Folder(ReadUint16(&r)), ReadUint16(&r), Device(ReadUint16(&r))
	}
	return g, r.Err() == nil && g.Link != 0
}
