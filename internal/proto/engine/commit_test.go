package engine_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// The driver holds its mutex through every call but Commit.Run, so a sync anywhere else would stop all channels.
func TestOnlyACommitSyncsOrDeletesHistory(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	h, done := newHermit(t, d), map[string]bool{}
	d.SetHook(func(op memdisk.Op, name string) error {
		slow := op == memdisk.OpSync || op == memdisk.OpSyncDir || op == memdisk.OpRemove && path.Ext(name) == ".log"
		if slow && !h.running {
			t.Errorf("%s of %s outside a commit", op, name)
		}
		done[string(op)+" "+path.Base(name)] = true
		return nil
	})
	c := h.join(secret)
	must(t, h.request(func(done func(error)) { h.SetBudget(h.now, 1<<30, done) }))
	h.say(c, "first")
	c.SetPaused(h.now, true)
	h.run(time.Minute)

	settings := "channels/" + secret.Channel().String() + ".settings"
	must(t, d.Corrupt(settings, 20))
	snapshot, err := h.Snapshot()
	must(t, err)
	snapshot.Release()

	must(t, h.request(func(done func(error)) { h.Leave(h.now, c.ID(), done) }))
	c = h.join(secret)
	must(t, h.request(func(done func(error)) {
		c.Depart(h.now)
		c.AfterCommit(h.now, done)
	}))
	if !done["sync budget.new"] || !done["remove 00000001.log"] || strings.Contains(fmt.Sprint(d.Files()), c.ID().String()) {
		t.Fatalf("it did %v, and left %v", done, d.Files())
	}
}

func TestLogIsCutBackByACommit(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	h := newHermit(t, d)
	c := h.join(secret)
	for i := range 150 { // more than one segment
		_, _, err := c.Send(h.now, "", fmt.Appendf(nil, "%60000d", i))
		must(t, err)
		h.run(time.Second)
	}
	first := path.Join("log", secret.Channel().String(), "00000001")
	put(t, d, first+".log", strings.NewReader("garbage"))
	must(t, d.Remove(first+".idx"))
	h = newHermit(t, d)
	c = h.Channels()[0]
	cuts := 0
	d.SetHook(func(op memdisk.Op, name string) error {
		if (op == memdisk.OpSync || op == memdisk.OpSyncDir) && !h.running {
			t.Errorf("%s of %s outside a commit", op, name)
		}
		if op == memdisk.OpRemove && path.Base(name) == "manifest" {
			cuts++
			_, _, err := c.Send(h.now, "", nil, wire.ID{Height: 1})
			if recovering := new(engine.RecoveryError); !errors.As(err, &recovering) || c.Status().DiskError != nil {
				t.Errorf("during the cut an answer gives %v, and the disk %v", err, c.Status().DiskError)
			}
		}
		return nil
	})
	h.run(time.Minute)
	entries, err := c.Read(c.First(), make([]store.Entry, 0, 200))
	if cuts != 1 || len(entries) != 150 {
		t.Fatalf("after %d cuts the log has %d entries: %v", cuts, len(entries), err)
	}
}

func TestChannelThatCannotBeDeletedIsSetAsideWhole(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	h := newHermit(t, d)
	unsent := h.say(h.join(secret), "unsent")
	d.SetHook(func(memdisk.Op, string) error { return io.ErrNoProgress })
	if err := h.request(func(done func(error)) { h.Leave(h.now, secret.Channel(), done) }); err == nil || len(h.SetAside()) != 1 {
		t.Fatalf("%v, and %v is set aside", err, h.SetAside())
	}
	d.SetHook(nil)
	if state := h.join(secret).State(unsent); state != engine.StateSaved {
		t.Fatal(state)
	}
}

func TestLostOutboxReportsHowManyMessagesItHeld(t *testing.T) {
	for _, logged := range []int{0, 3} {
		d, secret := memdisk.New(), wire.Secret{1}
		h := newHermit(t, d)
		c := h.join(secret)
		for i := range logged {
			h.say(c, fmt.Sprint("logged ", i))
		}
		for i := range 10 {
			_, _, err := c.Send(h.now, "", fmt.Append(nil, "lost ", i))
			must(t, err)
		}
		commit := h.BeginCommit(h.now) // the node is killed before it can log them
		must(t, commit.Run())
		for _, name := range []string{"outbox", "spare"} {
			must(t, d.Remove(path.Join("log", secret.Channel().String(), name)))
		}
		if lost := newHermit(t, d).Channels()[0].Status().Counters.OutboxLost; lost != 10 {
			t.Errorf("after %d that are in the log, %d are reported lost", logged, lost)
		}
	}
}

