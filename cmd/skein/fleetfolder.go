package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"kestrel.example/skein/internal/app/chat"
	"kestrel.example/skein/internal/app/operator"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// The files of a fleet's folder. The list is in the text of a pass with no token.
const (
	operatorFile = "operator.key"
	listFile     = "list"
)

// keyArg is a keeper's key on the command line. An address after it is ignored.
type keyArg wire.Key

func (k *keyArg) UnmarshalText(text []byte) error {
	digits, _, _ := strings.Cut(string(text), "@")
	key, err := hex.DecodeString(digits)
	if err != nil || len(key) != len(k) {
		return fmt.Errorf("%.80q is not a keeper's key of %d hex digits", digits, 2*len(k))
	}
	*k = keyArg(key)
	return nil
}

// keeperArg is KEY@IP:PORT.
type keeperArg fleet.Keeper

func (k *keeperArg) UnmarshalText(text []byte) error {
	_, address, _ := strings.Cut(string(text), "@")
	addr, err := netip.ParseAddrPort(address)
	if err != nil || addr.Addr().Zone() != "" {
		return fmt.Errorf("%.140q is not KEY@IP:PORT", text)
	}
	k.Addr = wire.Unmap(addr)
	return (*keyArg)(&k.Key).UnmarshalText(text)
}

// size is a number of bytes on the command line, with a decimal unit or none.
type size int64

func (s *size) UnmarshalText(text []byte) error {
	digits := strings.TrimRight(string(text), "KMGTB")
	unit := map[string]int64{"": 1, "KB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12}[string(text[len(digits):])]
	count, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || unit == 0 || count < 0 || count > math.MaxInt64/unit {
		return fmt.Errorf("%.80q is not a size, such as 4096 or 5GB", text)
	}
	*s = size(count * unit)
	return nil
}

type fleetFolder struct {
	Dir string `arg:"" type:"path" help:"The fleet's folder, with its key and its list."`
}

func (f fleetFolder) found(keepers []fleet.Keeper) error {
	_, key, err := ed25519.GenerateKey(nil)
	list := fleet.Found(keepers)
	if err := errors.Join(err, list.Sign(key)); err != nil {
		return err
	}
	lock, err := disk.OS(f.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if f.exists() {
		return fmt.Errorf("%s holds a fleet already", f.Dir)
	}
	if err := writeKey(filepath.Join(f.Dir, operatorFile), key); err != nil {
		return err
	}
	return f.save(list)
}

func (f fleetFolder) exists() bool {
	_, err := os.Lstat(filepath.Join(f.Dir, operatorFile))
	return err == nil
}

func (f fleetFolder) save(list *fleet.List) error {
	if list.Huddled() > 0 && !list.Keepers[0].Addr.Addr().IsLoopback() {
		fmt.Fprintf(os.Stderr, "warning: %d of %d shards have two keepers at one IP address, and can lose kept messages with that server\n", list.Huddled(), fleet.Shards)
	}
	return writeSetting(f.Dir, listFile, fleet.Pass{List: list}.String()+"\n")
}

func (f fleetFolder) load() (ed25519.PrivateKey, *fleet.List, error) {
	if !f.exists() {
		return nil, nil, fmt.Errorf("%s holds no fleet", f.Dir)
	}
	key, err := readKey(filepath.Join(f.Dir, operatorFile))
	if err != nil {
		return nil, nil, err
	}
	text, err := readSetting(f.Dir, listFile)
	if err != nil {
		return nil, nil, err
	}
	pass, err := fleet.ParsePass(text)
	if err == nil && pass.List.Fleet != wire.KeyOf(key) {
		err = fmt.Errorf("the list in %s is another fleet's than the key", f.Dir)
	}
	return key, pass.List, err
}

func (f fleetFolder) pass(admission fleet.Admission) (fleet.Pass, error) {
	key, list, err := f.load()
	if err != nil {
		return fleet.Pass{}, err
	}
	token, err := admission.Sign(key)
	return fleet.Pass{List: list, Token: token}, err
}

// fleetChange has the arguments of all commands that make a new list.
type fleetChange struct {
	fleetFolder
	Force bool          `help:"Make the change although a keeper that it needs is silent or still filling."`
	Wait  time.Duration `default:"1h" placeholder:"DURATION" help:"Fail if the change has not ended in this time (default: ${default}). It goes on all the same."`
}

// change stores the next list before any keeper sees it, so that no number is used twice.
func (c fleetChange) change(ctx context.Context, edit func(next *fleet.List) error) error {
	if _, _, err := c.load(); err != nil { // or locking would make the folder
		return err
	}
	lock, err := disk.OS(c.Dir)
	if err != nil {
		return fmt.Errorf("another change may be under way: %w", err)
	}
	defer lock.Close()
	key, present, err := c.load()
	if err != nil {
		return err
	}
	next := present.Next()
	if err := edit(next); err != nil {
		return err
	}
	if err := next.Sign(key); err != nil {
		return err
	}
	if err := operator.CheckChange(ctx, key, present, next); err != nil && (!c.Force || !errors.Is(err, operator.ErrRisky)) {
		if old, is := errors.AsType[*operator.OutdatedError](err); is {
			return errors.Join(fmt.Errorf("%w: it takes theirs, so check the status and repeat the command", err), c.save(old.InForce))
		}
		return err
	}
	if err := c.save(next); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	last := "it is not in effect"
	if err = operator.Publish(ctx, key, present, next, func(why string) {
		if why != last {
			fmt.Fprintln(os.Stderr, chat.Printable(why))
		}
		last = why
	}); err != nil {
		return fmt.Errorf("list %d is made, but %s: %w", next.Number, last, err)
	}
	fmt.Printf("list %d is in effect\n", next.Number)
	return nil
}
