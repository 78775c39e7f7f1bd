package reserve

import (
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestNoBlockOfTheReserveRepeats(t *testing.T) {
	const steps = 20
	d := memdisk.New()
	r := New(d)
	for size := range int64(steps) {
		if err := r.Hold("owner", (size+1)*step); err != nil {
			t.Fatal(err)
		}
	}
	file, err := d.Open(fileName)
	if err != nil {
		t.Fatal(err)
	}
	blocks := map[[block]byte]bool{}
	for offset := int64(0); offset < file.Size(); offset += block {
		var content [block]byte
		if _, err := file.ReadAt(content[:], offset); err != nil {
			t.Fatal(err)
		}
		blocks[content] = true
	}
	if len(blocks) != steps*step/block {
		t.Fatalf("%d of %d blocks differ", len(blocks), steps*step/block)
	}
}
