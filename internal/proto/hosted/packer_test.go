package hosted_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/hosted"
)

type keeper struct {
	*holdingstest.Member
	hosted.Packer
	packed, parked []*wire.Bundle
}

func (k *keeper) Logged(id wire.ID) bool { return k.Store.Has(id) }
func (k *keeper) Park(b *wire.Bundle)    { k.parked = append(k.parked, b) }

func (k *keeper) Pack(messages []*wire.Bundle) bool {
	k.packed = append(k.packed, messages...)
	return true
}

func (k *keeper) runUntil(end time.Duration, seat int) {
	for k.Deadline() <= mono.Time(end) {
		k.Tick(k.Deadline(), hosted.Turn{Seat: seat}, k)
	}
}

func TestLaterSeatPacksOnlyWhatTheFirstHasNot(t *testing.T) {
	k := &keeper{Member: holdingstest.New(t)}
	packed, missed := k.Write(), k.Write()
	k.Add(0, []*wire.Bundle{packed, missed})
	if k.runUntil(250*time.Millisecond, 1); len(k.packed) > 0 {
		t.Fatal("it packs in the first seat's turn")
	}
	k.Take(packed)
	if k.runUntil(time.Second, 1); !slices.Equal(k.packed, []*wire.Bundle{missed}) || k.Deadline() != mono.Never {
		t.Fatalf("it packs %d messages", len(k.packed))
	}
}

func TestDepositWithoutItsDepsHoldsUpNoOtherAndIsParked(t *testing.T) {
	k := &keeper{Member: holdingstest.New(t)}
	lacking, first := k.Write(k.Write().ID), k.Write()
	second := k.Write(first.ID)
	k.Add(0, []*wire.Bundle{lacking, first, second, first})
	if k.runUntil(time.Second, 0); !slices.Equal(k.packed, []*wire.Bundle{first, second}) || len(k.parked) > 0 {
		t.Fatalf("it packs %d messages, and parks %d", len(k.packed), len(k.parked))
	}
	if k.runUntil(3*time.Second, 0); !slices.Equal(k.parked, []*wire.Bundle{lacking}) {
		t.Fatalf("it parks %d messages", len(k.parked))
	}
}
