package skein_test

import (
	"path"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestLeaveOnAFullDiskEitherDeletesOrChangesNothing(t *testing.T) {
	t.Parallel()
	ann, disk := Found(t), memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
	channel := Must(node.Join(ann.Invite()))
	Check(channel.WaitConfirmed(Context(t), Must(channel.Send(Context(t), "", []byte("hello")))))
	ann.Node.Sleep()
	Check(channel.Pause())
	disk.SetFull(true)
	for range 2 {
		wantError(t, channel.Leave(), skein.ErrFull)
		if _, found := node.Channel(channel.ID()); !found || !channel.Status().Paused || len(node.Status().Leaving) > 0 {
			t.Fatalf("found %t, with the status %+v", found, channel.Status())
		}
	}
	ann.Node.Wake()
	Eventually(t, "a Leave that succeeds", func() bool { return channel.Leave() == nil })
	if len(node.Channels())+len(node.Status().Leaving) > 0 {
		t.Fatal("the channel is still there")
	}
}

// slowDeletion is a disk on which the step that marks a channel as left waits until resume is closed.
type slowDeletion struct {
	*memdisk.Disk
	begun, resume chan struct{}
}

func (d slowDeletion) Rename(from, to string) error {
	if path.Ext(to) == ".leaving" {
		close(d.begun)
		<-d.resume
	}
	return d.Disk.Rename(from, to)
}

// An app may stop its node once the list is empty, and take the copy for deleted.
func TestAChannelIsListedAsLeavingUntilItsFilesAreDeleted(t *testing.T) {
	t.Parallel()
	ann, disk := Found(t), slowDeletion{memdisk.New(), make(chan struct{}), make(chan struct{})}
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: disk}))
	channel := Must(node.Join(ann.Invite()))
	Check(channel.WaitConfirmed(Context(t), Must(channel.Send(Context(t), "", []byte("hello")))))
	left := make(chan error, 1)
	go func() { left <- channel.Leave() }()
	<-disk.begun
	leaving := node.Status().Leaving
	close(disk.resume)
	if len(leaving) != 1 || leaving[0].ID != channel.ID() {
		t.Errorf("while its files are whole, the node lists %+v", leaving)
	}
	Check(<-left)
	Eventually(t, "the end of the departure", func() bool { return len(node.Status().Leaving) == 0 })
}
