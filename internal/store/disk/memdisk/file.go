package memdisk

import (
	"io"
	"io/fs"
	"math"

	"kestrel.example/skein/internal/store/disk"
)

// closed is the boot number of a closed file.
const closed = -1

type file struct {
	disk *Disk
	node *inode
	name string
	boot int
}

// begin is Disk.begin for a file that must be open, and an operation that reaches as far as end.
func (f *file) begin(op Op, end int64) error {
	err := f.disk.begin(op, f.name)
	switch {
	case err != nil:
		return err
	case f.boot != f.disk.boot:
		err = fs.ErrClosed
	case end < 0:
		err = fs.ErrInvalid
	case op == OpWrite && end > math.MaxInt32:
		err = disk.ErrFull
	default:
		return nil
	}
	f.disk.mu.Unlock()
	return failure(op, f.name, err)
}

func (f *file) ReadAt(into []byte, offset int64) (int, error) {
	if err := f.begin(OpRead, offset); err != nil {
		return 0, err
	}
	defer f.disk.mu.Unlock()
	n := f.node.readPatched(into, min(offset, f.node.size()))
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.begin(OpWrite, offset); err != nil {
		return 0, err
	}
	defer f.disk.mu.Unlock()
	f.node.write(data, offset)
	return len(data), nil
}

func (f *file) Append(head, shared []byte) error {
	if err := f.begin(OpWrite, f.Size()); err != nil {
		return err
	}
	defer f.disk.mu.Unlock()
	f.node.append(head, shared)
	return nil
}

func (f *file) Size() int64 {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return f.node.size()
}

func (f *file) Truncate(size int64) error {
	if err := f.begin(OpTruncate, size); err != nil {
		return err
	}
	defer f.disk.mu.Unlock()
	f.node.truncate(size)
	return nil
}

func (f *file) Sync() error {
	if err := f.begin(OpSync, 0); err != nil {
		return err
	}
	defer f.disk.mu.Unlock()
	f.disk.syncs++
	f.node.sync()
	return nil
}

// Present never fails, and neither does Sync for that reason.
func (*file) Present() error { return nil }

func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.boot = closed
	return nil
}
