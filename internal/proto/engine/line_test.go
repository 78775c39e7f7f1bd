package engine_test

import (
	"errors"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestJoinStoresTheLineThatTheFirstStartCouldNot(t *testing.T) {
	d := memdisk.New()
	d.SetHook(func(_ memdisk.Op, name string) error {
		if strings.HasPrefix(name, "line.") {
			return errors.New("the disk fails")
		}
		return nil
	})
	h := newHermit(t, d)
	d.SetHook(nil)
	if c := h.join(wire.Secret{1}); c.Settings().Line == 0 {
		t.Error("the membership is of no device")
	}
	if again := newHermit(t, d); again.Device() != h.Device() || again.Channel(wire.Secret{1}.Channel()).Settings().UnsureUntil != 0 {
		t.Error("the next start is another device, or is unsure of that")
	}
}
