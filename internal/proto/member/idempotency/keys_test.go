package idempotency_test

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/member/idempotency"
	"kestrel.example/skein/internal/store"
)

func TestKeyRecallsItsMessageAfterARestartAndRefusesAnotherText(t *testing.T) {
	m, text := holdingstest.New(t), []byte("hello")
	keys := func() *idempotency.Keys {
		return idempotency.New(idempotency.Config{Channel: m.Channel, Author: m.Key, FS: m.Disk, Store: m.Store, Held: m.Holdings, Settings: &m.Settings})
	}
	b := wire.Draft{Tag: keys().Tag("key"), Payload: text}.Sign(m.Channel, m.Key)
	m.Check(errors.Join(m.Store.Save(b, idempotency.StoredKey(&b.Messages[0])), m.Store.Flush()))
	m.Restart()
	if id, post, found, err := keys().Recall("key", text); err != nil || !found || id != b.ID || post != b.Messages[0].Post() {
		t.Errorf("a retry finds %v, %v, %v", id, post, err)
	}
	if _, _, _, err := keys().Recall("key", []byte("other")); !errors.Is(err, store.ErrKeyReused) {
		t.Errorf("another text gets %v", err)
	}
	for _, key := range []string{"", "other"} {
		if _, _, found, err := keys().Recall(key, text); found || err != nil {
			t.Errorf("the key %q is known: %v, %v", key, found, err)
		}
	}
}
