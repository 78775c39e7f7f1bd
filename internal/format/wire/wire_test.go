package wire_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/format/wire"
)

var channel = wire.Secret{1}.Channel()

func key(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
}

// sample returns a question, its answer, and a bundle of the answer and a remark on it.
func sample() (question, answer, packed *wire.Bundle) {
	question = wire.NewSolo(channel, key(1), wire.Nonce{1, 2, 3, 4}, nil, []byte("hi"))
	answer = wire.NewSolo(channel, key(2), wire.Nonce{}, []wire.ID{question.ID}, []byte("ok"))
	remark := wire.NewSolo(channel, key(1), wire.Nonce{}, []wire.ID{answer.ID}, nil)
	return question, answer, wire.NewPacked(channel, key(3), []wire.ID{question.ID}, []*wire.Message{&answer.Messages[0], &remark.Messages[0]})
}

// The bytes are built here from the layout in the package comment, without the package's help.
func TestBundlesFollowTheirLayout(t *testing.T) {
	join := func(parts ...[]byte) []byte { return bytes.Join(parts, nil) }
	public := func(n byte) []byte { return key(n)[ed25519.SeedSize:] }
	seal := func(n byte, hashed ...[]byte) (hash, signature []byte) {
		sum := sha256.Sum256(join(channel[:], join(hashed...)))
		return sum[:20], ed25519.Sign(key(n), sum[:])
	}
	sumOf := func(payload string) []byte { return new(sha256.Sum256([]byte(payload)))[:] }
	question := join([]byte{3, 0}, public(1), []byte{1, 2, 3, 4, 0, 0, 2})
	questionHash, questionSignature := seal(1, question, sumOf("hi"))
	answerBody, remarkBody := join(public(2), []byte{0, 0, 0, 0, 0, 0, 2}), join(public(1), make([]byte, 7))
	answerHash, answerSignature := seal(2, []byte{3, 1, 1}, questionHash, answerBody, sumOf("ok"))
	_, remarkSignature := seal(1, []byte{3, 1, 2}, answerHash, remarkBody, sumOf(""))
	packed := func(answer, remark []byte) []byte {
		return join([]byte{4}, public(3), []byte{0, 0, 1, 1}, questionHash, []byte{1, 0, 2},
			[]byte{1, 0}, answerBody, answer, answerSignature, []byte{1, 1}, remarkBody, remark, remarkSignature)
	}
	packedHash, packedSignature := seal(3, packed(sumOf("ok"), sumOf("")))

	gotQuestion, _, gotPacked := sample()
	if !bytes.Equal(gotQuestion.Raw, join(question, []byte("hi"), questionSignature)) || !bytes.Equal(gotPacked.Raw, join(packed([]byte("ok"), nil), packedSignature)) {
		t.Errorf("got\n%x\n%x", gotQuestion.Raw, gotPacked.Raw)
	}
	if want := "4-" + hex.EncodeToString(packedHash); gotPacked.ID.String() != want {
		t.Errorf("the ID is %v, want %s", gotPacked.ID, want)
	}

	// Format 1 keeps its IDs, alone, in a bundle of its own format and in one of today's.
	oldBody := join(public(2), []byte{1, 2, 3, 4, 2, 'o', 'k'})
	old := join([]byte{1, 1, 1}, questionHash, oldBody)
	oldHash, oldSignature := seal(2, old)
	oldPacked := join([]byte{2}, public(3), []byte{1, 1}, questionHash, []byte{1, 1, 0}, oldBody, oldSignature)
	oldPackedHash, oldPackedSignature := seal(3, oldPacked)
	for raw, hash := range map[string][]byte{string(join(old, oldSignature)): oldHash, string(join(oldPacked, oldPackedSignature)): oldPackedHash} {
		b, err := wire.Parse(channel, []byte(raw))
		if err != nil || !bytes.Equal(b.ID.Hash[:], hash) || !(wire.Direct{}).Verify(b) {
			t.Fatalf("%x reads as %+v: %v", raw, b, err)
		}
		again := wire.NewPacked(channel, key(3), nil, []*wire.Message{&b.Messages[0]})
		if !(wire.Direct{}).Verify(again) || !bytes.Equal(again.Messages[0].Alone().Raw, join(old, oldSignature)) {
			t.Errorf("packed again, the message is %x", again.Messages[0].Alone().Raw)
		}
	}
	if sum := sha256.Sum256(append([]byte("skein/1 channel \x01"), make([]byte, 31)...)); !bytes.Equal(channel[:], sum[:16]) {
		t.Error("the channel's ID is", channel)
	}
}

