package store

import (
	"errors"
	"fmt"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
	"kestrel.example/skein/internal/store/paged"
)

func (s *Store) Recall(key string, payload []byte) (wire.ID, bool, error) {
	sent, found, err := s.FindKey(KeyForms{Plain: key}, payload)
	return sent.ID, found, err
}

func formsOf(b *wire.Bundle) KeyForms {
	m := &b.Messages[0]
	return KeyForms{Tag: m.Tag, Plain: "unknown", Stamp: &m.Nonce}
}

func tagged(mark byte, key int, text string, deps ...wire.ID) *wire.Bundle {
	return wire.Draft{Nonce: wire.Nonce{0, mark}, Tag: wire.Tag{1, byte(key >> 8), byte(key)}, Deps: deps, Payload: []byte(text)}.Sign(testChannel, testKey)
}

func wantStrays(t *testing.T, s *Store, bundles ...*wire.Bundle) {
	t.Helper()
	for _, b := range bundles {
		if got, _, err := s.FindKey(formsOf(b), b.Messages[0].Payload); got.ID != b.ID {
			t.Fatalf("the key of %v gives %v, %v", b.ID, got.ID, err)
		}
	}
}

// sendConfirmed takes a message through the outbox into the log.
func sendConfirmed(t *testing.T, s *Store, serial, size int) *wire.Bundle {
	b := written(0, serial, size, s.Heads()...)
	must(t, errors.Join(s.Save(b, fmt.Sprint(serial)), s.Append(b)))
	if s.Confirm(b.ID); serial%100 == 0 {
		must(t, s.Flush())
	}
	return b
}

// The folder may have drawn those marks since it was copied. A kill may come before the outbox has the row.
func TestStraysUnderAnyMarkAndWithOneTagAreAllFound(t *testing.T) {
	for _, killed := range []bool{false, true} {
		d := memdisk.New()
		s := openAsAuthor(t, d)
		sendConfirmed(t, s, 0, 1)
		var all []*wire.Bundle
		for mark := range 6 {
			all = append(all, tagged(byte(1+mark), 7, fmt.Sprint("text ", mark), s.Heads()...))
		}
		d.SetHook(func(_ memdisk.Op, name string) error {
			if killed && (name == s.outboxPath() || name == s.path(outfile.SpareName)) {
				return errors.New("the process is gone")
			}
			return nil
		})
		must(t, errors.Join(s.Append(all[0]), s.Append(pack(s.Heads(), all[1:]...))))
		wantStrays(t, s, all...)
		d.SetHook(nil)
		for range 2 {
			s = openAsAuthor(t, d)
			wantStrays(t, s, all...)
			must(t, s.Flush())
		}
	}
}

func TestStrayOutlastsTheTableOfAnEarlierOneWithItsTag(t *testing.T) {
	s := openAsAuthor(t, memdisk.New())
	must(t, s.Append(tagged(1, 7, "one")))
	useKeys(t, s, written(0, 0, 1), keyring.TableKeys)
	later := tagged(2, 7, "other", s.Heads()...)
	must(t, s.Append(later))
	s.keyTables = nil // as when they expire
	wantStrays(t, s, later)
}

func TestKeysOfALostOutboxAreFoundBehindAllThatCanReturnToIt(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s := openAsAuthor(t, d)
	var all []*wire.Bundle
	for i := range 3 * keyring.TableKeys {
		all = append(all, sendConfirmed(t, s, i, 2*MaxOutboxBytes/(3*keyring.TableKeys)))
	}
	must(t, errors.Join(s.Flush(), d.Remove(s.outboxPath()), d.Remove(s.path(outfile.SpareName))))
	for range 2 {
		s = openAsAuthor(t, d)
		wantStrays(t, s, all...)
		must(t, s.Flush())
	}
}

func TestKeysThatATableLosesInBothCopiesAreFoundByTheirMessages(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		page      int64
		rewritten bool
	}{"header": {0, false}, "page": {3, false}, "page that a rewrite meets": {3, true}} {
		t.Run(name, func(t *testing.T) {
			d := memdisk.New()
			s := openAsAuthor(t, d)
			var all []*wire.Bundle
			for i := range keyring.TableKeys + 200 {
				all = append(all, sendConfirmed(t, s, i, 1))
			}
			must(t, errors.Join(s.Flush(), s.Flush()))
			for _, suffix := range keyring.Suffixes {
				must(t, d.Corrupt(s.name(1, suffix), c.page*paged.PageSize+10))
			}
			if s = openAsAuthor(t, d); c.rewritten {
				s.keyTables[0].BadCopy, s.maintenanceDue = true, true
				must(t, errors.Join(s.Flush(), s.Flush(), s.Flush()))
				s = openAsAuthor(t, d)
			}
			lost := 0
			for i, b := range all {
				if !knows(t, s, i, b) {
					lost++
					wantStrays(t, s, b)
				}
			}
			if lost == 0 {
				t.Fatal("the damage took no key")
			}
		})
	}
}

func TestMessageIsNotLoggedWhileItsRowCannotBeLookedUp(t *testing.T) {
	d := memdisk.New()
	s := openAsAuthor(t, d)
	useKeys(t, s, written(0, 0, 1), keyring.TableKeys)
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpRead && keyring.IsTable(name) {
			return errors.New("input/output error")
		}
		return nil
	})
	b := written(1, 7, 1)
	if s.Append(b) == nil || s.Has(b.ID) {
		t.Fatal("it is logged")
	}
	d.SetHook(nil)
	must(t, s.Append(b))
	wantStrays(t, s, b)
}

func TestKeysOfATableWhoseFilesAreGoneAreFoundByTheirMessages(t *testing.T) {
	d := memdisk.New()
	s := openAsAuthor(t, d)
	var all []*wire.Bundle
	for i := range keyring.TableKeys + 200 {
		all = append(all, sendConfirmed(t, s, i, 1))
	}
	must(t, errors.Join(s.Flush(), d.Remove(s.name(1, keyring.Suffixes[0])), d.Remove(s.name(1, keyring.Suffixes[1]))))
	for _, lost := range []uint64{1, 0} {
		if s = openAsAuthor(t, d); s.lostKeyTable != lost {
			t.Errorf("table %d counts as lost", s.lostKeyTable)
		}
		wantStrays(t, s, all[:keyring.TableKeys]...)
		must(t, s.Flush())
	}
}

func TestKeyOfALostOutboxIsFoundOnceItsRecordIsMended(t *testing.T) {
	d := memdisk.New()
	s := openAsAuthor(t, d)
	b := sendConfirmed(t, s, 0, 100)
	sendConfirmed(t, s, 1, 100)
	must(t, errors.Join(s.rotate(), s.Append(written(1, 0, 1, s.Heads()...)), s.Flush()))
	at, err := s.place(s.segments[0], 0)
	must(t, errors.Join(err, d.Corrupt(s.name(1, logfile.LogSuffix), at.Body.End()-1), d.Remove(s.outboxPath()), d.Remove(s.path(outfile.SpareName))))
	s = openAsAuthor(t, d)
	must(t, errors.Join(s.Flush(), s.Mend(b), s.Flush()))
	wantStrays(t, s, b)
	wantStrays(t, openAsAuthor(t, d), b)
}
