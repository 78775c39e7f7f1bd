package disk

import "sync"

// OpenLater is Open for a caller that cannot do without the file. If that fails, each call tries again.
func OpenLater(fsys FS, name string) File {
	if file, err := fsys.Open(name); err == nil {
		return file
	}
	return &unopened{fs: fsys, name: name}
}

type unopened struct {
	fs   FS
	name string
	mu   sync.Mutex
	file File
}

func (u *unopened) use(call func(File) error) (err error) {
	u.mu.Lock()
	if u.file == nil {
		u.file, err = u.fs.Open(u.name)
	}
	file := u.file
	if u.mu.Unlock(); err != nil {
		return err
	}
	return call(file)
}

func (u *unopened) ReadAt(into []byte, offset int64) (n int, err error) {
	err = u.use(func(f File) (err error) { n, err = f.ReadAt(into, offset); return err })
	return n, err
}

func (u *unopened) WriteAt(data []byte, offset int64) (n int, err error) {
	err = u.use(func(f File) (err error) { n, err = f.WriteAt(data, offset); return err })
	return n, err
}

func (u *unopened) Append(head, shared []byte) error {
	return u.use(func(f File) error { return f.Append(head, shared) })
}

func (u *unopened) Size() (size int64) {
	_ = u.use(func(f File) error { size = f.Size(); return nil }) // the next read or write reports it
	return size
}

func (u *unopened) Truncate(size int64) error {
	return u.use(func(f File) error { return f.Truncate(size) })
}

func (u *unopened) Sync() error    { return u.use(File.Sync) }
func (u *unopened) Present() error { return u.use(File.Present) }
func (u *unopened) Close() error   { return u.use(File.Close) }
