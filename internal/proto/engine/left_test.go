package engine_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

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
