package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
)

func erasable(n int, deps []wire.ID) *wire.Bundle {
	d := wire.Draft{Nonce: wire.Nonce{0, 0, byte(n), byte(n >> 8)}, Under: wire.GrantRef{1}, Deps: deps, Payload: fmt.Appendf(nil, "<text %d>%*s", n, n%2*100, "")}
	if n%3 == 0 {
		d.Tag = wire.Tag{1, byte(n), byte(n >> 8)}
	}
	return d.Sign(testChannel, testKey)
}

func every(*wire.Message) bool { return true }

func holdersOf(t *testing.T, d *memdisk.Disk, b *wire.Bundle) []string {
	return slices.DeleteFunc(d.Files(), func(name string) bool { return !bytes.Contains(contentOf(t, d, name), b.Messages[0].Payload) })
}

// Records are appended during commits, a few operations fail, and a copy of the disk loses power before others.
func TestRedactionErasesTextsAndKeepsPositions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*modelSeeds / 10) {
		rng, d := seeded(seed), memdisk.New()
		s := open(t, d, 1)
		s.segmentBytes = 3000
		var texts, named []*wire.Bundle
		write := func() {
			b := erasable(len(texts), s.Heads())
			texts = append(texts, b)
			if rng.IntN(3) == 0 && s.Save(b, fmt.Sprint("key ", len(texts))) == nil && rng.IntN(2) == 0 {
				s.Confirm(b.ID)
			}
			if rng.IntN(2) == 0 {
				b = pack(s.Heads(), b)
			}
			_ = s.Append(b)
		}
		var read []line
		hook := func(op memdisk.Op, name string) error {
			if rng.IntN(15) == 0 {
				crashed := d.Clone()
				crashed.PowerLoss(rng)
				other := open(t, crashed, 2)
				all := readAll(t, other)
				same(t, fmt.Sprint("seed ", seed, ": the log after a crash before ", op, " of ", name), all[:min(len(all), len(read))], read)
				for _, g := range other.segments[:other.sealed] {
					if found, err := other.rescan(&g.Summary, nil); err != nil || found.blind > 0 || other.Losses().End {
						t.Fatalf("seed %d: segment %d looks damaged after a crash: %v", seed, g.Number, err)
					}
				}
			}
			if seed%2 == 0 && op != memdisk.OpRead && rng.IntN(100) == 0 {
				return fs.ErrInvalid
			}
			return nil
		}
		for step := 0; step < 40 || s.Redacting(); step++ {
			if write(); step < 40 && rng.IntN(5) == 0 {
				b := texts[max(0, len(texts)-1-rng.IntN(1+rng.IntN(80)))]
				s.Redact([]wire.PostID{b.Messages[0].Post()}, every)
				named = append(named, b)
			} else if step > 200 {
				t.Fatalf("seed %d: it does not end", seed)
			}
			s.Probe()
			d.SetHook(hook)
			c := s.Begin()
			write()
			s.Finish(c, c.Run())
			d.SetHook(nil)
			s.Probe()
			all := readAll(t, s)
			same(t, fmt.Sprint("seed ", seed, ": the log"), all[:len(read)], read)
			read = all
		}
		d.PowerLoss(rng)
		s = open(t, d, 3)
		same(t, "the log after a start", readAll(t, s)[:len(read)], read)
		for _, b := range texts {
			if stored := s.Get(b.ID); stored != nil && stored.Find(b.ID).Erased() != slices.Contains(named, b) {
				t.Fatalf("seed %d: %s is wrongly erased, or not", seed, b.Messages[0].Payload)
			}
		}
		for _, b := range named {
			same(t, fmt.Sprintf("seed %d: the files with %s", seed, b.Messages[0].Payload), holdersOf(t, d, b), nil)
		}
	}
}

// damagedLog has ten texts, of which the fourth is damaged.
func damagedLog(t *testing.T, sealed bool) (d *memdisk.Disk, s *Store, texts []*wire.Bundle) {
	d = memdisk.New()
	s = open(t, d, 1)
	for i := range 10 {
		if texts = append(texts, erasable(i, s.Heads())); sealed && i == 8 {
			must(t, s.rotate())
		}
		must(t, errors.Join(s.Append(texts[i]), s.Flush()))
	}
	name, raw := s.name(1, logfile.LogSuffix), texts[3].Raw
	must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), raw)+len(raw)-1)))
	return d, open(t, d, 2), texts
}

