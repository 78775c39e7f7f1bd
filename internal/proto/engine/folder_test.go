package engine_test

import (
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/smallfile"
)

// hermit is a node with no network.
type hermit struct {
	*engine.Node
	t      *testing.T
	now    mono.Time
	events []engine.Event
	// running is true during Commit.Run.
	running bool
}

func (*hermit) Packet(netip.AddrPort, []byte, []engine.Cargo) {}

func (h *hermit) Event(e engine.Event) { h.events = append(h.events, e) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tryHermit(t *testing.T, d *memdisk.Disk, key ed25519.PrivateKey) (h *hermit, err error) {
	h = &hermit{t: t}
	h.Node, err = engine.Open(0, engine.Config{
		FS: d, Rand: rand.NewChaCha8([32]byte{}), Codec: wire.Direct{}, Out: h, Key: key,
		Wall: func() time.Time { return time.Unix(1e9, 0).Add(h.now.Sub(0)) },
	})
	return h, err
}

func newHermit(t *testing.T, d *memdisk.Disk) *hermit {
	h, err := tryHermit(t, d, nil)
	must(t, err)
	return h
}

func (h *hermit) run(d time.Duration) {
	for end := h.now.Add(d); ; h.Tick(h.now) {
		h.commit()
		if h.now = min(end, max(h.now, h.Deadline())); h.now == end {
			return
		}
	}
}

// commit runs commits until none is due.
func (h *hermit) commit() {
	for c := h.BeginCommit(h.now); c != nil; c = h.BeginCommit(h.now) {
		h.running = true
		_ = c.Run()
		h.running = false
		h.FinishCommit(h.now, c)
	}
}

// request makes a call that ends in a commit, and returns its result.
func (h *hermit) request(call func(done func(error))) error {
	err := errors.New("the call has not ended")
	call(func(result error) { err = result })
	h.commit()
	return err
}

func (h *hermit) tryJoin(settings engine.Settings) (c *engine.Channel, err error) {
	err = h.request(func(done func(error)) {
		h.Join(h.now, settings, func(joined *engine.Channel, err error) { c = joined; done(err) })
	})
	return c, err
}

func (h *hermit) join(secret wire.Secret) *engine.Channel {
	c, err := h.tryJoin(engine.Settings{Secret: secret, Name: "chat"})
	must(h.t, err)
	return c
}

func (h *hermit) say(c *engine.Channel, text string) wire.ID {
	id, _, err := c.Send(h.now, text, []byte(text))
	must(h.t, err)
	h.run(5 * time.Second)
	return id
}

func put(t *testing.T, d *memdisk.Disk, name string, content io.Reader) {
	data, err := io.ReadAll(content)
	must(t, err)
	file, err := d.Create(name)
	must(t, err)
	must(t, file.Append(data, nil))
}

func contentOf(t *testing.T, d *memdisk.Disk, name string) io.Reader {
	file, err := d.Open(name)
	must(t, err)
	return io.NewSectionReader(file, 0, file.Size())
}

func TestFolderOpensOnlyWithItsKey(t *testing.T) {
	d, key := memdisk.New(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	other := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	for i, try := range []ed25519.PrivateKey{key, other, nil, key} {
		if h, err := tryHermit(t, d, try); errors.Is(err, folder.ErrWrongKey) != (i == 1) || err == nil && h.Key() != wire.KeyOf(key) {
			t.Fatalf("start %d: %v", i, err)
		}
	}
}

func TestOnlyAnEmptyFolderOrANodesIsTaken(t *testing.T) {
	used := memdisk.New()
	newHermit(t, used).join(wire.Secret{1})
	for names, foreign := range map[string]bool{
		"": false, "lock .DS_Store lost+found/x": false,
		"notes.txt": true, "url token": true, "key": true, "port log/today.txt channels/list": true,
	} {
		for _, d := range []*memdisk.Disk{memdisk.New(), used.Clone()} {
			want := foreign && len(d.Files()) == 0
			for _, name := range strings.Fields(names) {
				put(t, d, name, strings.NewReader("mine"))
			}
			if err := folder.Check(d); errors.Is(err, folder.ErrForeignFolder) != want {
				t.Errorf("%v: %v", d.Files(), err)
			}
		}
	}
}

func TestBadFilesSetOneChannelAside(t *testing.T) {
	sound, good, bad := memdisk.New(), wire.Secret{1}, wire.Secret{2}
	h := newHermit(t, sound)
	kept, unsent := h.say(h.join(good), "kept"), h.say(h.join(bad), "unsent")
	settings, log := "channels/"+bad.Channel().String()+".settings", path.Join("log", bad.Channel().String())
	fromGood := func(name string) func(*memdisk.Disk) {
		return func(d *memdisk.Disk) {
			put(t, d, name, contentOf(t, d, strings.Replace(name, bad.Channel().String(), good.Channel().String(), 1)))
		}
	}
	for name, c := range map[string]struct {
		harm    func(*memdisk.Disk)
		shelved bool
	}{
		"zeroed settings":  {func(d *memdisk.Disk) { put(t, d, settings, strings.NewReader("\x00\x00")) }, false},
		"no JSON":          {func(d *memdisk.Disk) { must(t, smallfile.Write(d, settings, []byte("{"))) }, false},
		"foreign settings": {fromGood(settings), false},
		"foreign log":      {fromGood(log + "/00000001.log"), true},
		"foreign outbox":   {fromGood(log + "/outbox"), true},
		"unreadable log": {func(d *memdisk.Disk) {
			d.SetHook(func(_ memdisk.Op, name string) error {
				if name == log+"/00000001.log" {
					d.SetHook(nil)
					return io.ErrNoProgress
				}
				return nil
			})
		}, false},
	} {
		for _, leaves := range []bool{false, true} {
			d := sound.Clone()
			must(t, d.Remove(strings.Replace(settings, ".settings", ".spare", 1)))
			c.harm(d)
			h := newHermit(t, d)
			if aside := h.SetAside(); len(aside) != 1 || aside[0].Channel != bad.Channel() || len(h.Channels()) != 1 || !h.Channels()[0].Holds(kept) {
				t.Fatalf("%s: %v is set aside", name, aside)
			}
			if leaves {
				must(t, h.request(func(done func(error)) { h.Leave(0, bad.Channel(), done) }))
				if strings.Contains(strings.Join(d.Files(), " "), bad.Channel().String()) {
					t.Fatalf("%s: Leave left %v", name, d.Files())
				}
			} else if again := h.join(bad); again.Holds(unsent) == c.shelved || (again.Status().Shelved > 0) != c.shelved {
				t.Fatalf("%s: joined again, with %d files shelved", name, again.Status().Shelved)
			}
			if aside := append(h.SetAside(), newHermit(t, d).SetAside()...); len(aside) > 0 {
				t.Fatalf("%s: %v is still set aside", name, aside)
			}
		}
	}
}

func TestFailingDiskShelvesNothing(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	h := newHermit(t, d)
	unsent := h.say(h.join(secret), "unsent")
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && strings.HasSuffix(name, "outbox") {
			return io.ErrNoProgress
		}
		return nil
	})
	h = newHermit(t, d)
	if _, err := h.tryJoin(engine.Settings{Secret: secret}); !errors.Is(err, io.ErrNoProgress) || len(h.SetAside()) != 1 {
		t.Fatalf("%v, and %v is set aside", err, h.SetAside())
	}
	d.SetHook(nil)
	if state := h.join(secret).State(unsent); state != engine.StateSaved {
		t.Fatal(state)
	}
}

