package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestDeletionThatCannotSyncFailsAndCanBeRepeated(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	h := newHermit(t, d)
	h.say(h.join(secret), "text")
	leave := func() error { return h.request(func(done func(error)) { h.Leave(h.now, secret.Channel(), done) }) }
	d.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpSync || op == memdisk.OpSyncDir {
			return disk.ErrFull
		}
		return nil
	})
	for range 2 {
		if err := leave(); !errors.Is(err, disk.ErrFull) {
			t.Fatalf("%v, with the files %v", err, d.Files())
		}
	}
	d.SetHook(nil)
	if must(t, leave()); strings.Contains(fmt.Sprint(d.Files()), secret.Channel().String()) {
		t.Fatal(d.Files())
	}
	if err := leave(); !errors.Is(err, engine.ErrLeft) {
		t.Fatal(err)
	}
}

func TestLeftChannelsAreCountedBoundedAndForgotten(t *testing.T) {
	const each, budget = 8 << 10, 256 << 10
	d := memdisk.New()
	h := newHermit(t, d)
	visit := func(from, to byte) {
		for i := from; i < to; i++ {
			c := h.join(wire.Secret{i})
			h.say(c, "hello")
			must(t, h.request(func(done func(error)) { h.Leave(h.now, c.ID(), done) }))
			h.run(time.Second)
		}
	}
	remembers := func(i byte) bool { return h.join(wire.Secret{i}).Settings().Recovery.Cause == folder.CauseRejoined }
	visit(1, 21)
	if all, _, _ := newHermit(t, d.Clone()).Disk(); h.LeftBytes() != 20*each || all != 20*each {
		t.Fatalf("20 channels count as %d bytes, and as %d after a start", h.LeftBytes(), all)
	}
	must(t, h.request(func(done func(error)) { h.SetBudget(h.now, budget, done) }))
	for i := byte(21); i < 40; i++ {
		if h.LeftBytes() > budget/4 || len(d.Files()) > 25 {
			t.Fatalf("they take %d bytes, in %q", h.LeftBytes(), d.Files())
		}
		visit(i, i+1)
	}
	if remembers(30) || !remembers(39) {
		t.Fatal("those that were left first should go first")
	}
	must(t, h.request(func(done func(error)) { h.ForgetLeft(h.now, done) }))
	if h.LeftBytes() != each || remembers(38) {
		t.Fatalf("%d bytes stay, and only the channel that was joined again should", h.LeftBytes())
	}
}
