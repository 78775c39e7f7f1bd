package skein_test

import (
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"path"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

type noOutput struct{}

func (noOutput) Packet(netip.AddrPort, []byte, []engine.Cargo) {}
func (noOutput) Event(engine.Event)                            {}

func diskWith(files fs.FS) *memdisk.Disk {
	d := memdisk.New()
	Check(fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file := Must(d.Create(name))
		Check(file.Append(Must(fs.ReadFile(files, name)), nil))
		Check(file.Sync())
		Check(file.Close())
		return d.SyncDir(path.Dir(name))
	}))
	return d
}

// startOn runs a node alone for three simulated seconds, and returns its channels. It first sends so many long messages in each.
func startOn(d *memdisk.Disk, sends int) []*engine.Channel {
	now := mono.Time(0)
	wall := func() time.Time { return time.Unix(18e8, int64(now)) }
	n := Must(engine.Open(now, engine.Config{FS: d, Rand: rand.NewChaCha8([32]byte{}), Codec: wire.Direct{}, Out: noOutput{}, Wall: wall}))
	for _, c := range n.Channels() {
		for range sends {
			_, _, err := c.Send(now, "", make([]byte, 60_000))
			Check(err)
		}
	}
	for range 30 {
		now = now.Add(100 * time.Millisecond)
		n.Tick(now)
		if commit := n.BeginCommit(now); commit != nil {
			Check(commit.Run())
			n.FinishCommit(now, commit)
		}
	}
	return n.Channels()
}

func TestAPowerCutInAnUpgradesFirstStartCutsNoLog(t *testing.T) {
	for _, format := range []string{"1", "2", "3", "4", "4_last"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			d, rng := diskWith(Must(fs.Sub(unpackOld(t, "testdata/format"+format+".zip").archive, "node"))), rand.New(rand.NewPCG(1, 2))
			whole := startOn(d.Clone(), 0)
			var cuts []*memdisk.Disk
			d.SetHook(func(op memdisk.Op, _ string) error {
				if op == memdisk.OpSync || op == memdisk.OpSyncDir {
					cuts = append(cuts, d.Clone())
				}
				return nil
			})
			startOn(d, 3)
			for at, cut := range cuts {
				cut.PowerLoss(rng)
				found := startOn(cut, 0)
				for i, want := range whole {
					if c := found[i]; c.End().Index < want.End().Index || c.Status().Outbox < want.Status().Outbox || c.Settings().Recovery.Cause != "" {
						t.Fatalf("after a cut at sync %d, %q has %d of %d entries, and recovers from %q", at, c.Settings().Name, c.End().Index, want.End().Index, c.Settings().Recovery.Cause)
					}
				}
			}
		})
	}
}
