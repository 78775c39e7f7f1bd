package skein_test

import (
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
