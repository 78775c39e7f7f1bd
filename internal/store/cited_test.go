package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// The first of two unproven bundles has a message of an author that lags. The store is opened anew, as after a restart.
func TestTrimKeepsWhatAnUnprovenBundleCites(t *testing.T) {
	d := memdisk.New()
	s := open(t, d, 1)
	s.segmentBytes = 1
	all := appendPacked(t, s, 8, 3, 1, func() {})
	must(t, errors.Join(s.Append(pack(s.Heads(), written(9, 0, 1, all[2].ID))), s.Flush()))
	appendPacked(t, s, 1, 3, 1, func() {})

	s = open(t, d, 2)
	s.options.Author = wire.KeyOf(testKey)
	limits := Limits{Bytes: 1, UpTo: s.End().Index, Proven: 400}
	if must(t, errors.Join(s.Retain(limits), s.Flush())); s.First().Index != 100 || !s.NeedsProof() {
		t.Fatalf("the log starts after %v, and NeedsProof is %v", s.First(), s.NeedsProof())
	}
	limits.Proven = s.End().Index
	if must(t, errors.Join(s.Retain(limits), s.Flush())); s.First().Index != 401 || s.NeedsProof() {
		t.Fatalf("once proven, the log starts after %v, and NeedsProof is %v", s.First(), s.NeedsProof())
	}
}
