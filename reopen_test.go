package skein_test

import (
	"io"
	"path"
	"sync/atomic"
	"testing"
	"time"

	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// callingWriter calls a function at its first write.
type callingWriter struct{ first func() }

func (w *callingWriter) Write(data []byte) (int, error) {
	if first := w.first; first != nil {
		w.first = nil
		first()
	}
	return len(data), nil
}

// A backup reads the files of a channel that is set aside as it finds them, so they must not change meanwhile.
func TestChannelThatIsSetAsideDoesNotChangeUnderABackup(t *testing.T) {
	t.Parallel()
	for _, joins := range []bool{false, true} {
		d := memdisk.New()
		node := openOn(t, d)
		c := Must(node.Create("room"))
		for range 3 { // more than a backup buffers
			Must(c.Send(Context(t), "", make([]byte, 60_000)))
		}
		invite := c.Invite()
		Check(node.Close())
		var mended atomic.Bool
		d.SetHook(func(op memdisk.Op, name string) error {
			if op == memdisk.OpSync && path.Base(name) == "outbox" && !mended.Load() {
				return io.ErrNoProgress
			}
			return nil
		})
		node = openOn(t, d)
		var opened bool
		err := node.Backup(Context(t), &callingWriter{func() {
			if mended.Store(true); joins {
				Must(node.Join(invite))
			}
			time.Sleep(4 * time.Second)
			opened = len(node.Channels()) > 0
		}})
		if opened != joins || (err != nil) != joins {
			t.Errorf("with a join (%t): the channel opened (%t), and the backup gave %v", joins, opened, err)
		}
		Eventually(t, "the channel", func() bool { return len(node.Channels()) == 1 })
	}
}
