package channelserver_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/channelserver"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
)

type keeper struct {
	*holdingstest.Member
	channelserver.Packer
	packed, parked []*wire.Bundle
	lookUps        int
}

func (k *keeper) Park(b *wire.Bundle) { k.parked = append(k.parked, b) }

func (k *keeper) Logged(id wire.ID) bool {
	k.lookUps++
	return k.Store.Has(id)
}

func (k *keeper) Take(b *wire.Bundle) {
	k.Member.Take(b)
	k.Delivered(b)
}

func (k *keeper) Pack(messages []*wire.Bundle) bool {
	k.packed = append(k.packed, messages...)
	return true
}

func (k *keeper) runUntil(end time.Duration, seat int) {
	for k.Deadline() <= mono.Time(end) {
		k.Tick(k.Deadline(), channelserver.Turn{Seat: seat, First: seat == 0}, k)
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
	if k.runUntil(2200*time.Millisecond, 1); len(k.packed) > 0 {
		t.Fatal("it packs though the first seat has been idle for under 2 s")
	}
	if k.runUntil(2350*time.Millisecond, 1); !slices.Equal(k.packed, []*wire.Bundle{missed}) || k.Deadline() != mono.Never {
		t.Fatalf("it packs %d messages", len(k.packed))
	}
}

func TestLaterSeatPacksWithinASecondWhatASilentFirstSeatHasLeft(t *testing.T) {
	for seat := 1; seat <= 2; seat++ {
		k := &keeper{Member: holdingstest.New(t)}
		packed, missed := k.Write(), k.Write()
		k.Add(0, []*wire.Bundle{packed, missed})
		k.runUntil(250*time.Millisecond, seat)
		for k.Take(packed); k.Deadline() <= mono.Time(time.Second); {
			k.Tick(k.Deadline(), channelserver.Turn{Seat: seat, First: true}, k)
		}
		if !slices.Equal(k.packed, []*wire.Bundle{missed}) || k.Deadline() != mono.Never {
			t.Errorf("seat %d packs %d messages", seat, len(k.packed))
		}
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

// tell shows the packer those of the messages that have reached the log.
func (l *fleetLog) tell(packer *channelserver.Packer, messages []*wire.Bundle) {
	for _, b := range messages {
		if l.Logged(b.ID) {
			packer.Delivered(b)
		}
	}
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
		var packers [3]channelserver.Packer
		for _, seat := range alive {
			packers[seat].Add(0, backlog)
		}
		for ; log.now < mono.Time(10*time.Second); log.now = log.now.Add(100 * time.Millisecond) { // a commit takes so long
			for _, log.seat = range alive {
				log.tell(&packers[log.seat], backlog)
				packers[log.seat].Tick(log.now, channelserver.Turn{Seat: log.seat, First: log.seat == alive[0]}, log)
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
	backlog := backlogOf(false)
	own, others := backlog[:1000], backlog[1000:]
	for seat := range 3 {
		log := &fleetLog{packed: map[wire.ID][]packing{}, seat: seat}
		var packer channelserver.Packer
		packer.Add(0, own)
		for _, b := range others {
			log.packed[b.ID] = []packing{{seat: seat}}
		}
		for ; log.now < mono.Time(80*time.Second); log.now = log.now.Add(time.Second) {
			packer.Add(log.now, others)
			log.tell(&packer, backlog)
			packer.Tick(log.now, channelserver.Turn{Seat: seat, First: seat == 0}, log)
		}
		if len(log.packed) != len(backlog) {
			t.Errorf("seat %d leaves %d", seat, len(backlog)-len(log.packed))
		}
	}
}

func TestALaterSeatForwardsWhatThePackerLacksBeforeItPacksIt(t *testing.T) {
	k := &keeper{Member: holdingstest.New(t)}
	missed := k.Write()
	k.Add(0, []*wire.Bundle{missed})
	var forwarded []*wire.Bundle
	var now mono.Time
	for ; len(k.packed) == 0 && now < mono.Time(10*time.Second); now = now.Add(100 * time.Millisecond) {
		other := k.Write()
		k.Add(now, []*wire.Bundle{other})
		k.Take(other)
		forwarded = append(forwarded, k.Tick(now, channelserver.Turn{Seat: 1}, k)...)
	}
	if want := []*wire.Bundle{missed}; !slices.Equal(forwarded, want) || !slices.Equal(k.packed, want) || now < mono.Time(2*time.Second) {
		t.Errorf("it forwards %d messages, and has packed %d after %v", len(forwarded), len(k.packed), now.Sub(0))
	}
}

func TestALateSeatLeadsOnlyAfterALongSilence(t *testing.T) {
	var p channelserver.Packer
	p.Leads(0, false, time.Second)
	if p.Leads(mono.Time(2*time.Second), true, time.Second) || !p.Leads(mono.Time(10*time.Second), true, time.Second) {
		t.Error("a lag of 1 s is to excuse a silence of 2 s, and not one of 10 s")
	}
}

func TestASeatThatHasJustLedForwardsItsDepositsAtOnce(t *testing.T) {
	k := &keeper{Member: holdingstest.New(t)}
	k.Leads(0, true, 0)
	forwards := func(at time.Duration) int {
		k.Add(mono.Time(at), []*wire.Bundle{k.Write()})
		return len(k.Tick(mono.Time(at), channelserver.Turn{Seat: 1, Behind: true}, k))
	}
	if soon, later := forwards(time.Second), forwards(time.Minute); soon != 1 || later != 0 {
		t.Errorf("it forwards %d deposits after a second, and %d after a minute", soon, later)
	}
}

func TestDepositsThatWaitForACiteCostNoLookUpsUntilItComes(t *testing.T) {
	k := &keeper{Member: holdingstest.New(t)}
	had, lacking := k.Write(), k.Write()
	k.Take(had)
	deposits := []*wire.Bundle{k.Write(had.ID, lacking.ID)}
	for len(deposits) < 100 {
		deposits = append(deposits, k.Write(had.ID, deposits[len(deposits)-1].ID))
	}
	k.Add(0, deposits)
	k.runUntil(200*time.Millisecond, 0)
	first := k.lookUps
	for end := 300 * time.Millisecond; end < 1500*time.Millisecond; end += 100 * time.Millisecond {
		k.Take(k.Write())
		k.runUntil(end, 0)
	}
	if k.lookUps > first || !k.Lacks() {
		t.Errorf("it has made %d look-ups after the first %d", k.lookUps-first, first)
	}
	k.Take(lacking)
	if k.runUntil(1500*time.Millisecond, 0); !slices.Equal(k.packed, deposits) {
		t.Errorf("once the cite has come, it packs %d of %d", len(k.packed), len(deposits))
	}
}

func TestABacklogIsPackedWithoutPauses(t *testing.T) {
	backlog, log := backlogOf(false), &fleetLog{packed: map[wire.ID][]packing{}}
	var packer channelserver.Packer
	for packer.Add(0, backlog); packer.Deadline() < mono.Time(600*time.Millisecond); {
		log.now = packer.Deadline()
		packer.Tick(log.now, channelserver.Turn{First: true, Carries: true}, log)
		log.tell(&packer, backlog)
	}
	if len(log.packed) < len(backlog) {
		t.Errorf("0.2 s after they were due, %d of %d are packed", len(log.packed), len(backlog))
	}
}
