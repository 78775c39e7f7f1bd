package keeper_test

import (
	"math/rand/v2"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/keeper"
	"kestrel.example/skein/internal/store/disk/reserve"
)

func TestAKeeperWithOnlyShortLogsHoldsRoomForAList(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	k := w.keepers[0]
	k.Node = must(engine.Open(w.now, engine.Config{
		FS: k.disk, Rand: rand.NewChaCha8([32]byte{}), Codec: wire.Direct{}, Out: k, Wall: k.wall, Key: k.key, Server: true, Reserve: reserve.New(k.disk),
	}))
	k.keeper = must(keeper.Start(w.now, k.Node, keeper.Config{FS: k.disk, Wall: w.wall}))
	if held, err := k.disk.Open("reserve"); err != nil || held.Size() < 64<<10 {
		t.Errorf("it holds too little back: %v", err)
	}
}
