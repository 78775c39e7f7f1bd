package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/past"
)

func TestPositionOfAnotherLogIsStaleAfterDamageToTheRuns(t *testing.T) {
	var a author
	other := open(t, memdisk.New(), 1)
	a.chain(t, other, 3)
	d := memdisk.New()
	s := open(t, d, 2)
	for round := range 60 {
		a.chain(t, s, 8)
		must(t, errors.Join(s.Retain(Limits{Bytes: 30_000, UpTo: s.End().Index}), s.Flush()))
		if round == 40 {
			_, err := d.Create(s.path(past.RunsName))
			must(t, err)
		}
		if _, err := readFrom(s, other.End()); !errors.Is(err, ErrStalePosition) {
			t.Fatalf("round %d: %v", round, err)
		}
	}
}
