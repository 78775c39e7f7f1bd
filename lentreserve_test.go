package skein_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// The disk is full for one write, which then borrows the reserve. A send meanwhile must not be told that there is no room.
func TestSendWaitsForALentReserve(t *testing.T) {
	t.Parallel()
	folder := memdisk.New()
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: folder}))
	channel := Must(node.Create("test"))
	sent, tries := make(chan error, 1), 0
	folder.SetHook(func(op memdisk.Op, name string) error {
		if op != memdisk.OpCreate || !strings.HasPrefix(name, "budget") {
			return nil
		}
		switch tries++; tries {
		case 1:
			return disk.ErrFull
		case 2:
			go func() {
				_, err := channel.Send(Context(t), "", []byte("meanwhile"))
				sent <- err
			}()
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	})
	Check(node.SetDiskBudget(1 << 30))
	Eventually(t, "the send", func() bool { return len(sent) > 0 })
	if err := <-sent; err != nil {
		t.Fatal(err)
	}
	Eventually(t, "the message, once", func() bool { return len(Must(channel.Latest(10))) == 1 })
}