func TestDateFollowsTheNonceAndIsSigned(t *testing.T) {
	b := wire.NewDated(channel, key(1), wire.Nonce{}, 300, nil, []byte("hi"))
	want := slices.Concat([]byte{5, 0}, key(1)[ed25519.SeedSize:], make([]byte, 6), []byte{0xac, 2, 2, 'h', 'i'}, b.Messages[0].Signature[:])
	if !bytes.Equal(b.Raw, want) {
		t.Fatalf("got %x, want %x", b.Raw, want)
	}
	want[41]++
	if later, err := wire.Parse(channel, want); err != nil || later.ID == b.ID || (wire.Direct{}).Verify(later) {
		t.Fatalf("another date gives the same ID, or passes: %v", err)
	}
	if _, err := wire.Parse(channel, slices.Replace(want, 40, 42, 0)); err == nil {
		t.Fatal("a message with no date has a second encoding")
	}
}

func TestNoChangedBitPasses(t *testing.T) {
	_, solo, packed := sample()
	for _, b := range []*wire.Bundle{solo, packed, extended()} {
		passes := func(in wire.ChannelID, raw []byte) bool {
			parsed, err := wire.Parse(in, raw)
			return err == nil && wire.Direct{}.Verify(parsed)
		}
		if !passes(channel, b.Raw) || passes(wire.ChannelID{}, b.Raw) || passes(channel, append(slices.Clone(b.Raw), 0)) {
			t.Error("a bundle should pass as it is, and in its own channel only")
		}
		for i := range b.Raw {
			changed := slices.Clone(b.Raw)
			changed[i] ^= 1 << (i % 8)
			if passes(channel, changed) || passes(channel, b.Raw[:i]) {
				t.Errorf("it passes when changed or cut at byte %d", i)
			}
		}
	}
}

func TestCarrierCannotVouchForAForgedMessage(t *testing.T) {
	_, answer, _ := sample()
	forged := answer.Messages[0]
	forged.Payload = []byte("no")
	if (wire.Direct{}).Verify(wire.NewPacked(channel, key(3), nil, []*wire.Message{&forged})) {
		t.Error("the bundle verifies")
	}
}

func TestLargestMessageFits(t *testing.T) {
	deps := make([]wire.ID, wire.DepsWith(wire.MaxExtensions+wire.MaxPayload))
	for i := range deps {
		deps[i].Height = 1<<55 + uint64(i)
	}
	b := wire.Draft{Tag: wire.Tag{1}, Date: 1 << 63, Deps: deps, Extensions: make([]byte, wire.MaxExtensions), Payload: make([]byte, wire.MaxPayload)}.Sign(channel, key(1))
	if len(b.Messages[0].Payload) != wire.MaxPayload || b.ID.Height != 1<<55+uint64(len(deps)) {
		t.Errorf("%d bytes at height %d", len(b.Messages[0].Payload), b.ID.Height)
	}
}

func TestPackingKeepsEachMessage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		known := []wire.ID{{Height: 1}, {Height: 200, Hash: [wire.HashSize]byte{1}}}
		var solos []*wire.Bundle
		var messages []*wire.Message
		for range rapid.IntRange(0, 12).Draw(t, "messages") {
			deps := rapid.SliceOfN(rapid.SampledFrom(known), 0, 4).Draw(t, "deps")
			date := rapid.SampledFrom([]uint64{0, 1, 1 << 41}).Draw(t, "date")
			b := wire.NewDated(channel, key(1), wire.Nonce{}, date, deps, rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "payload"))
			if known = append(known, b.ID); rapid.Bool().Draw(t, "packed") && !slices.Contains(known[:len(known)-1], b.ID) {
				solos, messages = append(solos, b), append(messages, &b.Messages[0])
			}
		}
		packed := wire.NewPacked(channel, key(2), known[:rapid.IntRange(0, 2).Draw(t, "heads")], messages)
		checkBundle(t, packed)
		for i, solo := range solos {
			if !reflect.DeepEqual(packed.Messages[i].Alone(), solo) {
				t.Fatalf("message %d comes out as %+v, not %+v", i, packed.Messages[i].Alone(), solo)
			}
		}
	})
}

