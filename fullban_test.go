package skein_test

import (
	"sync/atomic"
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
	size atomic.Int64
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

func (f smallVolumeFile) Append(head, shared []byte) error {
	if size := f.on.size.Load(); size > 0 && f.on.Usage()+int64(len(head)+len(shared)) > size {
		return disk.ErrFull
	}
	return f.File.Append(head, shared)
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
	volume.size.Store(volume.Usage() - 8000) // more than a file that is being replaced gives back
	Check(mod.Admin().SetRole(ctx, spammer.Node.Key(), skein.None, skein.Drop(spam.Post)))
	Eventually(t, "the ban", func() bool { return reader.State(spam.ID) == skein.Void })
}
