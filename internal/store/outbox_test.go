package store

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
)

func openAsAuthor(t testing.TB, d *memdisk.Disk) *Store {
	s, err := Open(d, testDir, Options{Channel: testChannel, Author: wire.KeyOf(testKey)})
	must(t, err)
	s.minGarbage = testGarbage
	return s
}

// useKeys saves and confirms one message under each of count keys.
func useKeys(t testing.TB, s *Store, b *wire.Bundle, count int) {
	for i := range count {
		must(t, s.Save(b, fmt.Sprint(i)))
		if s.Confirm(b.ID); i%1000 == 0 {
			must(t, s.Flush())
		}
	}
	must(t, s.Flush())
}

func knows(t testing.TB, s *Store, key int, b *wire.Bundle) bool {
	t.Helper()
	id, found, err := s.Recall(fmt.Sprint(key), b.Messages[0].Payload)
	if must(t, err); found && id != b.ID {
		t.Fatalf("key %d gives %v", key, id)
	}
	return found
}

func TestKeysLastWhileTheLogHasTheirMessages(t *testing.T) {
	t.Parallel()
	const count = (keyring.MergeWidth+4)*keyring.TableKeys + 100
	d, b := memdisk.New(), written(0, 0, 5)
	s := open(t, d, 1)
	must(t, s.Append(b))
	useKeys(t, s, b, count)
	s = open(t, d, 2)
	if len(s.outbox.Uses) > keyring.TableKeys || len(s.keyTables) != 5 {
		t.Fatalf("%d keys in memory, and %d tables", len(s.outbox.Uses), len(s.keyTables))
	}
	for key := range count + 100 {
		if knows(t, s, key, b) != (key < count) {
			t.Fatalf("key %d", key)
		}
	}
	for _, key := range []int{0, count - 1} {
		if _, _, err := s.Recall(fmt.Sprint(key), []byte("other")); !errors.Is(err, ErrKeyReused) {
			t.Fatalf("key %d with another payload: %v", key, err)
		}
	}
	for _, name := range slices.DeleteFunc(d.Files(), func(name string) bool { return !keyring.IsTable(name) }) {
		for seed := range uint64(3) {
			badCopy := d.Clone()
			harm(t, badCopy, name, seeded(seed))
			s := open(t, badCopy, 3)
			for key := 0; key < count; key += 97 {
				if !knows(t, s, key, b) {
					t.Fatalf("%s, seed %d: key %d is lost", name, seed, key)
				}
			}
			if must(t, s.Flush()); slices.ContainsFunc(s.keyTables, func(t keyring.Table) bool { return t.BadCopy }) {
				t.Fatalf("%s, seed %d: it was not written anew", name, seed)
			}
		}
	}
	appendPacked(t, s, 20, 1, 1, trimTo(t, s, 20_000))
	if knows(t, s, 0, b) || !knows(t, s, count-keyring.MostKept, b) || s.keyTables.Bytes() > 2<<20 {
		t.Fatalf("after trimming, keys take %d bytes", s.keyTables.Bytes())
	}
}

func TestKeysSurviveACrashAtAnyStepOfAMerge(t *testing.T) {
	t.Parallel()
	const count = keyring.MergeWidth * keyring.TableKeys
	d, b := memdisk.New(), written(0, 0, 5)
	s := open(t, d, 1)
	useKeys(t, s, b, count-1)
	must(t, errors.Join(s.Save(b, fmt.Sprint(count-1)), s.Flush()))
	s.Confirm(b.ID)
	must(t, s.Save(written(0, 1, 5), ""))
	steps := uint64(0)
	d.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpRead || op == memdisk.OpWrite {
			return nil
		}
		wreck := d.Clone()
		steps++
		wreck.PowerLoss(seeded(steps))
		after := open(t, wreck, 2)
		for key := count - 1; key >= 0; key -= 331 {
			if !knows(t, after, key, b) {
				t.Fatalf("before step %d (%s), key %d is lost", steps, op, key)
			}
		}
		return nil
	})
	if must(t, s.Flush()); len(s.keyTables) != 1 {
		t.Fatalf("%d tables", len(s.keyTables))
	}
}

func TestMessageThatFormat3DiscardedStaysSoAndFreesItsKey(t *testing.T) {
	d, b := memdisk.New(), written(0, 0, 5)
	s := open(t, d, 1)
	must(t, errors.Join(s.Save(b, "0"), s.Flush()))
	s.writeUnsynced(outfile.Frame{EntryHead: outfile.EntryHead{Kind: outfile.KindDiscarded, Serial: s.outbox.Serial}})
	if s = open(t, d, 2); knows(t, s, 0, b) || len(s.Outbox()) > 0 {
		t.Fatal("it is still there")
	}
}

