package replica

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/long"
)

var room, message = wire.ChannelID{1}, wire.ID{Height: 1}

// trio returns a running fleet in which a and b have the message, and c has yet to hear of it.
func trio(t *testing.T) (w *world, a, b, c *keeper) {
	w = newWorld(t, 1, 3)
	w.run(time.Second)
	a, b, c = w.keepers[0], w.keepers[1], w.keepers[2]
	a.store(room, message)
	b.store(room, message)
	return w, a, b, c
}

func wantAgreed(t *testing.T, keepers ...*keeper) {
	t.Helper()
	for i, k := range keepers {
		if !k.view(room).Agrees(keepers[0].view(room)) || !k.Has(room, message) {
			t.Fatalf("keeper %d has the view %x and %v: %+v", i, k.view(room), k.logs[room], k.seats.Status(k.w.now))
		}
	}
}

func TestSiblingGetsTicketAndMessages(t *testing.T) {
	for _, long := range []bool{false, true} {
		w, a, b, c := trio(t)
		if w.long = long; long {
			w.run(shortTries * chaseEvery)
		}
		w.run(2 * time.Second)
		wantAgreed(t, a, b, c)
	}
}

func TestOldDiskWaitsForBothSiblings(t *testing.T) {
	w, a, b, c := trio(t)
	before := a.view(room)
	a.logs[room], b.seats = nil, nil
	a.start()
	if w.run(time.Minute); a.counts(room) || a.seats.Status(w.now).Waiting != fleet.Shards {
		t.Fatalf("it counts without the message: %+v", a.seats.Status(w.now))
	}
	b.start()
	w.run(2 * time.Second)
	if wantAgreed(t, a, b, c); a.view(room) == before {
		t.Error("the view is that of the lost disk")
	}
}

func TestTwoThatRunCoverForTheDead(t *testing.T) {
	w, a, b, c := trio(t)
	b.seats = nil
	w.run(fenceAfter + time.Second)
	for _, k := range []*keeper{a, c, a} {
		k.disk = emptyDisk()
		k.start()
		w.run(2 * time.Second)
		wantAgreed(t, a, c)
	}
	b.start()
	w.run(time.Second)
	wantAgreed(t, a, b, c)
}

func TestACutOffKeeperStopsSayingReadyBeforeItIsFenced(t *testing.T) {
	w, a, b, c := trio(t)
	w.sever(b, a, true)
	w.sever(b, c, true)
	for range 100 {
		if w.run(fenceAfter / 50); b.seats.Status(w.now).Ready > 0 && !b.view(room).Agrees(a.view(room)) {
			t.Fatalf("it does not count, and says %+v", b.seats.Status(w.now))
		}
	}
	if status := a.seats.Status(w.now); status.Ready < status.Seats {
		t.Errorf("one of the other two says %+v", status)
	}
}

func TestOneBadLinkFencesNobody(t *testing.T) {
	w, a, b, c := trio(t)
	w.sever(a, b, true)
	w.run(time.Minute)
	wantAgreed(t, a, b, c)
}

func TestTwoLostDisksWaitForTheOperator(t *testing.T) {
	w, a, b, c := trio(t)
	for _, k := range []*keeper{b, c} {
		k.disk = emptyDisk()
		k.start()
	}
	w.run(time.Minute)
	if answer := b.seats.Serve(w.now, a.Key, AcceptLossRequest()); answer != nil || b.counts(room) || b.seats.Status(w.now).Stuck != fleet.Shards {
		t.Fatalf("%+v, answer %s", b.seats.Status(w.now), answer)
	}
	b.seats.Serve(w.now, w.list.Fleet, AcceptLossRequest())
	w.run(time.Second)
	b.start()
	w.run(time.Second)
	wantAgreed(t, a, b, c)
	var status Status
	if err := json.Unmarshal(b.seats.Serve(w.now, w.list.Fleet, StatusRequest()), &status); err != nil || len(status.Losses) != 1 || status.Losses[0].Shards != fleet.Shards {
		t.Errorf("%+v, %v", status, err)
	}
}

func TestSuccessorSpreadsItsListAndRefills(t *testing.T) {
	w, a, b, c := trio(t)
	d := w.replace(a)
	w.run(3 * time.Second)
	if wantAgreed(t, b, c, d); a.seats.Seated(room) || a.seats.List().Number != 2 {
		t.Error("the replaced keeper has not heard")
	}
}

