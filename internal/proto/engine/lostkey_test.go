package engine_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestFolderThatHasLostItsKeyTakesNoOther(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	other := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	for _, upgraded := range []bool{false, true} {
		d := memdisk.New()
		h, err := tryHermit(t, d, key)
		must(t, err)
		c := h.join(wire.Secret{1})
		if upgraded {
			settings := c.Settings()
			settings.Author = ""
			must(t, folder.SaveSettings(d, settings))
			newHermit(t, d)
		}
		must(t, d.Remove("key"))
		if _, err := tryHermit(t, d, other); !errors.Is(err, folder.ErrWrongKey) || slices.Contains(d.Files(), "key") {
			t.Fatalf("with another key: %v, and the files are %v", err, d.Files())
		}
		_, err = tryHermit(t, d, key)
		must(t, err)
	}
}
