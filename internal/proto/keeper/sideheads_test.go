package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func TestAKeeperNamesAnExpiredSideBranchAfterManyLaterOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	bob := w.attached(1)
	bob.keep("one")
	bob.keep("two")
	w.change(func(l *fleet.List) { l.Policy.RetainAge = time.Hour })
	w.run(time.Second)
	keeper := w.keepers[0].Channel(bob.ID())
	var expired []wire.ID
	for i := range byte(40) {
		id := wire.NewSolo(bob.ID(), bob.phone.key, wire.Nonce{i}, nil, []byte("aside")).ID
		keeper.TakeExpired(id)
		expired = append(expired, id)
	}
	w.run(5 * time.Second)
	if unnamed := slices.DeleteFunc(expired, func(id wire.ID) bool { return slices.Contains(keeper.StoredHeads(), id) }); len(unnamed) > 0 {
		t.Errorf("no visitor hears of %d of the 40", len(unnamed))
	}
}