// checkBundle checks what the delivery rule takes for granted.
func checkBundle(t interface{ Fatalf(string, ...any) }, b *wire.Bundle) {
	before := slices.Clone(b.Cites)
	for i := range b.Messages {
		m := &b.Messages[i]
		for _, dep := range m.Deps {
			if !slices.Contains(before, dep) || dep.Height >= m.ID.Height {
				t.Fatalf("%v depends on %v, which is not cited, earlier and lower", m.ID, dep)
			}
		}
		if alone, err := wire.Parse(channel, m.Alone().Raw); err != nil || alone.ID != m.ID || b.Find(m.ID) == nil {
			t.Fatalf("%v does not stand alone: %v", m.ID, err)
		}
		if !b.Solo() {
			before = append(before, m.ID)
			if !b.Contents.MayHold(m.ID) {
				t.Fatalf("the contents deny %v", m.ID)
			}
		}
	}
	highest := uint64(0)
	for _, id := range before {
		if highest = max(highest, id.Height); !b.Covers(id) {
			t.Fatalf("%v is not covered", id)
		}
	}
	if b.ID.Height != highest+1 {
		t.Fatalf("the height is %d, above %d", b.ID.Height, highest)
	}
}

func FuzzParse(f *testing.F) {
	question, answer, packed := sample()
	mixed := wire.NewPacked(channel, key(3), nil, []*wire.Message{&question.Messages[0], &extended().Messages[0]})
	for _, b := range []*wire.Bundle{question, answer, packed, extended(), mixed} {
		f.Add(b.Raw)
		f.Add(b.Without(channel, (*wire.Message).Tagged).Raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if b, err := wire.Parse(channel, raw); err == nil {
			checkBundle(t, b)
			if b.Solo() && !bytes.Equal(b.Messages[0].Alone().Raw, raw) {
				t.Error("one message has two encodings")
			}
			if back := b.Without(channel, (*wire.Message).Unsupported).Restored(channel, b.Find); !bytes.Equal(back.Raw, raw) {
				t.Errorf("abridged and restored, it is %x", back.Raw)
			}
		}
	})
}

func FuzzParseID(f *testing.F) {
	for _, text := range []string{"7-" + strings.Repeat("ab", wire.HashSize), "7-ab", "-", "18446744073709551616-"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := wire.ParseID(text); err == nil {
			if again, err := wire.ParseID(id.String()); err != nil || again != id {
				t.Errorf("%v reads back as %v: %v", id, again, err)
			}
		}
	})
}

func TestReaderRefusesOtherEncodings(t *testing.T) {
	id := func(height string) string { return height + strings.Repeat("00", wire.HashSize) }
	ids := func(r *wire.Reader) { r.IDs(nil, 2) }
	for name, c := range map[string]struct {
		hex  string
		read func(*wire.Reader)
	}{
		"padded varint":    {"8100", func(r *wire.Reader) { r.Uvarint() }},
		"endless varint":   {"ffffffffffffffffffff01", func(r *wire.Reader) { r.Uvarint() }},
		"towering height":  {"808080808080808002", func(r *wire.Reader) { r.Height() }},
		"height zero":      {"01" + id("00"), ids},
		"descending IDs":   {"02" + id("02") + id("01"), ids},
		"repeated ID":      {"02" + id("01") + id("01"), ids},
		"too many IDs":     {"03" + id("01") + id("02") + id("03"), ids},
		"five-byte IP":     {"0501020304050001", func(r *wire.Reader) { r.Addr() }},
		"IPv4 inside IPv6": {"1000000000000000000000ffff010203040001", func(r *wire.Reader) { r.Addr() }},
	} {
		data, _ := hex.DecodeString(c.hex)
		r := wire.NewReader(data)
		if c.read(&r); r.Err() == nil || r.Len() != 0 {
			t.Errorf("%s is accepted", name)
		}
	}
	for _, text := range []string{"192.0.2.1:7447", "[2001:db8::1]:1"} {
		r := wire.NewReader(wire.AppendAddr(nil, netip.MustParseAddrPort(text)))
		if addr := r.Addr(); addr.String() != text || r.Len() != 0 {
			t.Errorf("%s reads back as %v", text, addr)
		}
	}
}
