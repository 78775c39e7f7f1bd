package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
)

const repeatLimit = 40_000

// repeated returns a store that has logged a message, and half its limit later a bundle that repeats it beside a new one.
func repeated(t *testing.T, d *memdisk.Disk, limit int64) (s *Store, old, fresh, packed *wire.Bundle, grow func()) {
	t.Helper()
	s, a := open(t, d, 1), author{count: 100}
	grow = func() {
		must(t, errors.Join(s.Append(a.solo(1000, s.Heads()...)), s.Flush(), s.Retain(Limits{Bytes: limit, UpTo: s.End().Index}), s.Flush()))
	}
	old = wire.NewSolo(testChannel, testKey, wire.Nonce{1}, nil, []byte("<old text>"))
	must(t, s.Append(old))
	for range repeatLimit / 2000 {
		grow()
	}
	fresh = wire.NewSolo(testChannel, testKey, wire.Nonce{2}, []wire.ID{old.ID}, []byte("<fresh text>"))
	packed = pack(s.Heads(), old, fresh)
	must(t, errors.Join(s.Append(packed), s.Flush()))
	return s, old, fresh, packed, grow
}

func filesWith(t *testing.T, d *memdisk.Disk, b *wire.Bundle) []string {
	return slices.DeleteFunc(d.Files(), func(name string) bool { return !bytes.Contains(contentOf(t, d, name), b.Messages[0].Payload) })
}

func TestTrimmedTextIsInNoBundleThatRepeatsIt(t *testing.T) {
	t.Parallel()
	for _, limitAtFirst := range []int64{repeatLimit, 0} {
		d := memdisk.New()
		s, old, fresh, packed, _ := repeated(t, d, limitAtFirst)
		for a := (author{count: 1000}); s.Get(old.ID) != nil; trimTo(t, s, repeatLimit)() {
			same(t, "the bundle that is served", s.Get(packed.ID).Raw, packed.Raw)
			must(t, s.Append(a.solo(1000, s.Heads()...)))
		}
		same(t, "the files with the old text", filesWith(t, d, old), nil)
		s = open(t, d, 2)
		entry, err := s.Entry(fresh.ID)
		if b := s.Get(packed.ID); err != nil || string(entry.Message.Payload) != "<fresh text>" || !slices.Contains(b.Cites, old.ID) || !(wire.Direct{}).Verify(b) {
			t.Fatalf("the rest of the bundle is not kept: %v", err)
		}
	}
}

func TestDamagedRecordIsMendedFromEitherFormOfItsBundle(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{0, repeatLimit} {
		for _, sealed := range []bool{false, true} {
			for _, abridged := range []bool{false, true} {
				d := memdisk.New()
				s, old, fresh, packed, grow := repeated(t, d, limit)
				for sealed && limit > 0 && s.Get(old.ID) != nil {
					grow()
				}
				want, name := readAll(t, s), filesWith(t, d, fresh)[0]
				must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), fresh.Messages[0].Payload))))
				s = open(t, d, 2)
				if s.Get(packed.ID) != nil || !s.IsDamaged(packed.ID) {
					t.Fatal("the record is not damaged")
				}
				must(t, errors.Join(s.Mend(packed.Without(testChannel, func(m *wire.Message) bool { return abridged && m.ID == old.ID })), s.Flush()))
				same(t, "the log", readAll(t, s), want)
				same(t, "the log after a start", readAll(t, open(t, d, 3)), want)
			}
		}
	}
}

func TestAbridgedRecordWaitsForTheDamagedOneThatLogsWhatItOmits(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s := open(t, d, 1)
	old := wire.NewSolo(testChannel, testKey, wire.Nonce{1}, nil, []byte("<old text>"))
	fresh := wire.NewSolo(testChannel, testKey, wire.Nonce{2}, nil, []byte("<fresh text>"))
	first, second := pack(nil, old), pack(nil, old, fresh)
	must(t, errors.Join(s.Append(first), s.Append(second), s.Flush()))
	want, name := readAll(t, s), s.name(1, logfile.LogSuffix)
	for _, b := range []*wire.Bundle{old, fresh} {
		must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), b.Messages[0].Payload))))
	}
	s = open(t, d, 2)
	if err := s.Mend(second); err == nil || errors.Is(err, ErrMendedInVain) {
		t.Fatalf("out of turn it gives %v", err)
	}
	must(t, errors.Join(s.Mend(first), s.Mend(second), s.Flush()))
	same(t, "the log", readAll(t, s), want)
}

func TestAbridgedRecordWithALateMessageIsMended(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s, old, _, _, _ := repeated(t, d, 0)
	late := wire.NewSolo(testChannel, testKey, wire.Nonce{3}, nil, []byte("<late text>"))
	packed := pack(s.Heads(), old, late)
	must(t, errors.Join(skip(s, SkipMarker{Gaps: []wire.ID{late.ID}}), s.Append(packed), s.Flush()))
	want, name := readAll(t, s), filesWith(t, d, late)[0]
	must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), late.Messages[0].Payload))))
	s = open(t, d, 2)
	must(t, errors.Join(s.Mend(packed), s.Flush()))
	same(t, "the log", readAll(t, s), want)
}

func TestRecordLacksTheMessagesThatItsCopyOmits(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"the message comes", "the whole bundle comes", "it is given up"} {
		d := memdisk.New()
		s, _, fresh, packed, _ := repeated(t, d, repeatLimit)
		want, name := readAll(t, s), filesWith(t, d, fresh)[0]
		must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), fresh.Messages[0].Payload))))
		s, before := open(t, d, 2), contentOf(t, d, name)
		if err := s.Mend(packed.Without(testChannel, func(*wire.Message) bool { return true })); !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		same(t, "the file", contentOf(t, d, name), before)
		same(t, "what is to be found", s.Damaged(), []wire.ID{fresh.ID})
		switch then {
		case "the message comes":
			must(t, s.Mend(fresh))
		case "the whole bundle comes":
			must(t, s.Mend(packed))
		default:
			must(t, cutBack(s, fresh.ID))
			want = want[:len(want)-1]
		}
		must(t, s.Flush())
		same(t, then+", and the log", readAll(t, s), want)
		same(t, then+", and the damage", s.Damaged(), nil)
	}
}
