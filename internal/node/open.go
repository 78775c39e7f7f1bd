package node

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/lender"
	"kestrel.example/skein/internal/logqueue"
	"kestrel.example/skein/internal/net/timer"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/behind"
	"kestrel.example/skein/internal/store/disk/deferred"
	"kestrel.example/skein/internal/store/disk/gate"
	"kestrel.example/skein/internal/store/disk/journal"
	"kestrel.example/skein/internal/store/disk/patient"
	"kestrel.example/skein/internal/store/disk/reserve"
)

// Open opens the folder dir, the socket and the engine. It may call the owner. After an error nothing stays open.
func (d *Driver) Open(dir string, c Config, owner Owner) (err error) {
	if d.alarm, err = newAlarm(); err != nil {
		return fmt.Errorf("open the node: %w", err)
	}
	d.owner, d.observe, d.socket.conn = owner, c.Hooks.Observe, tuned(c.Conn)
	d.commits, d.Done, d.tickets = make(chan *engine.Commit, 1), make(chan struct{}), newTicketFile()
	d.Log, d.flushLog = logqueue.New(c.Logger)
	d.finder = newFinder(d, c.Hooks.Resolver)
	if err := d.open(dir, c); err != nil {
		d.alarm.timer.Close()
		d.flushLog()
		return errors.Join(fmt.Errorf("open the node: %w", err), d.release())
	}
	return nil
}

func (d *Driver) open(dir string, c Config) (err error) {
	if c.Key != nil && len(c.Key) != ed25519.PrivateKeySize {
		return fmt.Errorf("the key has %d bytes, not %d", len(c.Key), ed25519.PrivateKeySize)
	}
	if c.OutboxLimit < 0 {
		return fmt.Errorf("the outbox limit, %d, is negative", c.OutboxLimit)
	}
	public, err := d.finder.advertised(c.Advertise, folder.Unused(disk.Peek(dir)))
	if err != nil {
		return err
	}
	var birth func() int64
	var keyBirth int64
	hooks := c.Hooks
	if hooks.FS == nil {
		if dir == "" {
			return errors.New("no folder given")
		}
		if err := folder.Check(disk.Peek(dir)); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
		locked, err := disk.OS(dir)
		if err != nil {
			return err
		}
		hooks.FS, d.folder, birth = locked, locked, func() int64 { return folder.Birth(dir) }
		keyBirth = folder.KeyBirth(dir)
		if c.Keep != nil {
			locked.HoldManyOpen()
		}
	}
	if err := hooks.FS.ReadOnly(); err != nil {
		d.Log.Error("the node cannot write to its folder", "error", err)
		later := deferred.New(hooks.FS)
		defer later.Start()
		hooks.FS = later
	}
	d.Disk = patient.New(hooks.FS, diskPatience)
	bare := d.Disk
	settle, onDemand := folder.Settle, c.HasKept && folder.HasManyChannels(bare)
	if onDemand {
		settle = folder.SettleNode
	}
	unsynced := settle(bare)
	if d.Settled = unsynced == nil; !d.Settled { // one bad file must not keep all channels shut
		d.Log.Error("the disk failed to sync a file of the folder", "error", unsynced)
	}
	journaled, err := journal.Open(gate.New(bare, func() error { return folder.RenewKey(bare) }))
	if err != nil {
		return err
	}
	if c.Keep != nil {
		journaled.SettleInBackground()
	}
	files := lender.New(journaled)
	hooks.FS, d.Idle = files, make(chan *lender.Lender, 1)
	d.Idle <- files
	d.Metered = c.Metered
	d.openSleep(c)
	if c.Conn == nil {
		if d.socket.conn, err = listen(c.Listen, hooks.FS, d.Log); err != nil {
			return err
		}
	}
	if hooks.Wall == nil {
		hooks.Wall = time.Now
	}
	if s, ok := d.socket.conn.(*udp.Socket); ok {
		s.OnNAT64 = d.finder.poke
	}
	prefer(d.socket.conn, public)
	if hooks.Uptime != nil {
		d.alarm.uptime = hooks.Uptime
	}
	var writeBehind func(disk.FS, string) disk.FS
	if c.Keep != nil {
		writeBehind = func(fsys disk.FS, suffix string) disk.FS { return behind.New(fsys, suffix) }
	}
	var seed [32]byte
	rand.Read(seed[:])
	d.Engine, err = engine.Open(d.alarm.now(), engine.Config{
		FS: hooks.FS, Rand: mathrand.NewChaCha8(seed), Codec: cmp.Or[wire.Codec](hooks.Codec, wire.Direct{}), Out: output{d},
		Wall: hooks.Wall, Steady: timer.Steady, Boot: timer.Boot(), Key: c.Key, NoCarriers: hooks.NoCarriers, BundleMeter: hooks.BundleMeter, OutboxLimit: c.OutboxLimit,
		Asleep: c.Asleep || d.sleep.drowsy, Metered: c.Metered, WriteBehind: writeBehind, OnIntroducers: d.introducersChanged, OnTouched: d.owner.Touched, OnTickets: d.tickets.changed,
		Opened: d.alarm.now, Advertise: public, Reserve: reserve.New(hooks.FS), Journal: journaled, Syncs: bare.Syncs, Synced: d.Settled, OnDemand: onDemand, Birth: birth, KeyBirth: keyBirth, Offload: d.offload, Gateway: c.Hooks.Gateway, Server: c.Keep != nil,
	})
	if err != nil {
		return err
	}
	if err := d.openWay(c, hooks.FS); err != nil {
		return errors.Join(err, d.Engine.Close(d.alarm.now()))
	}
	if c.Keep != nil {
		return c.Keep(hooks, birth)
	}
	d.loadTickets()
	d.shutAtStart, d.reopening = map[wire.ChannelID]*sync.Mutex{}, true
	for _, a := range d.Engine.SetAside() {
		d.shutAtStart[a.Channel] = new(sync.Mutex)
		d.Log.Error("a channel is set aside, since its files cannot be opened", "channel", a.Channel.String(), "error", a.Err)
	}
	for _, inner := range d.Engine.Channels() {
		d.resume(inner)
	}
	return nil
}

func (d *Driver) introducersChanged() {
	d.finder.poke()
	d.owner.StatusChanged()
}

// Close ends the goroutines, closes the engine, and frees the socket and the folder. Call it once.
func (d *Driver) Close() error {
	d.Mu.Lock()
	d.Closed = true
	close(d.Done)
	d.finder.stop()
	close(d.commits)
	close(d.sleep.said)
	d.Mu.Unlock()
	d.alarm.timer.Close()
	d.Workers.Wait()

	d.Mu.Lock()
	err := d.Engine.Close(d.alarm.now())
	d.owner.Closed()
	if d.Fronts != nil {
		d.Fronts.Release() // the goodbyes
	}
	d.Mu.Unlock()
	err = errors.Join(err, d.release())
	d.socket.reader.Wait()
	d.Log.Info("node stopped")
	d.flushLog()
	return err
}

func (d *Driver) release() (err error) {
	if d.way.close(); d.socket.conn != nil {
		err = d.socket.conn.Close()
	}
	if d.Disk != nil {
		d.Disk.Close()
	}
	if d.folder != nil {
		err = errors.Join(err, d.folder.Close())
	}
	return err
}
