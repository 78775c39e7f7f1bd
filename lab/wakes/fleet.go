// Package wakes measures real keepers on loopback: how they serve cold wakes while they store messages, and how soon
// one counts again after a kill or a wipe. It checks every answer.
package wakes

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/operator"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/replica"
	"kestrel.example/skein/internal/store/disk"
)

// Fleet is three keepers.
type Fleet struct {
	*Servers
	// Introducers are those of the channels that are attached.
	Introducers []string
	skein, dir  string
	flags       []string
	operator    ed25519.PrivateKey
	pass        fleet.Pass
}

// StartFleet runs the binary skein on new folders in dir, with any further flags. The caller must call Stop, also after an error.
func StartFleet(ctx context.Context, binary, dir string, network Network, flags ...string) (*Fleet, error) {
	f := &Fleet{Servers: &Servers{Network: network}, skein: binary, dir: dir, flags: flags, operator: newKey()}
	var keepers []fleet.Keeper
	for i := range fleet.Seats {
		key, err := skein.InitKeeper(f.folder(i))
		if err != nil {
			return f, err
		}
		keepers = append(keepers, fleet.Keeper{Key: wire.KeyOf(key), Addr: f.Addr(i)})
	}
	token, err := fleet.Admission{Account: "bench"}.Sign(f.operator)
	f.pass = fleet.Pass{List: fleet.Found(keepers), Token: token}
	err = errors.Join(err, f.pass.List.Sign(f.operator))
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, "list"), []byte(f.pass.String()), 0o600))
	for i := range fleet.Seats {
		err = errors.Join(err, f.start(ctx, i))
	}
	if err != nil {
		return f, err
	}
	return f, f.AwaitReady(ctx, 0)
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's generator never fails
	return key
}

func (f *Fleet) folder(keeper int) string { return filepath.Join(f.dir, strconv.Itoa(keeper)) }

func (f *Fleet) start(ctx context.Context, keeper int) error {
	args := []string{"keeper", "run", f.folder(keeper), "--list", filepath.Join(f.dir, "list"), "--log-level", "warn"}
	return f.Launch(keeper, exec.CommandContext(ctx, f.skein, append(args, f.flags...)...)) //nolint:gosec // the user names the binary
}

// AwaitReady returns once every keeper has that many channels, counts for all of them and lacks nothing.
func (f *Fleet) AwaitReady(ctx context.Context, channels int) error {
	for ; ; time.Sleep(20 * time.Millisecond) {
		var reports []operator.Report
		err := f.AsPhone(func() (err error) {
			reports, err = operator.Ask(ctx, f.operator, f.pass.List.Keepers, replica.StatusRequest())
			return err
		})
		if err != nil || !slices.ContainsFunc(reports, func(r operator.Report) bool {
			return r.Status == nil || r.Status.Ready < fleet.Shards || r.Status.Channels < channels || r.Status.Behind > 0
		}) {
			return err
		}
	}
}

// Restart kills the first keeper, and starts it again after meanwhile. With wipe, all that is left to it is its key.
// It returns the time from the start until all are ready.
func (f *Fleet) Restart(ctx context.Context, wipe bool, meanwhile func()) (time.Duration, error) {
	f.kill(0)
	if meanwhile(); wipe {
		key, err := folder.PeekKey(disk.Peek(f.folder(0)))
		if err := errors.Join(err, os.RemoveAll(f.folder(0))); err != nil {
			return 0, err
		}
		empty, err := disk.OS(f.folder(0))
		if err != nil {
			return 0, err
		}
		if _, err = folder.LoadKey(empty, key, nil); errors.Join(err, empty.Close()) != nil {
			return 0, err
		}
	}
	return f.timeStart(ctx, 0)
}

// Replace kills a keeper, and starts it from another binary. It returns the times from the start until that has served a
// wake of one of the phones, and until all are ready.
func (f *Fleet) Replace(ctx context.Context, keeper int, binary string, phones *Phones) (serving, ready time.Duration, err error) {
	f.kill(keeper)
	f.skein = binary
	began := time.Now()
	if err = f.start(ctx, keeper); err == nil {
		err = phones.awaitService(ctx, keeper)
	}
	if serving = time.Since(began); err == nil {
		err = f.AwaitReady(ctx, 0)
	}
	return serving, time.Since(began), err
}

func (f *Fleet) timeStart(ctx context.Context, keeper int) (time.Duration, error) {
	began := time.Now()
	if err := f.start(ctx, keeper); err != nil {
		return 0, err
	}
	err := f.AwaitReady(ctx, 0)
	return time.Since(began), err
}