// Of 30 messages the first 10 are confirmed, and the last 5 have not reached the log.
func TestDamageNeverConfirmsAMessage(t *testing.T) {
	t.Parallel()
	sound := memdisk.New()
	s := openAsAuthor(t, sound)
	var sent []*wire.Bundle
	for i := range 30 {
		sent = append(sent, written(0, i, 20, idsOf(sent[max(0, i-1):])...))
		if must(t, s.Save(sent[i], fmt.Sprint(i))); i < 25 {
			must(t, s.Append(sent[i]))
		}
		if must(t, s.Flush()); i < 10 {
			s.Confirm(sent[i].ID)
			s.outbox.Stale = i == 5
		}
	}
	for seed := range uint64(400) {
		rng, d, both := seeded(seed), sound.Clone(), seed%2 == 1
		if harm(t, d, s.outboxPath(), rng); both {
			harm(t, d, s.path(outfile.SpareName), rng)
		}
		d.SetFull(seed%3 == 0)
		for range 2 {
			s := openAsAuthor(t, d)
			found, want := idsOf(s.Outbox()), idsOf(sent[10:])
			if both {
				want = want[:15]
			}
			if slices.ContainsFunc(want, func(id wire.ID) bool { return !slices.Contains(found, id) }) || !slices.IsSortedFunc(found, wire.ID.Compare) {
				t.Fatalf("seed %d: the outbox has %v", seed, found)
			}
			for key := range sent {
				if !both && (!knows(t, s, key, sent[key]) || s.Losses().Messages > 0) {
					t.Fatalf("seed %d: key %d is gone, or %d are called lost", seed, key, s.Losses().Messages)
				}
			}
			d.SetFull(false)
			s.Probe()
			must(t, errors.Join(s.Flush(), s.Fault()))
			d.PowerLoss(nil)
		}
	}
}

func TestOwnMessagesFromElsewhereAreNotUnconfirmed(t *testing.T) {
	d := memdisk.New()
	appendPacked(t, openAsAuthor(t, d), 2, 1, 1, func() {})
	d.PowerLoss(nil)
	same(t, "outbox", idsOf(openAsAuthor(t, d).Outbox()), nil)
}

func TestFaultLastsUntilTheDiskWorks(t *testing.T) {
	for _, failing := range []memdisk.Op{memdisk.OpWrite, memdisk.OpSync} {
		d := memdisk.New()
		s := open(t, d, 1)
		must(t, errors.Join(s.Append(written(0, 0, 1)), s.Flush(), s.Fault()))
		d.SetHook(failOn(failing))
		_ = errors.Join(s.Append(written(0, 1, 1)), s.Flush())
		for _, works := range []bool{false, false, true} {
			if works {
				d.SetHook(nil)
			}
			s.Probe()
			if _ = s.Flush(); (s.Fault() == nil) != works || strings.Contains(fmt.Sprint(d.Files()), probeName) {
				t.Fatalf("%s works: %v, and the fault is %v, with the files %v", failing, works, s.Fault(), d.Files())
			}
		}
	}
}

// The first of 8 messages is confirmed. Others' traffic follows, until all 8 may lie in sealed segments.
func TestOutboxFilesThatAreGoneOrOldConfirmNothing(t *testing.T) {
	t.Parallel()
	stranger := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	for seed := range uint64(200) {
		rng, d := seeded(seed), memdisk.New()
		s := openAsAuthor(t, d)
		s.segmentBytes = 500 + rng.Int64N(3000)
		var sent []*wire.Bundle
		copies := []*memdisk.Disk{d.Clone()}
		for i := range 8 + rng.IntN(30) {
			b := wire.NewSolo(testChannel, stranger, wire.Nonce{byte(i)}, s.Heads(), make([]byte, 100))
			if i < 8 {
				b = written(0, i, 20, s.Heads()...)
				sent = append(sent, b)
				must(t, errors.Join(s.Save(b, ""), s.Flush()))
			}
			must(t, errors.Join(s.Append(b), s.Flush()))
			if i == 0 {
				s.Confirm(b.ID)
			}
			s.outbox.Stale = rng.IntN(8) == 0
			copies = append(copies, d.Clone())
		}
		for _, name := range []string{s.outboxPath(), s.path(outfile.SpareName)} {
			must(t, d.Remove(name))
			if old, err := copies[rng.IntN(len(copies))*int(seed%2)].Open(name); err == nil {
				data := make([]byte, old.Size())
				must(t, framed.ReadFull(old, data, 0))
				must(t, framed.WriteSynced(d, name, func(file disk.File) error { return file.Append(data, nil) }))
			}
		}
		for range 2 {
			s = openAsAuthor(t, d)
			same(t, fmt.Sprint("seed ", seed), slices.DeleteFunc(idsOf(s.Outbox()), func(id wire.ID) bool { return id == sent[0].ID }), idsOf(sent[1:]))
			must(t, s.Flush())
			d.PowerLoss(nil)
		}
	}
}

