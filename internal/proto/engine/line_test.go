package engine_test

import (
	"errors"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestJoinStoresTheLineThatTheFirstStartCouldNot(t *testing.T) {
	for _, failing := range []string{"line.", "line"} { // its write, and its read too
		d := memdisk.New()
		d.SetHook(func(_ memdisk.Op, name string) error {
			if strings.HasPrefix(name, failing) {
				return errors.New("the disk fails")
			}
			return nil
		})
		h := newHermit(t, d)
		d.SetHook(nil)
		if c := h.join(wire.Secret{1}); c.Settings().Line == 0 {
			t.Errorf("%s: the membership is of no device", failing)
		}
		again := newHermit(t, d)
		if again.join(wire.Secret{2}).Settings().UnsureUntil != 0 {
			t.Errorf("%s: the next start is unsure of its device", failing)
		}
		if failing == "line." && again.Device() != h.Device() {
			t.Error("the next start is another device")
		}
	}
}
