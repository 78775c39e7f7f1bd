package store

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// KeptKeys holds the idempotency keys of the last keptKeys confirmed messages of a store that is deleted, newest first.
// Only whoever knows a key can test a guess at its payload.
//
//	row   tag[16] | height[8] | hash[20] | check[16]
type KeptKeys []byte

const (
	keptSumSize = 16
	keptRowSize = 2*keptSumSize + idSize
	// keptStrays bounds the strays beside them, which stand under their nonces. Each takes a read of the log.
	keptStrays = 1024
)

func keptSum(key keyHash, data []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(data)
	return mac.Sum(nil)[:keptSumSize]
}

// KeepKeys returns the store's. It may read a few key tables.
func (s *Store) KeepKeys() (kept KeptKeys, err error) {
	var rows []byte
	for _, key := range s.outbox.retired {
		rows = s.outbox.uses[key].appendRow(rows, key)
	}
	for _, t := range slices.Backward(s.keyTables) {
		if len(rows) >= keptKeys*keyRowSize {
			break
		}
		if rows, err = s.readKeys(rows, t, true); err != nil {
			return nil, err
		}
	}
	byID := slices.SortedFunc(slices.Chunk(rows, keyRowSize), func(a, b []byte) int {
		return bytes.Compare(a[len(keyHash{}):], b[len(keyHash{}):])
	})
	s.hashFormat1(byID)
	keys, strays := 0, 0
	for _, row := range slices.Backward(byID) {
		key, u := parseKeyRow(row)
		if u.payload != (payloadHash{}) {
			if keys++; keys > keptKeys {
				break
			}
		} else if strays < keptStrays {
			strays++
			if b := s.Get(u.id); b != nil {
				u.payload = hashPayload(b.Messages[0].Payload)
			}
		}
		if u.payload != (payloadHash{}) {
			kept = append(appendFixedID(append(kept, keptSum(key, nil)...), &u.id), keptSum(key, u.payload[:])...)
		}
	}
	return kept, nil
}

// hashFormat1 fills in the payloads' hashes that keys of format 1 lack. The rows of strays lack them too, and come later.
func (s *Store) hashFormat1(ascending [][]byte) {
	for _, row := range ascending {
		_, u := parseKeyRow(row)
		if u.payload != (payloadHash{}) {
			continue
		}
		if b := s.Get(u.id); b != nil && !b.Format1() {
			return
		} else if b != nil {
			sum := hashPayload(b.Messages[0].Payload)
			copy(row[keyRowSize-len(sum):], sum[:])
		}
	}
}

// Then returns k followed by the older keys that it lacks, as far as there is room.
func (k KeptKeys) Then(older KeptKeys) (all KeptKeys) {
	seen := map[[keptSumSize]byte]bool{}
	for row := range slices.Chunk(slices.Concat(k, older), keptRowSize) {
		if len(row) == keptRowSize && len(seen) < keptKeys+keptStrays && !seen[[keptSumSize]byte(row)] {
			all, seen[[keptSumSize]byte(row)] = append(all, row...), true
		}
	}
	return all
}

// Recall is [Store.Recall] for these keys.
func (k KeptKeys) Recall(key string, payload []byte) (id wire.ID, found bool, err error) {
	return k.recall(hashKey(key), payload)
}

// KeptStray returns a stray among k that has that nonce and payload. Without the message nothing proves its key.
func (s *Store) KeptStray(k KeptKeys, nonce wire.Nonce, payload []byte) (wire.ID, bool) {
	id, found, _ := k.recall(s.strayKey(nonce, 0), payload) // another payload is another message
	return id, found
}

// Learn notes the idempotency key that a stray has proved to have, so that the key outlasts the message.
func (s *Store) Learn(key string, m *wire.Message) {
	s.noteStrays(use{m.ID, hashPayload(m.Payload)}.appendRow(nil, hashKey(key)))
}

func (k KeptKeys) recall(hash keyHash, payload []byte) (id wire.ID, found bool, err error) {
	tag := keptSum(hash, nil)
	for row := range slices.Chunk(k, keptRowSize) {
		if len(row) < keptRowSize || !bytes.HasPrefix(row, tag) {
			continue
		}
		id, sum := fixedID(row[keptSumSize:]), hashPayload(payload)
		if !bytes.HasSuffix(row, keptSum(hash, sum[:])) {
			return wire.ID{}, false, fmt.Errorf("%w, in message %v", ErrKeyReused, id)
		}
		return id, true, nil
	}
	return wire.ID{}, false, nil
}
