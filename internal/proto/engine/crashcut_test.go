package engine_test

import (
	"io"
	"path"
	"slices"
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestCrashAtAnyStepOfAStartDoesNotForgetACut(t *testing.T) {
	d := folderWithCutLog(t)
	syncLog(t, d)
	crashes := map[*memdisk.Disk]string{}
	d.SetHook(func(op memdisk.Op, name string) error {
		killed, unpowered := d.Clone(), d.Clone()
		unpowered.PowerLoss(nil)
		crashes[killed], crashes[unpowered] = "a kill before "+string(op)+" "+name, "a power loss before "+string(op)+" "+name
		return nil
	})
	newHermit(t, d).commit()
	d.SetHook(nil)
	for left, crash := range crashes {
		if newHermit(t, left).Channels()[0].Recovering() == "" {
			t.Errorf("after %s, the next start knows of no loss", crash)
		}
	}
}

// The settings cannot note the cut, and the channel opens all the same.
func TestCrashOnAFullDiskAfterACut(t *testing.T) {
	d := folderWithCutLog(t)
	d.SetFull(true)
	if newHermit(t, d).Channels()[0].Recovering() == "" {
		t.Fatal("the damage starts no recovery")
	}
	if newHermit(t, d.Clone()).Channels()[0].Recovering() == "" {
		t.Fatal("the next start knows of no loss")
	}
}

func TestCrashDuringAStartLengthensNoRecovery(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	newHermit(t, d).join(secret) // it never sends
	removeHeads(t, d)
	file, err := d.Create(path.Join("log", secret.Channel().String(), "00000001.log"))
	must(t, err)
	must(t, file.Append(make([]byte, 4096), nil))
	var crashes []*memdisk.Disk
	d.SetHook(func(memdisk.Op, string) error {
		crashes = append(crashes, d.Clone())
		return nil
	})
	newHermit(t, d).commit()
	d.SetHook(nil)
	for i, left := range crashes {
		if r := newHermit(t, left).Channels()[0].Settings().Recovery; r.Cause == "" || !r.KnowsLast {
			t.Errorf("after a kill at step %d, the recovery is %+v", i, r)
		}
	}
}

// Only the note of the heads shows that the log has lost a message of another member's.
func TestStartThatCannotReadTheHeads(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	h := newHermit(t, d)
	h.say(h.join(secret), "own")
	must(t, folder.SaveHeads(d, secret.Channel(), []wire.ID{{Height: 9}}))
	if newHermit(t, d.Clone()).Channels()[0].Recovering() == "" {
		t.Fatal("a lost head starts no recovery")
	}
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpRead && path.Ext(name) == ".heads" {
			return io.ErrNoProgress
		}
		return nil
	})
	newHermit(t, d).commit()
	d.SetHook(nil)
	if r := newHermit(t, d).Channels()[0].Settings().Recovery; r.Cause == "" || !slices.Equal(r.Awaited, []wire.ID{{Height: 9}}) {
		t.Fatalf("the next start has the recovery %+v", r)
	}
}

func TestOnlyTwoUnreadableNotesOfTheHeadsStartARecovery(t *testing.T) {
	for _, bad := range [][]string{{".heads"}, {".heads2"}, {".heads", ".heads2"}} {
		d := memdisk.New()
		h := newHermit(t, d)
		h.say(h.join(wire.Secret{1}), "own")
		d.SetHook(func(op memdisk.Op, name string) error {
			if op == memdisk.OpRead && slices.Contains(bad, path.Ext(name)) {
				return io.ErrNoProgress
			}
			return nil
		})
		if r := newHermit(t, d).Channels()[0].Settings().Recovery; (r.Cause != "") != (len(bad) == 2) || r.KnowsLast {
			t.Errorf("with %v unreadable, the recovery is %+v", bad, r)
		}
	}
}

// syncLog makes the damage outlast a power loss.
func syncLog(t *testing.T, d *memdisk.Disk) {
	file, err := d.Open(path.Join("log", wire.Secret{1}.Channel().String(), "00000001.log"))
	must(t, err)
	must(t, file.Sync())
}
