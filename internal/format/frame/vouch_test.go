package frame_test

import (
	"strings"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

func init() {
	zeros := strings.Repeat("00", wire.HashSize)
	pin("46 02"+zeros+"01 03"+zeros, frame.Doubt{ID: wire.ID{Height: 2}, Heads: []wire.ID{{Height: 3}}}, frame.ReadDoubt)
	pin("47 02"+zeros+"05"+strings.Repeat("00", 31), frame.Vouch{ID: wire.ID{Height: 2}, Later: [32]byte{5}}, frame.ReadVouch)
}