func TestSettingsSurviveTheLossOfEitherFile(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	want := newHermit(t, d).join(secret).Settings()
	for _, ext := range []string{".settings", ".spare", ".settings"} {
		name := "channels/" + secret.Channel().String() + ext
		for _, harm := range []func(){func() { must(t, d.Remove(name)) }, func() { put(t, d, name, strings.NewReader("")) }} {
			harm()
			if all := newHermit(t, d).Channels(); len(all) != 1 || all[0].Settings().Mark != want.Mark {
				t.Fatalf("without %s, it is in %d channels", name, len(all))
			}
		}
	}
}

func TestStatusShowsAFullDiskUntilItHasRoom(t *testing.T) {
	d := memdisk.New()
	h := newHermit(t, d)
	c := h.join(wire.Secret{1})
	old := h.say(c, "old")
	d.SetFull(true)
	h = newHermit(t, d)
	c = h.Channels()[0]
	if _, _, err := c.Send(h.now, "", nil); !errors.Is(err, engine.ErrFull) {
		t.Fatal(err)
	}
	for _, full := range []bool{true, false} {
		d.SetFull(full)
		h.run(time.Minute)
		events := slices.DeleteFunc(h.events, func(e engine.Event) bool { return e.Kind != engine.DiskChanged })
		if s := c.Status(); (s.DiskError != nil) != full || full && s.Synced || s.DiskBytes == 0 || len(events) != 1 || (events[0].Err != nil) != full {
			t.Fatalf("full is %v: %+v, after %v", full, s.DiskStatus, events)
		}
		if e, err := c.Get(old); err != nil || string(e.Message.Payload) != "old" || e.Arrived.Unix()/100 != 1e7 {
			t.Fatalf("full is %v: %+v, %v", full, e, err)
		}
		h.events = nil
	}
}

