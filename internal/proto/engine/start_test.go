package engine_test

import (
	"io"
	"math/rand/v2"
	"path"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// folderWithBadTail returns a folder whose log has a bad end that held none of its own messages.
func folderWithBadTail(t *testing.T) *memdisk.Disk {
	d := memdisk.New()
	h := newHermit(t, d)
	h.say(h.join(wire.Secret{1}), "own")
	spoilTail(t, d)
	return d
}

func spoilTail(t *testing.T, d *memdisk.Disk) {
	file, err := d.Open(path.Join("log", wire.Secret{1}.Channel().String(), "00000001.log"))
	must(t, err)
	must(t, file.Append(make([]byte, 300), nil)) // a record that damage has zeroed, past the mark
}

// folderWithCutLog has no synced note of the heads, so the app may have read that record.
func folderWithCutLog(t *testing.T) *memdisk.Disk {
	d := folderWithBadTail(t)
	removeHeads(t, d)
	return d
}

func removeHeads(t *testing.T, d *memdisk.Disk) {
	must(t, d.Remove(path.Join("channels", wire.Secret{1}.Channel().String()+".heads")))
	must(t, d.SyncDir("channels"))
}

func TestTornWriteThatTheAppCannotHaveReadStartsNoRecovery(t *testing.T) {
	if cause := newHermit(t, folderWithBadTail(t)).Channels()[0].Recovering(); cause != "" {
		t.Fatal(cause)
	}
}

func TestNoteOfTheHeadsThatFailedIsNotTrusted(t *testing.T) {
	d := memdisk.New()
	h := newHermit(t, d)
	c := h.join(wire.Secret{1})
	h.say(c, "first")
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpWrite && path.Ext(name) == ".heads" {
			return io.ErrShortWrite
		}
		return nil
	})
	h.say(c, "second")
	d.SetHook(nil)
	if spoilTail(t, d); newHermit(t, d).Channels()[0].Recovering() == "" {
		t.Fatal("no recovery has begun")
	}
}

func TestOpenThatFailsAfterCuttingTheLogDoesNotForgetTheCut(t *testing.T) {
	d := folderWithCutLog(t)
	if newHermit(t, d.Clone()).Channels()[0].Recovering() == "" {
		t.Fatal("the damage starts no recovery")
	}
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpRead && path.Base(name) == "outbox" {
			return io.ErrNoProgress
		}
		return nil
	})
	newHermit(t, d)
	d.SetHook(nil)
	if newHermit(t, d).Channels()[0].Recovering() == "" {
		t.Fatal("the next start knows nothing of it")
	}
}

func TestSlowStartUsesUpNoWait(t *testing.T) {
	h := &hermit{t: t, now: mono.Time(time.Minute)}
	var err error
	h.Node, err = engine.Open(0, engine.Config{
		FS: folderWithCutLog(t), Rand: rand.NewChaCha8([32]byte{}), Codec: wire.Direct{}, Out: h,
		Wall: func() time.Time { return time.Unix(1e9, 0).Add(h.now.Sub(0)) }, Opened: func() mono.Time { return h.now },
	})
	must(t, err)
	c := h.Channels()[0]
	if h.Tick(h.now); c.Recovering() == "" {
		t.Fatal("the recovery ended before any neighbour could answer")
	}
}

func TestJoinOfAChannelThatWasSetAsideDoesNotForgetACut(t *testing.T) {
	d := folderWithCutLog(t)
	d.SetHook(func(_ memdisk.Op, name string) error {
		if path.Ext(name) == ".log" {
			return io.ErrNoProgress
		}
		return nil
	})
	h := newHermit(t, d)
	d.SetHook(nil)
	if h.join(wire.Secret{1}).Recovering() == "" {
		t.Fatal("no recovery has begun")
	}
}
