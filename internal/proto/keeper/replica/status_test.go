package replica

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func TestASeatIsFilledOnlyOnceThatIsOnDisk(t *testing.T) {
	w, _, _, c := trio(t)
	d := w.replace(c)
	d.saveErr = errors.New("read-only file system")
	w.run(3 * time.Second)
	if status := d.seats.Status(w.now); status.Unfilled != status.Seats || status.DiskError == "" {
		t.Errorf("%+v", status)
	}
	d.saveErr = nil
	w.run(2 * time.Second)
	if status := d.seats.Status(w.now); status.Unfilled > 0 || status.DiskError != "" {
		t.Errorf("afterwards %+v", status)
	}
}

func TestAKeeperThatNoSiblingReachesIsNotReady(t *testing.T) {
	w, a, b, c := trio(t)
	w.cut[[2]*keeper{a, c}], w.cut[[2]*keeper{b, c}] = true, true
	if w.run(6 * time.Second); c.seats.Status(w.now).Ready > 0 {
		t.Error("its own polls make it ready")
	}
}

func TestTheConfirmationOfAListLapses(t *testing.T) {
	w, a, b, c := trio(t)
	spare := w.newKeeper()
	spare.start()
	if w.run(10 * time.Second); spare.seats.Status(w.now).Unconfirmed {
		t.Fatal("nobody has confirmed it")
	}
	for _, k := range []*keeper{a, b, c} {
		w.sever(spare, k, true)
	}
	if w.run(6 * time.Second); !spare.seats.Status(w.now).Unconfirmed {
		t.Error("it may have been given seats since")
	}
}

func TestAcceptLossEndsACopyFromAKeeperThatHasDied(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(2 * time.Second)
	w.stalled = true
	for i := range 1000 { // in every shard, since one that is ready would fence the dead keeper
		c.store(wire.ChannelID{byte(i), byte(i >> 8), byte(i), byte(i), 7: byte(i)}, message)
	}
	c.store(room, wire.ID{Height: 2})
	b.start()
	w.run(time.Second)
	c.seats, w.stalled = nil, false
	if w.run(time.Minute); b.counts(room) {
		t.Fatal("it does not wait")
	}
	b.seats.Serve(w.now, w.list.Fleet, AcceptLossRequest())
	w.run(2 * time.Second)
	wantAgreed(t, a, b)
}

func TestAStuckKeeperIsNotInformed(t *testing.T) {
	w, a, b, _ := trio(t)
	for _, k := range []*keeper{a, b} {
		k.disk = emptyDisk()
		k.start()
	}
	for _, accepted := range []bool{false, true} {
		w.run(2 * time.Second)
		for i, k := range []*keeper{a, b} {
			if k.seats.Informed(w.now, room) != accepted {
				t.Errorf("keeper %d is informed: %v", i, !accepted)
			}
			k.seats.Serve(w.now, w.list.Fleet, AcceptLossRequest())
		}
	}
}

func TestAKeeperThatWasAwayWhileBothSiblingsLostTheirDisksIsStuck(t *testing.T) {
	w, a, b, c := trio(t)
	w.sever(a, c, true)
	w.sever(b, c, true)
	w.run(10 * time.Second)
	for _, k := range []*keeper{a, b} {
		k.disk = emptyDisk()
		k.start()
	}
	clear(w.cut)
	if w.run(3 * time.Second); c.seats.Informed(w.now, room) || c.seats.Status(w.now).Stuck == 0 {
		t.Errorf("%+v", c.seats.Status(w.now))
	}
}
