package store

import (
	"errors"
	"fmt"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestKeptKeysAreThoseOfTheLastConfirmedMessages(t *testing.T) {
	s := openAsAuthor(t, memdisk.New())
	var sent []*wire.Bundle
	for serial := range keptKeys + tableKeys {
		sent = append(sent, sendConfirmed(t, s, serial, 8))
	}
	unconfirmed := written(0, len(sent), 8, s.Heads()...)
	must(t, errors.Join(s.Append(written(1, 0, 8, s.Heads()...)), s.Save(unconfirmed, "unconfirmed")))
	kept, err := s.KeepKeys()
	must(t, err)
	kept = kept[:10*keptRowSize].Then(kept)
	for serial := 0; serial < len(sent); serial += 8 {
		b := sent[serial]
		if id, found, err := kept.Recall(fmt.Sprint(serial), b.Messages[0].Payload); err != nil || found != (serial >= tableKeys) || found && id != b.ID {
			t.Fatalf("key %d gives %v, %v", serial, id, err)
		}
	}
	if _, _, err := kept.Recall(fmt.Sprint(tableKeys), []byte("another payload")); !errors.Is(err, ErrKeyReused) {
		t.Errorf("another payload gives %v", err)
	}
	if _, found, _ := kept.Recall("unconfirmed", unconfirmed.Messages[0].Payload); found {
		t.Error("a message that may have reached nobody counts as sent")
	}
}
