package engine_test

import (
	"fmt"
	"io"
	"path"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestLostMessagesAreCountedAfterAPowerLoss(t *testing.T) {
	const lost = 10
	dir := path.Join("log", wire.Secret{1}.Channel().String())
	for name, harm := range map[string]func(d *memdisk.Disk, from int64){
		"both files are gone": func(d *memdisk.Disk, _ int64) {
			must(t, d.Remove(path.Join(dir, "outbox")))
			_ = d.Remove(path.Join(dir, "spare")) // the power loss may have taken it
		},
		"damage that looks like a torn write": func(d *memdisk.Disk, from int64) {
			file, err := d.Open(path.Join(dir, "outbox"))
			must(t, err)
			_, err = file.WriteAt(make([]byte, file.Size()-from), from)
			must(t, err)
		},
	} {
		for _, logged := range []int{1, 3} {
			d := memdisk.New()
			h := newHermit(t, d)
			c := h.join(wire.Secret{1})
			for i := range logged {
				h.say(c, fmt.Sprint("logged ", i))
			}
			file, err := d.Open(path.Join(dir, "outbox"))
			must(t, err)
			from := file.Size()
			for i := range lost {
				_, _, err := c.Send(h.now, "", fmt.Append(nil, "lost ", i))
				must(t, err)
			}
			must(t, h.BeginCommit(h.now).Run())
			d.PowerLoss(nil)
			harm(d, from)
			c = newHermit(t, d).Channels()[0]
			if got := c.Status().Counters.OutboxLost; got != lost || c.Recovering() == "" {
				t.Errorf("%s, after %d that are in the log: %d are reported lost, and the recovery is %q", name, logged, got, c.Recovering())
			}
		}
	}
}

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

func TestNoteThatCannotBeOpenedInventsNoLoss(t *testing.T) {
	for failing := range 3 {
		d := memdisk.New()
		newHermit(t, d).join(wire.Secret{1})
		opens := 0
		d.SetHook(func(_ memdisk.Op, name string) error {
			if path.Ext(name) == ".sent" {
				if opens++; opens > failing {
					return io.ErrNoProgress
				}
			}
			return nil
		})
		newHermit(t, d).run(time.Second)
		d.SetHook(nil)
		if c := newHermit(t, d).Channels()[0]; c.Recovering() != "" || c.Status().Counters.OutboxLost > 0 {
			t.Fatalf("after %d good opens: %q, with %d lost", failing, c.Recovering(), c.Status().Counters.OutboxLost)
		}
	}
}
