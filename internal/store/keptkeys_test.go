package store

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
)

func noneEarly(wire.ID, func(wire.ID) bool) bool { return false }

func TestKeysOfEarlyConfirmationsAreKeptAndSalvaged(t *testing.T) {
	d := memdisk.New()
	s := openAsAuthor(t, d)
	confirmed, saved := written(0, 0, 8), written(0, 1, 8)
	must(t, errors.Join(s.Save(confirmed, "confirmed"), s.Save(saved, "saved"), s.Flush()))
	early := func(id wire.ID, _ func(wire.ID) bool) bool { return id == confirmed.ID }
	check := func(kept KeptKeys, err error) {
		t.Helper()
		if must(t, err); !kept.Confirmed(confirmed.ID) || kept.Confirmed(saved.ID) {
			t.Errorf("the confirmed one is kept: %v, and the saved one: %v", kept.Confirmed(confirmed.ID), kept.Confirmed(saved.ID))
		}
	}
	check(s.KeepKeys(early))
	must(t, s.Close())
	check(SalvageKeys(d, testDir, testChannel, early))
	must(t, StripOutbox(d, testDir, testChannel, early))
	check(SalvageKeys(d, testDir, testChannel, noneEarly))
}

func TestKeptKeysAreThoseOfTheLastConfirmedMessages(t *testing.T) {
	s := openAsAuthor(t, memdisk.New())
	var sent []*wire.Bundle
	for serial := range keyring.MostKept + keyring.TableKeys {
		sent = append(sent, sendConfirmed(t, s, serial, 8))
	}
	unconfirmed := written(0, len(sent), 8, s.Heads()...)
	must(t, errors.Join(s.Append(written(1, 0, 8, s.Heads()...)), s.Save(unconfirmed, "unconfirmed")))
	kept, err := s.KeepKeys(noneEarly)
	must(t, err)
	kept = kept[:10*keyring.KeptRowSize].Then(kept)
	for serial := 0; serial < len(sent); serial += 8 {
		b := sent[serial]
		if id, found, err := recallKept(kept, fmt.Sprint(serial), b.Messages[0].Payload); err != nil || found != (serial >= keyring.TableKeys) || found && id != b.ID {
			t.Fatalf("key %d gives %v, %v", serial, id, err)
		}
	}
	if _, _, err := recallKept(kept, fmt.Sprint(keyring.TableKeys), []byte("another payload")); !errors.Is(err, ErrKeyReused) {
		t.Errorf("another payload gives %v", err)
	}
	if _, found, _ := recallKept(kept, "unconfirmed", unconfirmed.Messages[0].Payload); found {
		t.Error("a message that may have reached nobody counts as sent")
	}
}

func TestAnotherDevicesMessagesDoNotCrowdOutKeptKeys(t *testing.T) {
	s := openAsAuthor(t, memdisk.New())
	own := sendConfirmed(t, s, 0, 8)
	for serial := range 3*keyring.TableKeys + keyring.MostKept {
		if must(t, s.Append(written(0, 1+serial, 8, s.Heads()...))); serial%1024 == 0 {
			must(t, s.Flush())
		}
	}
	kept, err := s.KeepKeys(noneEarly)
	must(t, err)
	if id, _, err := recallKept(kept, "0", own.Messages[0].Payload); id != own.ID {
		t.Fatalf("the key gives %v, %v", id, err)
	}
}

func TestAnotherDevicesMessagesDoNotExpireTheLastKeys(t *testing.T) {
	d := memdisk.New()
	s := openAsAuthor(t, d)
	s.segmentBytes = 64 << 10
	var own []*wire.Bundle
	for serial := range 10 * keyring.TableKeys {
		if serial%(keyring.TableKeys/2) == 0 {
			own = append(own, sendConfirmed(t, s, serial, 8))
		} else if must(t, s.Append(written(0, serial, 8, s.Heads()...))); serial%256 == 1 {
			must(t, errors.Join(s.Retain(Limits{Bytes: 256 << 10, UpTo: s.End().Index, Proven: math.MaxUint64}), s.Flush()))
		}
	}
	if most := int64(framed.Copies * (keyring.MostKept + 3*keyring.TableKeys) * keyring.RowSize); s.KeyBytes() > most {
		t.Errorf("the keys take %d bytes", s.KeyBytes())
	}
	must(t, errors.Join(s.Flush(), s.Close()))
	s = openAsAuthor(t, d)
	for i, b := range own {
		if id, _, err := s.Recall(fmt.Sprint(i*keyring.TableKeys/2), b.Messages[0].Payload); id != b.ID {
			t.Errorf("key %d gives %v, %v", i, id, err)
		}
	}
}

func TestAnotherDevicesMessagesDoNotCrowdOutKeysOfEarlierMemberships(t *testing.T) {
	s := openAsAuthor(t, memdisk.New())
	own := sendConfirmed(t, s, 0, 8)
	all, err := s.KeepKeys(noneEarly)
	must(t, err)
	for membership := range 12 {
		s = openAsAuthor(t, memdisk.New())
		var stray *wire.Bundle
		for serial := range 1024 {
			stray = written(0, 1+membership*1024+serial, 8, s.Heads()...)
			must(t, s.Append(stray))
		}
		kept, err := s.KeepKeys(noneEarly)
		must(t, err)
		all = kept.Then(all)
		if _, found, _ := all.FindKey(formsOf(stray), stray.Messages[0].Payload); !found {
			t.Fatal("the last stray is not kept")
		}
	}
	if id, _, err := recallKept(all, "0", own.Messages[0].Payload); id != own.ID {
		t.Fatalf("the key gives %v, %v", id, err)
	}
}

func recallKept(kept KeptKeys, key string, payload []byte) (wire.ID, bool, error) {
	sent, found, err := kept.FindKey(KeyForms{Plain: key}, payload)
	return sent.ID, found, err
}