func TestDamagedRecordIsMendedByItsErasedForm(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		d, s, texts := damagedLog(t, sealed)
		s.Redact([]wire.PostID{texts[3].Messages[0].Post()}, every)
		must(t, s.Flush())
		same(t, "the files with its text", holdersOf(t, d, texts[3]), nil)
		same(t, "the damaged records", s.Damaged(), idsOf(texts[3:4]))
		must(t, errors.Join(s.Mend(texts[3].Erase(testChannel, every)), s.Flush()))
		d.PowerLoss(nil)
		if s = open(t, d, 3); len(readAll(t, s)) != len(texts) || !s.Get(texts[3].ID).HasErased {
			t.Fatal("the log is not whole")
		}
	}
}

// Reads go by the index or the table, so only a scan meets that damage.
func TestRedactionPassesDamagedHeads(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		d, s, texts := damagedLog(t, sealed)
		name := s.name(1, logfile.LogSuffix)
		for _, n := range []int{3, 5, 6} {
			p, err := s.place(s.segments[0], n)
			must(t, errors.Join(err, d.Corrupt(name, int64(p.Body.Offset)-1)))
		}
		s.Redact([]wire.PostID{texts[3].Messages[0].Post(), texts[7].Messages[0].Post()}, every)
		must(t, errors.Join(s.Flush(), s.Mend(texts[3].Erase(testChannel, every)), s.Flush()))
		if s.Redacting() || len(holdersOf(t, d, texts[7])) > 0 || len(readAll(t, open(t, d, 3))) != len(texts) {
			t.Fatalf("sealed is %v: the text is in %q", sealed, holdersOf(t, d, texts[7]))
		}
	}
}

// The whole form is longer, and would overwrite the next record.
func TestErasedRecordStaysSoWhenItsWholeFormMendsIt(t *testing.T) {
	d := memdisk.New()
	s, whole := open(t, d, 1), erasable(1, nil)
	erased := whole.Erase(testChannel, every)
	must(t, errors.Join(s.Append(erased), s.Append(erasable(2, []wire.ID{whole.ID})), s.Flush()))
	name := s.name(1, logfile.LogSuffix)
	must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), erased.Raw)+len(erased.Raw)-1)))
	s = open(t, d, 2)
	if must(t, errors.Join(s.Mend(whole), s.Flush())); len(readAll(t, open(t, d, 3))) != 2 || len(holdersOf(t, d, whole)) > 0 {
		t.Fatal("the log is not as it was")
	}
}

func TestRedactedTextLeavesRemnantsAndShelvedFiles(t *testing.T) {
	for _, shelved := range []bool{false, true} {
		d, s, texts := damagedLog(t, false)
		if shelved {
			must(t, Shelve(d, testDir))
			s = open(t, d, 2)
		} else {
			must(t, cutBack(s, texts[3].ID))
		}
		s.Redact([]wire.PostID{texts[5].Messages[0].Post()}, every)
		if must(t, s.Flush()); s.Redacting() || len(holdersOf(t, d, texts[5])) > 0 || len(holdersOf(t, d, texts[6])) == 0 {
			t.Fatalf("shelved is %v: the text is in %q, and the next in %q", shelved, holdersOf(t, d, texts[5]), holdersOf(t, d, texts[6]))
		}
		if refill(t, s, texts[3].ID); !shelved && (!s.Has(texts[5].ID) || !s.Has(texts[9].ID)) {
			t.Fatal("the remnant is not delivered again")
		}
	}
}

func TestKeyOfAnErasedMessageStillGivesItsID(t *testing.T) {
	d := memdisk.New()
	s, b := open(t, d, 1), erasable(1, nil)
	must(t, s.Save(b, "key"))
	s.Redact([]wire.PostID{b.Messages[0].Post()}, every)
	must(t, s.Flush())
	if id, _, err := open(t, d, 2).recall(keyring.HashKey("key"), b.Messages[0].Payload); id != b.ID || len(holdersOf(t, d, b)) > 0 {
		t.Fatal(id, err)
	}
}
