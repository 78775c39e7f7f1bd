package engine_test

import (
	"io"
	"path"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestNoteThatCannotBeOpenedInventsNoLoss(t *testing.T) {
	for failing := range 3 {
		d := memdisk.New()
		newHermit(t, d).join(wire.Secret{1})
		opens := 0
		d.SetHook(func(_ memdisk.Op, name string) error {
			if path.Ext(name) == ".sent" {
				if opens++; opens > failing {
					return io.ErrNoProgress
				}
			}
			return nil
		})
		newHermit(t, d).run(time.Second)
		d.SetHook(nil)
		if c := newHermit(t, d).Channels()[0]; c.Recovering() != "" || c.Status().Counters.OutboxLost > 0 {
			t.Fatalf("after %d good opens: %q, with %d lost", failing, c.Recovering(), c.Status().Counters.OutboxLost)
		}
	}
}
