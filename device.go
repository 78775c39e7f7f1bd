package skein

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"path/filepath"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
)

// ErrNoNode means that a folder has no key: no node has run on it, or it is a backup that was cut short.
var ErrNoNode = folder.ErrNoNode

// NewDevice makes dir, a copy or an unpacked backup of a node's folder, a device of its own. Call it before the first
// [Open] of a copy that is to run beside its original. Without it the copy is the same device, put back.
//
// The new device keeps the author's key, the channels, the log, the unconfirmed messages and the idempotency keys that
// were used before the copy. Later keys are its own. It fails with [ErrLocked] if a node has the folder open, and
// with [ErrNoNode] if it is no node's. Root cannot call it on another user's folder. After a crash or another error, call it again.
func NewDevice(dir string) error {
	if err := newDevice(dir); err != nil {
		return fmt.Errorf("make %q a new device: %w", dir, err)
	}
	return nil
}

func newDevice(dir string) error {
	if dir == "" {
		return errors.New("no folder given")
	}
	if err := folder.CheckKey(disk.Peek(dir)); err != nil { // first, since taking the lock creates files
		return err
	}
	if err := disk.CheckOwner(filepath.Join(dir, "key")); err != nil {
		return err
	}
	locked, err := disk.OS(dir)
	if err != nil {
		return err
	}
	var seed [32]byte
	rand.Read(seed[:])
	return errors.Join(folder.NewDevice(locked, mathrand.New(mathrand.NewChaCha8(seed))), locked.Close())
}
