package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestDeletionThatCannotSyncFailsAndCanBeRepeated(t *testing.T) {
	d, secret := memdisk.New(), wire.Secret{1}
	h := newHermit(t, d)
	h.say(h.join(secret), "text")
	leave := func() error { return h.request(func(done func(error)) { h.Leave(h.now, secret.Channel(), done) }) }
	d.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpSync || op == memdisk.OpSyncDir {
			return disk.ErrFull
		}
		return nil
	})
	for range 2 {
		if err := leave(); !errors.Is(err, disk.ErrFull) {
			t.Fatalf("%v, with the files %v", err, d.Files())
		}
	}
	d.SetHook(nil)
	if must(t, leave()); strings.Contains(fmt.Sprint(d.Files()), secret.Channel().String()) {
		t.Fatal(d.Files())
	}
	if err := leave(); !errors.Is(err, engine.ErrLeft) {
		t.Fatal(err)
	}
}
