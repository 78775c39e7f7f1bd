package hosted_test

import (
	"bytes"
	"crypto/ed25519"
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
		k.Tick(k.Deadline(), hosted.Turn{Seat: seat, First: seat == 0}, k)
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
	if k.runUntil(2500*time.Millisecond, 1); !slices.Equal(k.packed, []*wire.Bundle{missed}) || k.Deadline() != mono.Never {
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

// fleetLog is a log as one of three keepers has it. What a sibling packs takes a second to get there.
type fleetLog struct {
	now    mono.Time
	packed map[wire.ID][]packing
	seat   int
	parked int
}

type packing struct {
	seat int
	at   mono.Time
}

func (l *fleetLog) Logged(id wire.ID) bool {
	return slices.ContainsFunc(l.packed[id], func(p packing) bool { return p.seat == l.seat || l.now.Sub(p.at) >= time.Second })
}

func (l *fleetLog) Park(*wire.Bundle) { l.parked++ }

func (l *fleetLog) Pack(messages []*wire.Bundle) bool {
	for _, b := range messages {
		l.packed[b.ID] = append(l.packed[b.ID], packing{l.seat, l.now})
	}
	return true
}

// backlogOf returns twenty messages of each of 200 authors. With replies, those of every other author follow the last of the one before.
func backlogOf(replies bool) (backlog []*wire.Bundle) {
	for author := range byte(200) {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{author}, ed25519.SeedSize))
		var deps []wire.ID
		if replies && author%2 == 1 {
			deps = []wire.ID{backlog[len(backlog)-1].ID}
		}
		for range 20 {
			b := wire.NewSolo(wire.ChannelID{}, key, wire.Nonce{}, deps, []byte("hello"))
			backlog, deps = append(backlog, b), []wire.ID{b.ID}
		}
	}
	return backlog
}

func TestTheFirstLiveSeatPacksABacklogOnce(t *testing.T) {
	for i, alive := range [][]int{{0, 1, 2}, {0, 1, 2}, {1, 2}, {0, 2}, {0, 1}, {2}} {
		backlog, log := backlogOf(i == 0), &fleetLog{packed: map[wire.ID][]packing{}}
		var packers [3]hosted.Packer
		for _, seat := range alive {
			packers[seat].Add(0, backlog)
		}
		for ; log.now < mono.Time(10*time.Second); log.now = log.now.Add(100 * time.Millisecond) { // a commit takes so long
			for _, log.seat = range alive {
				packers[log.seat].Tick(log.now, hosted.Turn{Seat: log.seat, First: log.seat == alive[0]}, log)
			}
		}
		copies := 0
		for _, packings := range log.packed {
			copies += len(packings)
		}
		if len(log.packed) != len(backlog) || copies > len(backlog) || log.parked > 0 {
			t.Errorf("seats %v pack %d of %d messages in %d copies, and park %d", alive, len(log.packed), len(backlog), copies, log.parked)
		}
	}
}

func TestABacklogThatOnlyOneKeeperHasIsPackedThoughItsSiblingsStayAtWork(t *testing.T) {
	backlog, log := backlogOf(false), &fleetLog{packed: map[wire.ID][]packing{}, seat: 1}
	own, others := backlog[:1000], backlog[1000:]
	var packer hosted.Packer
	packer.Add(0, own)
	for _, b := range others {
		log.packed[b.ID] = []packing{{seat: 1}}
	}
	for ; log.now < mono.Time(80*time.Second); log.now = log.now.Add(time.Second) {
		packer.Add(log.now, others)
		packer.Tick(log.now, hosted.Turn{Seat: 1}, log)
	}
	if len(log.packed) != len(backlog) {
		t.Errorf("%d are left", len(backlog)-len(log.packed))
	}
}
