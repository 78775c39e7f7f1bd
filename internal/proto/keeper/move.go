package keeper

import (
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// movePart is an open channel's last change of introducers, as a metadata.Part. The ticket has only the first ones, and
// an owned channel's changes are records.
type movePart struct {
	keeper  *Keeper
	channel *kept
}

func (m movePart) Digest() uint64 {
	if m.channel.owned {
		return 0
	}
	return m.channel.Settings().Move.Edition
}

func (m movePart) Items() (hashes []uint64, _ func(int) []byte) {
	if edition := m.Digest(); edition != 0 {
		hashes = []uint64{edition}
	}
	return hashes, func(int) []byte { return m.channel.Settings().Move.Append(nil) }
}

func (m movePart) Take(items [][]byte) {
	r := wire.NewReader(items[0])
	r.Byte()
	if move := frame.ReadMove(&r); r.Err() == nil && !m.channel.owned && move.Edition > m.Digest() && m.channel.TakeMove(move) == nil {
		m.keeper.savePasses(m.channel)
	}
}

// Storing goes by the passes, which are in the same file.
func (m movePart) Storing() bool { return m.channel.Storing() }
