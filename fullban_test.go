package skein_test

import (
	"sync"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// smallVolume is a disk that holds size bytes, unless that is zero.
type smallVolume struct {
	*memdisk.Disk
	mu   sync.Mutex
	size int64
}

// fill takes all free room, and more than a file that is being replaced gives back.
func (v *smallVolume) fill() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.size = v.Usage() - 8000
}

type smallVolumeFile struct {
	disk.File
	on *smallVolume
}

func (v *smallVolume) Open(name string) (disk.File, error) {
	file, err := v.Disk.Open(name)
	return smallVolumeFile{file, v}, err
}

func (v *smallVolume) Create(name string) (disk.File, error) {
	file, err := v.Disk.Create(name)
	return smallVolumeFile{file, v}, err
}

// grow runs a write that takes so many more bytes, if they are free.
func (v *smallVolume) grow(bytes int64, write func() error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if bytes > 0 && v.size > 0 && v.Usage()+bytes > v.size {
		return disk.ErrFull
	}
	return write()
}

func (f smallVolumeFile) Append(head, shared []byte) error {
	return f.on.grow(int64(len(head)+len(shared)), func() error { return f.File.Append(head, shared) })
}

func (f smallVolumeFile) WriteAt(data []byte, offset int64) (n int, err error) {
	err = f.on.grow(offset+int64(len(data))-f.Size(), func() (err error) {
		n, err = f.File.WriteAt(data, offset)
		return err
	})
	return n, err
}

func TestABanHidesTheSpamThatHasFilledAReadersDisk(t *testing.T) {
	t.Parallel()
	ctx, mod, volume := Context(t), FoundOwned(t), &smallVolume{Disk: memdisk.New()}
	spammer := Join(t, mod.Invite())
	reader := Must(Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: volume})).Join(mod.Invite()))
	var spam skein.Sent
	for range 5 {
		spam = Must(spammer.Submit(ctx, "", make([]byte, 60_000)))
	}
	mod.Hear(5)
	Eventually(t, "the spam", func() bool { return reader.State(spam.ID) == skein.Confirmed })
	Check(reader.Sync(ctx))
	volume.fill()
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.Drop(spam.Post)))
	Eventually(t, "the ban", func() bool { return reader.State(spam.ID) == skein.Void })
}