func TestOpenReadsNoSealedLogForAWholeOutbox(t *testing.T) {
	d := memdisk.New()
	s := openAsAuthor(t, d)
	s.segmentBytes = 1000
	for i := range 40 {
		b := written(0, i, 20, s.Heads()...)
		if must(t, errors.Join(s.Save(b, ""), s.Append(b), s.Flush())); i > 0 {
			s.Confirm(b.ID)
		}
	}
	first := s.name(1, logfile.LogSuffix)
	d.SetHook(func(_ memdisk.Op, name string) error {
		if name == first {
			t.Error("it read", name)
		}
		return nil
	})
	if s = openAsAuthor(t, d); len(s.Outbox()) != 1 || s.sealed < 3 {
		t.Fatalf("%d in the outbox, and %d sealed", len(s.Outbox()), s.sealed)
	}
}

func TestStraysAreFoundByNonceWhateverACrashTakes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		rng, d := seeded(seed), memdisk.New()
		s := openAsAuthor(t, d)
		var all []*wire.Bundle
		for range 1 + 50*int(seed%10/9) { // some reach a key table
			var solos []*wire.Bundle
			for range 100 {
				solos = append(solos, written(0, len(all)+len(solos), 1, s.Heads()...))
			}
			all = append(all, solos...)
			must(t, errors.Join(s.Flush(), s.Append(pack(s.Heads(), solos...))))
		}
		must(t, s.active().log.File.Sync())
		must(t, d.SyncDir(testDir))
		for range 2 {
			d.PowerLoss(rng)
			s = openAsAuthor(t, d)
			wantStrays(t, s, all...)
			s.outbox.Stale, s.maintenanceDue = true, true
			must(t, s.Flush())
		}
	}
}

// A damaged packed record hides which messages the log holds, so no lookup can say whether a cite has survived.
func TestUnmarkedMessageIsKeptOnlyWithItsCiteThoughDamageHidesThat(t *testing.T) {
	for _, logSynced := range []bool{false, true} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		first := a.solo(20)
		hiding := pack(nil, first, a.solo(20, first.ID))
		must(t, errors.Join(s.Save(a.solo(20), ""), s.Append(hiding), s.Flush(), s.active().log.File.Sync()))
		cited := a.solo(20)
		if logSynced {
			cited = first
		}
		reply := a.solo(20, cited.ID)
		must(t, errors.Join(s.Append(pack(nil, cited, a.solo(20))), s.Save(reply, ""), s.outbox.Log.File.Sync()))
		if logSynced {
			must(t, s.active().log.File.Sync())
		}
		d.PowerLoss(nil)
		name := s.name(1, logfile.LogSuffix)
		must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), hiding.Raw)+10)))
		if kept := slices.Contains(idsOf(open(t, d, 2).Outbox()), reply.ID); kept != logSynced {
			t.Errorf("the log was synced: %v, and the message is kept: %v", logSynced, kept)
		}
	}
}

// A record without entries moves no position, and yet a message may cite it.
func TestUnmarkedMessageIsKeptOnlyWithTheEmptyBundleThatItCites(t *testing.T) {
	for _, logSynced := range []bool{false, true} {
		var a author
		d := memdisk.New()
		s := open(t, d, 1)
		first := a.solo(20)
		hiding, fold := pack(nil, first, a.solo(20, first.ID)), pack(nil)
		must(t, errors.Join(s.Save(a.solo(20), ""), s.Append(hiding), s.Flush(), s.active().log.File.Sync()))
		reply := a.solo(20, first.ID, fold.ID)
		must(t, errors.Join(s.Append(fold), s.Save(reply, ""), s.outbox.Log.File.Sync()))
		if logSynced {
			must(t, s.active().log.File.Sync())
		}
		d.PowerLoss(nil)
		name := s.name(1, logfile.LogSuffix)
		must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), hiding.Raw)+10)))
		if kept := slices.Contains(idsOf(open(t, d, 2).Outbox()), reply.ID); kept != logSynced {
			t.Errorf("the log was synced: %v, and the message is kept: %v", logSynced, kept)
		}
	}
}

// The first start keeps the message, since its cite is there. The second could not tell, so it must not have to.
func TestUnmarkedMessageThatAStartHasKeptStays(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	first := a.solo(20)
	hiding, reply := pack(nil, first, a.solo(20, first.ID)), a.solo(20, first.ID)
	must(t, errors.Join(s.Save(a.solo(20), ""), s.Append(hiding), s.Flush(), s.active().log.File.Sync()))
	must(t, errors.Join(s.Append(a.solo(20)), s.Save(reply, ""), s.outbox.Log.File.Sync()))
	for start := range uint64(2) {
		d.PowerLoss(nil)
		if !slices.Contains(idsOf(open(t, d, 2+start).Outbox()), reply.ID) {
			t.Fatalf("start %d has dropped it", start)
		}
		if name := s.name(1, logfile.LogSuffix); start == 0 {
			must(t, d.Corrupt(name, int64(bytes.Index(contentOf(t, d, name), hiding.Raw)+10)))
		}
	}
}
