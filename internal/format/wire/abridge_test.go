package wire_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/format/wire"
)

func verifies(raw []byte) bool {
	b, err := wire.Parse(channel, raw)
	return err == nil && wire.Direct{}.Verify(b)
}

func TestAbridgedBundleFollowsItsLayoutAndIsSigned(t *testing.T) {
	question, answer, packed := sample()
	b := packed.Without(channel, func(m *wire.Message) bool { return m.ID == answer.ID })
	sum := sha256.Sum256([]byte("ok"))
	want := append([]byte{0x06, 1, 0}, bytes.Replace(packed.Raw, []byte("\x02ok"), append([]byte{2}, sum[:]...), 1)...)
	if !bytes.Equal(b.Raw, want) || b.ID != packed.ID || !verifies(b.Raw) {
		t.Fatalf("got % x\nwant % x", b.Raw, want)
	}
	if b.Solo() || b.Find(answer.ID) != nil || !slices.Equal(b.Cites, []wire.ID{question.ID, answer.ID}) || !slices.Equal(b.Parents, packed.Parents) {
		t.Errorf("the omitted message is no cite: %+v", b)
	}
	for i := range b.Raw {
		changed := slices.Clone(b.Raw)
		if changed[i] ^= 1 << (i % 8); verifies(changed) || verifies(b.Raw[:i]) {
			t.Errorf("it passes when changed or cut at byte %d", i)
		}
	}
	for _, head := range [][]byte{{6, 0}, {6, 2, 0, 0}, {6, 2, 0, 2}, {6, 1, 0, 6, 1, 0}} {
		if verifies(append(head, b.Raw[3:]...)) {
			t.Errorf("it passes with the head % x", head)
		}
	}
}

// Otherwise some members would deliver a bundle that others refuse.
func TestOmittingAForgedMessageDoesNotMakeItsBundleGood(t *testing.T) {
	_, answer, _ := sample()
	forged := answer.Messages[0]
	forged.Payload = []byte("no")
	b := wire.NewPacked(channel, key(3), nil, []*wire.Message{&forged}).Without(channel, func(*wire.Message) bool { return true })
	if !b.Abridged() || verifies(b.Raw) {
		t.Error("the bundle verifies")
	}
}

func TestAbridgingCanBeUndone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		known := []wire.ID{{Height: 1}}
		var messages []*wire.Message
		for i := range rapid.IntRange(1, 12).Draw(t, "messages") {
			deps, payload := rapid.SliceOfN(rapid.SampledFrom(known), 0, 3).Draw(t, "deps"), rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "payload")
			b := wire.NewDated(channel, key(byte(i%2)), wire.Nonce{byte(i)}, uint64(i%3), deps, payload)
			known, messages = append(known, b.ID), append(messages, &b.Messages[0])
		}
		packed := wire.NewPacked(channel, key(2), known[:1], messages)
		b, omitted := packed, map[wire.ID]bool{}
		for range 2 {
			for _, id := range rapid.SliceOf(rapid.SampledFrom(known[1:])).Draw(t, "omitted") {
				omitted[id] = true
			}
			b = b.Without(channel, func(m *wire.Message) bool { return omitted[m.ID] })
			if checkBundle(t, b); b.ID != packed.ID || len(b.Omitted) != len(omitted) || len(b.Messages)+len(omitted) != len(messages) || !verifies(b.Raw) {
				t.Fatalf("without %v it is %+v", omitted, b)
			}
		}
		if b.Restored(channel, func(wire.ID) *wire.Message { return nil }) != b || !bytes.Equal(b.Restored(channel, packed.Find).Raw, packed.Raw) {
			t.Fatal("it is not restored as it was")
		}
	})
}