func TestDrainedKeeperLetsGoOnceItsSuccessorIsReady(t *testing.T) {
	for phase := time.Duration(0); phase < rarePoll; phase += pollEvery / 2 {
		drain(t, time.Minute+phase)
	}
}

func drain(t *testing.T, successorIsDownFor time.Duration) {
	w, a, b, c := trio(t)
	d, next := w.newKeeper(), w.list.Next()
	next.Keepers = append(next.Keepers, d.Keeper)
	next.Shards[fleet.ShardOf(room)][next.SeatOf(fleet.ShardOf(room), 0)] = fleet.Seat{Keeper: 3, Since: 2}
	w.sign(next)
	a.seats.Offer(w.now, next)
	if w.run(successorIsDownFor); len(a.released) > 0 {
		t.Fatal("it let go while its heir was down")
	}
	onlyHere := wire.ID{Height: 2}
	a.store(room, onlyHere)
	d.start()
	for end := w.now.Add(5 * time.Second); w.now < end; {
		if w.run(10 * time.Millisecond); len(a.released) > 0 && (!d.Has(room, onlyHere) || !d.counts(room)) {
			t.Fatalf("it let go while its heir has %v", d.logs[room])
		}
	}
	if wantAgreed(t, b, c, d); !slices.Equal(a.released, []wire.ChannelID{room}) {
		t.Errorf("released %v", a.released)
	}
}

func TestOneChannelThatCannotBeCopiedBarsNoOther(t *testing.T) {
	w, a, b, c := trio(t)
	other := room
	other[15] = 1
	b.store(other, message)
	c.start()
	for !c.counts(wire.ChannelID{1, 15: 2}) {
		w.turn(time.Millisecond, 1)
	}
	b.logs[other] = nil // as if it could not be read
	w.run(5 * time.Second)
	if wantAgreed(t, a, b, c); c.counts(other) {
		t.Error("it counts for the channel that it lacks")
	}
}

func TestRefillOfManyChannelsEndsUnderLoad(t *testing.T) {
	w, a, b, c := trio(t)
	channels := make([]wire.ChannelID, 6000)
	for i := range channels {
		binary.BigEndian.PutUint64(channels[i][:], uint64(i))
		a.store(channels[i], message)
		b.store(channels[i], message)
	}
	c.disk = emptyDisk()
	c.start()
	for height := uint64(2); c.seats.Status(w.now).Ready < fleet.Shards; height++ {
		for range 20 {
			a.store(channels[w.rand.IntN(100)], wire.ID{Height: height})
		}
		if w.run(10 * time.Millisecond); height > 1000 {
			t.Fatalf("after 10 s: %+v", c.seats.Status(w.now))
		}
	}
	if i := slices.IndexFunc(channels, func(id wire.ChannelID) bool { return !c.Has(id, message) }); i >= 0 {
		t.Errorf("ready without channel %d", i)
	}
}

func TestStrangersGetOnlyTheList(t *testing.T) {
	w, a, _, _ := trio(t)
	for number := range uint64(2) {
		r, ok := parseReport(a.seats.Serve(w.now, wire.Key{9}, poll{list: number, wants: []Want{{Channel: room}}}.append()))
		if !ok || len(r.entries)+len(r.parcels) > 0 || (len(r.newer) > 0) != (number == 0) {
			t.Errorf("%+v", r)
		}
	}
}

// word is a receipt, or an answer that lacks a message. Either may take any time to reach its phone.
type word struct {
	from *keeper
	view fleet.View
}

func quorum(words map[word]bool) bool {
	seen := map[fleet.View]bool{}
	for w := range words {
		if seen[w.view] {
			return true
		}
		seen[w.view] = true
	}
	return false
}

// A message is kept once two receipts agree. No two answers that are given after that may agree without it.
func TestNoInterleavingHidesAKeptMessage(t *testing.T) {
	long.Skip(t)
	kept := 0
	for seed := range uint64(600) {
		kept += interleave(t, seed, false)
	}
	if kept < 50_000 {
		t.Errorf("only %d messages were kept", kept)
	}
}

func TestFaultsAtOneSeatNeverNeedTheOperator(t *testing.T) {
	long.Skip(t)
	for seed := range uint64(600) {
		interleave(t, seed, true)
	}
}

