package files

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

// lockPoll is how often a call tries a lock that another holds.
const lockPoll = 20 * time.Millisecond

// lock waits until no other call on Dir, in any process, uses a name. That is the name of a file in Dir, or an absolute path.
func (c *Client) lock(ctx context.Context, name string) (unlock func(), err error) {
	if err := os.MkdirAll(c.dir, 0o700); err != nil { // a phone may empty its caches at any time
		return nil, err
	}
	for {
		if unlock, err = tryLock(c.lockFile(name)); unlock != nil || err != nil {
			return unlock, err
		}
		select {
		case <-time.After(lockPoll):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Client) lockFile(name string) string {
	return filepath.Join(c.dir, fmt.Sprintf("%x%s", sha256.Sum256([]byte(name)), lockSuffix))
}

// tryLock returns nil if another call has the lock file. Unlock deletes that file.
func tryLock(path string) (unlock func(), err error) {
	lock := flock.New(path)
	locked, err := lock.TryLock()
	if !locked {
		return nil, err
	}
	// The last holder may have deleted the file after this call had opened it.
	held, heldErr := lock.Stat()
	named, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, lock.Close()
	}
	if err != nil || heldErr != nil || !os.SameFile(held, named) {
		return nil, errors.Join(err, heldErr, lock.Close())
	}
	return func() {
		stays := os.Remove(path) != nil
		_ = lock.Close()
		if stays { // Windows deletes only a file that nobody has open
			_ = os.Remove(path)
		}
	}, nil
}
