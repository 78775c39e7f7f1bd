package feed

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// oneRecord is a log of one packed bundle.
type oneRecord struct{ packed *wire.Bundle }

func (l oneRecord) Locate(id wire.ID) (store.Cursor, bool) {
	return 0, l.packed != nil && (id == l.packed.ID || l.packed.Find(id) != nil)
}

func (l oneRecord) IDAt(store.Cursor) wire.ID          { return l.packed.ID }
func (l oneRecord) BundleAt(store.Cursor) *wire.Bundle { return l.packed }
func (oneRecord) FirstAbove(uint64) store.Cursor       { return 0 }
func (oneRecord) BytesFrom(store.Cursor) int64         { return 0 }
func (oneRecord) Top() uint64                          { return 0 }
func (l oneRecord) Bundle(id wire.ID) *wire.Bundle     { return l.packed.Find(id).Alone() }

func (l oneRecord) Scan(from store.Cursor, _ int, wanted func(wire.ID) bool) (records []store.Stored, _ store.Cursor, ended bool) {
	if from == 0 && wanted(l.packed.ID) {
		records = append(records, store.Stored{ID: l.packed.ID, Raw: l.packed.Raw})
	}
	return records, 1, true
}

// A holder that had logged the message earlier has sent the reader the bundle without it.
func TestAWantedMessageIsSentOnceWhetherOrNotItsBundleIsSkipped(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	text := []byte("the lacking text")
	solo := wire.NewSolo(wire.ChannelID{}, key, wire.Nonce{}, nil, text)
	packed := new(wire.Series).Pack(wire.ChannelID{}, key, nil, []*wire.Message{&solo.Messages[0]})
	for _, skip := range [][]uint32{nil, {ShortHash(packed.ID)}} {
		c := newPlan(&citeMemory{log: oneRecord{packed}}, &Request{Wanted: []wire.ID{solo.ID}, Skip: skip}, 0).fill(firstChunk)
		if copies := bytes.Count(slices.Concat(c.finish()...), text); copies != 1 {
			t.Errorf("with %d bundles skipped, the message is sent %d times", len(skip), copies)
		}
	}
}
