package files

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	. "kestrel.example/skein/internal/nodetest"
)

func TestAnUploadResumesInTheRoomThatItBeganIn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := unix.Mount("none", dir, "tmpfs", 0, "size=3m"); err != nil {
		t.Skip("this needs the right to mount:", err)
	}
	defer func() { Check(unix.Unmount(dir, unix.MNT_DETACH)) }()
	var works atomic.Bool
	s, _ := startStore(t, false, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.Method == http.MethodHead {
			w.WriteHeader(http.StatusNotFound)
		} else if !works.Load() {
			w.WriteHeader(http.StatusForbidden)
		}
	})
	c := &Client{dir: dir, maxSize: 10 << 20, store: s}
	put := func(fill byte) (Ref, error) {
		return c.Put(Context(t), io.MultiReader(bytes.NewReader(bytes.Repeat([]byte{fill}, 2<<20))), nil)
	}
	if _, err := put(1); !errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
	works.Store(true)
	if _, err := put(2); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("another file, which has no room, gave %v", err)
	}
	if ref, err := put(1); err != nil || ref.Size() != 2<<20 {
		t.Errorf("the retry gave %d bytes and %v", ref.Size(), err)
	}
}