func TestKeyWithAnotherPayloadIsRefused(t *testing.T) {
	h := newHermit(t, memdisk.New())
	c := h.join(wire.Secret{1})
	first := h.say(c, "key")
	if _, _, err := c.Send(h.now, "key", []byte("other")); !errors.Is(err, engine.ErrKeyReused) || h.say(c, "key") != first || len(c.Outbox(wire.ID{}, 9)) != 1 {
		t.Fatalf("%v, with %d in the outbox", err, len(c.Outbox(wire.ID{}, 9)))
	}
}

func TestLostOutboxConfirmsNothing(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	h := newHermit(t, d)
	id := h.say(h.join(secret), "nobody else has this")
	for _, name := range []string{"outbox", "spare"} {
		must(t, d.Remove(path.Join("log", secret.Channel().String(), name)))
	}
	if state := newHermit(t, d).Channels()[0].State(id); state != engine.StateSaved {
		t.Fatal(state)
	}
}

func TestSnapshotOpensAsTheNodeWasThen(t *testing.T) {
	h, backup := newHermit(t, memdisk.New()), memdisk.New()
	c := h.join(wire.Secret{1})
	before := h.say(c, "before")
	end := c.End()
	snapshot, err := h.Snapshot()
	must(t, err)
	h.say(c, "after")
	h.join(wire.Secret{2})
	must(t, snapshot.Each(func(name string, _ int64, content io.Reader) error { put(t, backup, name, content); return nil }))
	snapshot.Release()

	copied := newHermit(t, backup)
	if all := copied.Channels(); copied.Key() != h.Key() || len(all) != 1 || all[0].End() != end || copied.say(all[0], "before") != before {
		t.Fatalf("the copy has the files %v", backup.Files())
	}
}

func TestFolderThatHasLostItsKeyTakesNoOther(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	other := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	for _, upgraded := range []bool{false, true} {
		d := memdisk.New()
		h, err := tryHermit(t, d, key)
		must(t, err)
		c := h.join(wire.Secret{1})
		if upgraded {
			settings := c.Settings()
			settings.Author = ""
			must(t, folder.SaveSettings(d, settings))
			newHermit(t, d)
		}
		must(t, d.Remove("key"))
		if _, err := tryHermit(t, d, other); !errors.Is(err, folder.ErrWrongKey) || slices.Contains(d.Files(), "key") {
			t.Fatalf("with another key: %v, and the files are %v", err, d.Files())
		}
		_, err = tryHermit(t, d, key)
		must(t, err)
	}
}

func TestJoinStoresTheLineThatTheFirstStartCouldNot(t *testing.T) {
	for _, failing := range []string{"line.", "line"} { // its write, and its read too
		d := memdisk.New()
		d.SetHook(func(_ memdisk.Op, name string) error {
			if strings.HasPrefix(name, failing) {
				return errors.New("the disk fails")
			}
			return nil
		})
		h := newHermit(t, d)
		d.SetHook(nil)
		if c := h.join(wire.Secret{1}); c.Settings().Line == 0 {
			t.Errorf("%s: the membership is of no device", failing)
		}
		again := newHermit(t, d)
		if again.join(wire.Secret{2}).Settings().UnsureUntil != 0 {
			t.Errorf("%s: the next start is unsure of its device", failing)
		}
		if failing == "line." && again.Device() != h.Device() {
			t.Error("the next start is another device")
		}
	}
}