// excuseSuspicions accepts the loss where two disks are whole, and all that is in doubt is whether one of those is old.
func excuseSuspicions(w *world) {
	for _, k := range w.keepers {
		if k.seats == nil || k.seats.Status(w.now).Stuck == 0 {
			continue
		}
		i := fleet.ShardOf(room)
		sh := &k.seats.shards[i]
		whole := []bool{k.seats.whole(i, sh), sh.siblings[0].whole.has(i), sh.siblings[1].whole.has(i)}
		if len(slices.DeleteFunc(whole, func(is bool) bool { return !is })) == fleet.Quorum {
			k.seats.Serve(w.now, w.list.Fleet, AcceptLossRequest())
		}
	}
}

func interleave(t *testing.T, seed uint64, oneSeat bool) (kept int) {
	w := newWorld(t, seed, 3)
	seated, snapshots := slices.Clone(w.keepers), map[*keeper]disk{}
	receipts, denials := make([]map[word]bool, 1), make([]map[word]bool, 1) // by height, which begins at 1
	var hurt *keeper                                                        // whose disk is lost or old, until it is ready again
	calm, share := 12<<w.rand.IntN(4), 0.2+0.8*w.rand.Float64()
	if oneSeat {
		w.run(time.Second)
	}
	for range 600 {
		seat := w.rand.IntN(3)
		if oneSeat {
			seat, share = int(seed%3), 1
		}
		switch k, fault := seated[seat], w.rand.IntN(calm); {
		case fault == 0:
			k.seats = nil
		case fault == 1 || fault == 2 && k.seats == nil:
			k.start()
		case fault == 3:
			snapshots[k] = k.clone()
		case fault == 4:
			cut := w.rand.IntN(2) == 0
			for _, other := range w.keepers {
				w.sever(k, other, other != k && cut && w.rand.IntN(4) > 0)
			}
		case hurt != nil:
		case fault == 5:
			hurt, k.disk = k, emptyDisk()
			k.start()
		case fault == 6 && snapshots[k].logs != nil:
			hurt, k.disk = k, snapshots[k].clone()
			k.start()
		case fault == 7 && len(w.keepers) < 6:
			hurt = w.replace(k)
			seated[seat] = hurt
		}
		w.turn(time.Duration(w.rand.Int64N(int64(time.Second))), share)
		if !oneSeat {
			excuseSuspicions(w)
		}
		if hurt != nil && hurt.seats != nil && hurt.seats.where(func(_ fleet.Shard, sh *shard) bool { return sh.stage == ready }) == 1<<fleet.Shards-1 && hurt.record.Whole == hurt.seats.record.Whole {
			hurt = nil
		}
		// Each turn has a new message, and authors' retries of the last few reach keepers at random.
		receipts, denials = append(receipts, map[word]bool{}), append(denials, map[word]bool{})
		w.retainFrom = max(1, len(receipts)-40)
		for _, k := range w.keepers {
			if k.seats != nil {
				k.store(room, wire.ID{Height: uint64(max(1, len(receipts)-1-w.rand.IntN(1+w.rand.IntN(30))))})
			}
		}
		for m := w.retainFrom; m < len(receipts); m++ {
			for _, k := range w.keepers {
				switch {
				case !k.counts(room):
				case k.Has(room, wire.ID{Height: uint64(m)}):
					receipts[m][word{k, k.view(room)}] = true
				case quorum(receipts[m]):
					denials[m][word{k, k.view(room)}] = true
				}
			}
			if quorum(denials[m]) {
				t.Fatalf("seed %d: two keepers agree without message %d, which was kept", seed, m)
			}
		}
	}
	clear(w.cut)
	for _, k := range seated {
		if k.seats == nil {
			k.start()
		}
	}
	for range 5 {
		if !oneSeat {
			excuseSuspicions(w)
		}
		w.run(time.Second)
	}
	for _, k := range seated {
		if !k.view(room).Agrees(seated[0].view(room)) {
			t.Fatalf("seed %d: the fleet has not healed: %+v", seed, k.seats.Status(w.now))
		}
	}
	return len(slices.DeleteFunc(receipts, func(r map[word]bool) bool { return !quorum(r) }))
}

func TestKeepersOnASlowLineGetReady(t *testing.T) {
	w, a, b, c := trio(t)
	for _, k := range w.keepers {
		k.start()
		for range 20 {
			w.turn(quietAfter+pollEvery, 1)
		}
		wantAgreed(t, a, b, c)
	}
}
