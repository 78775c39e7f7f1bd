package keyring

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/paged"
)

// KeptKeys holds the idempotency keys of the last MostKept confirmed messages of a store that is deleted, newest first.
// Only whoever knows a key can test a guess at its payload. As many strays follow a row of zeros, and so take no key's place.
//
//	row   tag[16] | height[8] | hash[20] | check[16]
type KeptKeys []byte

const (
	keptSumSize = 16
	KeptRowSize = 2*keptSumSize + paged.IDSize
)

func keptSum(key Key, data []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(data)
	return mac.Sum(nil)[:keptSumSize]
}

func KeptOf(rows []Row) (kept KeptKeys) {
	for _, r := range rows {
		kept = append(paged.AppendFixedID(append(kept, keptSum(r.Key, nil)...), &r.ID), keptSum(r.Key, r.Payload[:])...)
	}
	return kept
}

var strayDivider [KeptRowSize]byte

func (k KeptKeys) With(strays KeptKeys) KeptKeys {
	if len(strays) == 0 {
		return k
	}
	return slices.Concat(k, strayDivider[:], strays)
}

func (k KeptKeys) split() (keys, strays KeptKeys) {
	for at := 0; at < len(k); at += KeptRowSize {
		if bytes.HasPrefix(k[at:], strayDivider[:]) {
			return k[:at], k[at+KeptRowSize:]
		}
	}
	return k, nil
}

// Then returns k followed by the older keys that it lacks, as far as there is room.
func (k KeptKeys) Then(older KeptKeys) KeptKeys {
	keys, strays := k.split()
	olderKeys, olderStrays := older.split()
	return distinctRows(keys, olderKeys).With(distinctRows(strays, olderStrays))
}

func distinctRows(newer, older KeptKeys) (all KeptKeys) {
	seen := map[[keptSumSize]byte]bool{}
	for row := range slices.Chunk(slices.Concat(newer, older), KeptRowSize) {
		if len(row) == KeptRowSize && len(seen) < MostKept && !seen[[keptSumSize]byte(row)] {
			all, seen[[keptSumSize]byte(row)] = append(all, row...), true
		}
	}
	return all
}

// Confirmed reports whether a message is among those that the store had saved itself, and so had seen confirmed.
func (k KeptKeys) Confirmed(id wire.ID) bool {
	keys, _ := k.split()
	for row := range slices.Chunk(keys, KeptRowSize) {
		if len(row) == KeptRowSize && paged.FixedID(row[keptSumSize:]) == id {
			return true
		}
	}
	return false
}

// FindKey is [Store.FindKey] for these keys.
func (k KeptKeys) FindKey(forms KeyForms, payload []byte) (Keyed, bool, error) {
	if forms.Stamp != nil { // format 4 kept a stray under the end of this hash, and its message cannot be listed again
		sum := sha256.Sum256(forms.Stamp[:])
		if id, found, _ := k.recall(Key(sum[len(sum)-len(Key{}):]), payload); found {
			return Keyed{ID: id}, true, nil
		}
	}
	return forms.Find(payload, k.recall)
}

func (k KeptKeys) recall(hash Key, payload []byte) (id wire.ID, found bool, err error) {
	tag := keptSum(hash, nil)
	for row := range slices.Chunk(k, KeptRowSize) {
		if len(row) < KeptRowSize || !bytes.HasPrefix(row, tag) {
			continue
		}
		id, sum := paged.FixedID(row[keptSumSize:]), HashPayload(payload)
		if !bytes.HasSuffix(row, keptSum(hash, sum[:])) {
			return wire.ID{}, false, fmt.Errorf("%w, in message %v", ErrKeyReused, id)
		}
		return id, true, nil
	}
	return wire.ID{}, false, nil
}
