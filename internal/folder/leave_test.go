package folder

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

var authorKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// The key tables that outlast the outbox hold more older keys than a folder keeps.
func TestDeletionThatIsCutShortKeepsTheNewestKeys(t *testing.T) {
	d, settings := memdisk.New(), Settings{Secret: wire.Secret{1}}
	id := settings.Secret.Channel()
	must(t, SaveSettings(d, settings))
	log, err := store.Open(d, storeDir(id), store.Options{Channel: id})
	must(t, err)
	const sent = 4*4096 + 2000
	for serial := range sent {
		b := wire.NewSolo(id, authorKey, wire.Nonce{byte(serial), byte(serial >> 8)}, log.Heads(), []byte("text"))
		must(t, errors.Join(log.Save(b, fmt.Sprint(serial)), log.Append(b)))
		if log.Confirm(b.ID); serial%100 == 99 {
			must(t, log.Flush())
		}
	}
	former := settings.Former()
	former.Keys, err = log.KeepKeys(settings.ConfirmedEarly)
	must(t, errors.Join(err, log.Flush(), log.Close()))
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpRemove && strings.HasSuffix(name, ".keys") {
			return errors.New("killed")
		}
		return nil
	})
	if _, err := Leave(d, id, former); err == nil {
		t.Fatal("the deletion was not cut short")
	}
	d.SetHook(nil)
	must(t, FinishLeaving(d, id))
	kept, err := LoadKeptKeys(d, id)
	if _, found, _ := kept.FindKey(store.KeyForms{Plain: fmt.Sprint(sent - 1500)}, []byte("text")); !found {
		t.Errorf("a recent key is gone: %v", err)
	}
}
