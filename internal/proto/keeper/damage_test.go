package keeper_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/keeper"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/reserve"
)

// failReads makes the files with that in their names unreadable.
func (n *node) failReads(part string) {
	n.disk.SetHook(func(op memdisk.Op, name string) error {
		if (op == memdisk.OpOpen || op == memdisk.OpRead) && strings.Contains(name, part) {
			return errors.New("input/output error")
		}
		return nil
	})
}

func TestSubscriptionsOutlastAFailedReadAtEveryKeeper(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	for _, k := range w.keepers {
		k.failReads(".subscriptions")
		k.start()
	}
	w.run(3 * time.Second)
	for _, k := range w.keepers {
		k.disk.SetHook(nil)
	}
	must(0, w.ann.subscribe("ann"))
	for seat := range w.seats {
		w.restart(seat)
	}
	w.expect(w.ann.keep("news"))
}

func TestSubscriptionsThatCannotBeReadAreCopiedFromBothSiblings(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.seats[0].failReads(".subscriptions")
	if w.restart(0); !w.seats[0].ready() {
		t.Errorf("%+v", w.seats[0].keeper.Status(w.now))
	}
	w.expect(w.ann.keep("news"))
}

func TestTheStatusNamesAChannelThatCannotBeRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, k := w.attached(1), w.keepers[0]
	ann.keep("hello")
	w.run(time.Second)
	k.failReads(".log")
	k.start()
	if w.run(3 * time.Second); !strings.Contains(fmt.Sprint(k.keeper.Status(w.now)), ann.ID().String()) {
		t.Errorf("%+v", k.keeper.Status(w.now))
	}
}

func TestKeepersThatHaveMendedTheirLogsCountAsWholeAtARestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	ann.keep("welcome")
	bob.keep("hello")
	w.run(15 * time.Second)
	ann.phone.Sleep(w.now)
	bob.phone.Sleep(w.now)
	for _, k := range w.keepers[:2] {
		k.failReads(".heads")
		if k.start(); k.Channel(ann.ID()).Recovering() == "" {
			t.Fatal("it suspects no loss")
		}
		k.disk.SetHook(nil)
		w.within(5*time.Second, "the refill", k.ready)
	}
	w.run(time.Minute)
	for _, k := range w.keepers[:2] {
		k.start()
	}
	w.within(5*time.Second, "the start", w.keepers[0].ready)
}

func TestTheMachineThatAKeeperHasLeftDisturbsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, old, moved := w.attached(1), w.keepers[2], w.newKeeper()
	old.Node, moved.key, moved.boots = nil, old.key, 100
	moved.wipe()
	w.change(func(l *fleet.List) { must(0, l.Replace(moved.listed().Key, moved.listed())) })
	w.within(5*time.Second, "the move", moved.ready)
	ann.keep("hello")
	old.start()
	w.run(5 * time.Second)
	w.keepers[1].Node = nil
	w.run(10 * time.Second)
	if ann.keep("again"); old.ready() {
		t.Error("the old machine says that it is ready")
	}
}

// lender is a reserve that makes room on a full disk while it is lent.
type lender struct {
	store.Reserve
	disk *memdisk.Disk
}

func (l lender) Lend(work func() error) error {
	l.disk.SetFull(false)
	defer l.disk.SetFull(true)
	return work()
}

func TestAFullKeeperBorrowsRoomForANewList(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	k := w.keepers[0]
	k.Node = must(engine.Open(w.now, engine.Config{
		FS: k.disk, Rand: rand.NewChaCha8([32]byte{}), Codec: wire.Direct{}, Out: k, Wall: k.wall, Key: k.key, Server: true, Reserve: lender{reserve.New(k.disk), k.disk},
	}))
	k.keeper = must(keeper.Start(w.now, k.Node, keeper.Config{FS: k.disk, Wall: w.wall}))
	k.disk.SetFull(true)
	if w.change(func(l *fleet.List) { l.Policy.RetainBytes = 100_000 }); k.keeper.List().Number != w.list.Number {
		t.Error("the limit that would free the disk is not in effect")
	}
}
