//go:build js

package opfs

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall/js"

	"kestrel.example/skein/internal/base/jscall"
	"kestrel.example/skein/internal/store/disk"
)

var errQuota = fmt.Errorf("%w: this site has used all the storage that the browser allows it", disk.ErrFull)

// named gives package disk's errors for the browser's, other than those of a read. A full disk has no error of its own: Chromium
// then fails to find or list files that exist, and Firefox gives "not found" or an unknown failure.
func named(err error) error {
	switch {
	case err == nil:
		return nil
	case jscall.Is(err, "QuotaExceededError"):
		return errQuota
	case jscall.Is(err, "NoModificationAllowedError"):
		return disk.ErrLocked
	}
	return fmt.Errorf("%w, or the browser's storage fails: %w", disk.ErrFull, err)
}

// handle is a FileSystemSyncAccessHandle.
type handle struct {
	access js.Value
	size   int64
}

// openHandle makes the stored file if need be.
func openHandle(dir js.Value, entry string) (*handle, error) {
	stored, err := jscall.Await(dir, "getFileHandle", entry, map[string]any{"create": true})
	if err != nil {
		return nil, named(err)
	}
	// Chromium never releases the lock of a handle that is closed while it cannot find the file, as on a full disk or after a
	// deletion. In this mode such a lock keeps no later handle out.
	access, err := jscall.Await(stored, "createSyncAccessHandle", map[string]any{"mode": "readwrite-unsafe"})
	if err != nil {
		return nil, named(err)
	}
	size, err := jscall.Try(access, "getSize")
	if err != nil {
		access.Call("close")
		return nil, named(err)
	}
	return &handle{access, int64(size.Float())}, nil
}

func (h *handle) Size() int64 { return h.size }

func (h *handle) ReadAt(into []byte, offset int64) (int, error) {
	buffer := js.Global().Get("Uint8Array").New(len(into))
	count, err := jscall.Try(h.access, "read", buffer, map[string]any{"at": offset})
	if err != nil {
		return 0, err
	}
	n := js.CopyBytesToGo(into[:count.Int()], buffer)
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

// WriteAt leaves the size as it was after an error.
func (h *handle) WriteAt(data []byte, offset int64) (int, error) {
	count, err := jscall.Try(h.access, "write", jscall.Array(data), map[string]any{"at": offset})
	err = named(err)
	if err == nil && count.Float() != float64(len(data)) { // the device itself is full
		err = disk.ErrFull
	}
	if err != nil {
		_, _ = jscall.Try(h.access, "truncate", h.size) // otherwise the bytes are a torn tail, as after a crash
		return 0, err
	}
	if len(data) > 0 {
		h.size = max(h.size, offset+int64(len(data)))
	}
	return len(data), nil
}

func (h *handle) Append(head, shared []byte) error {
	_, err := h.WriteAt(slices.Concat(head, shared), h.size)
	return err
}

func (h *handle) Truncate(size int64) error {
	if size >= h.size {
		return nil
	}
	if _, err := jscall.Try(h.access, "truncate", size); err != nil {
		return named(err)
	}
	h.size = size
	return nil
}

func (h *handle) flush() error {
	_, err := jscall.Try(h.access, "flush")
	return named(err)
}

func (h *handle) close() { _, _ = jscall.Try(h.access, "close") } // what matters has been flushed

// file is a handle that its users share.
type file struct {
	*handle
	fs     *FS
	number uint64
	users  int
}

func (f *file) Present() error { return f.fs.present() }

// Append also looks for the folder after an error, since a deleted one may only show as a full quota.
func (f *file) Append(head, shared []byte) error {
	err := f.handle.Append(head, shared)
	if err != nil {
		return cmp.Or(f.Present(), err)
	}
	return nil
}

func (f *file) Sync() error {
	flushed := f.flush()
	if err := f.Present(); err != nil {
		return err
	}
	return flushed
}

// release needs the FS's mutex. The last user closes the handle, since Chromium holds back a MiB of the quota for each.
func (f *file) release() {
	if f.users--; f.users == 0 {
		f.close()
		delete(f.fs.open, f.number)
		f.fs.sweep(f.number)
	}
}

// user is one opening of a file.
type user struct {
	*file
	closed bool
}

func (u *user) Close() error {
	u.fs.mu.Lock()
	defer u.fs.mu.Unlock()
	if u.closed {
		return fs.ErrClosed
	}
	u.closed = true
	u.release()
	return nil
}