// A step that fails, or that a close cuts short, is made up for.
func TestSettingsInStepsEndOnDisk(t *testing.T) {
	for _, trouble := range []string{"none", "failure", "close"} {
		d, secret := memdisk.New(), wire.Secret{1}
		h := newHermit(t, d)
		c := h.join(secret)
		h.run(time.Minute)
		c.NoteHasSent(h.now)
		for range 2 {
			if trouble == "failure" {
				d.SetHook(func(memdisk.Op, string) error { return io.ErrNoProgress })
			}
			before := d.Syncs()
			if commit := h.BeginCommit(h.now); commit != nil {
				_ = commit.Run()
				h.FinishCommit(h.now, commit)
			}
			if syncs := d.Syncs() - before; syncs > 1 {
				t.Errorf("%s: a commit made %d syncs", trouble, syncs)
			}
		}
		if d.SetHook(nil); trouble == "close" {
			must(t, h.Close(h.now))
		} else {
			h.run(time.Minute)
		}
		d.PowerLoss(nil)
		if settings, err := folder.LoadSettings(d, secret.Channel()); err != nil || !settings.Sent {
			t.Errorf("%s: the settings do not say that it has sent: %v", trouble, err)
		}
	}
}

func TestNotesOfManyChannelsAreSyncedSideBySide(t *testing.T) {
	d := memdisk.New()
	h := newHermit(t, d)
	var channels []*engine.Channel
	for i := range byte(20) {
		channels = append(channels, h.join(wire.Secret{1, i}))
		h.say(channels[i], "first")
	}
	for _, c := range channels {
		_, _, err := c.Send(h.now, "", []byte("second"))
		must(t, err)
	}
	commit, before := h.BeginCommit(h.now), d.Syncs()-d.Overlapped()
	must(t, commit.Run())
	if inTurn := d.Syncs() - d.Overlapped() - before; inTurn > len(channels)+1 {
		t.Fatalf("%d channels take %d syncs in turn", len(channels), inTurn)
	}
}

const manyChannels = 40

func inManyChannels(t *testing.T, d *memdisk.Disk) *hermit {
	h := newHermit(t, d)
	for i := range byte(manyChannels) {
		h.say(h.join(wire.Secret{1, i}), "first")
	}
	return h
}

func sendInAll(h *hermit) map[wire.ChannelID]wire.ID {
	sent := map[wire.ChannelID]wire.ID{}
	for _, c := range h.Channels() {
		id, _, err := c.Send(h.now, "", []byte("second"))
		must(h.t, err)
		sent[c.ID()] = id
	}
	return sent
}

func TestChannelsOpenSideBySide(t *testing.T) {
	d := memdisk.New()
	inManyChannels(t, d)
	before := d.Overlapped()
	if h := newHermit(t, d); len(h.Channels()) != manyChannels || d.Overlapped()-before < manyChannels*3/4 {
		t.Fatalf("%d channels opened, and %d beside another", len(h.Channels()), d.Overlapped()-before)
	}
}

// One channel's disk fails, and the power goes at some step of the commit or after it.
func TestChannelsOfOneCommitKeepWhatEachHasSaved(t *testing.T) {
	d, rng := memdisk.New(), rand.New(rand.NewPCG(1, 0))
	h := inManyChannels(t, d)
	sent, bad := sendInAll(h), h.Channels()[7].ID()
	var wrecks []*memdisk.Disk
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && rng.IntN(8) == 0 {
			wrecks = append(wrecks, d.Clone())
		}
		if op == memdisk.OpSync && strings.Contains(name, "log/"+bad.String()) {
			return errors.New("input/output error")
		}
		return nil
	})
	commit := h.BeginCommit(h.now)
	_ = commit.Run()
	h.FinishCommit(h.now, commit)
	d.SetHook(nil)
	for _, wreck := range append(wrecks, d) {
		wreck.PowerLoss(rng)
		again := newHermit(t, wreck)
		for id, message := range sent {
			c := again.Channel(id)
			if lost := wreck == d && id != bad && c.State(message) == engine.Unknown; lost || c.Status().Recovering != "" {
				t.Fatalf("channel %v has lost its message: %v, or recovers: %q", id, lost, c.Status().Recovering)
			}
		}
	}
}
