package convoy_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/convoy"
	"kestrel.example/skein/internal/format/wire"
)

var (
	codec          = convoy.Codec{Codec: wire.Direct{}, Channel: wire.ChannelID{1}}
	carrier, other = ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
)

func solo(size int) *wire.Bundle {
	return wire.NewSolo(codec.Channel, other, wire.Nonce{}, nil, make([]byte, size))
}

func loaded() convoy.Load {
	b := wire.NewPacked(codec.Channel, carrier, nil, []*wire.Message{&solo(1).Messages[0]})
	return convoy.Load{Bundle: b, Riders: []*wire.Bundle{solo(2), solo(300)}}
}

func TestConvoyGoesByItsBundleAndKeepsNoReferenceToItsInput(t *testing.T) {
	load := loaded()
	raw := slices.Clone(load.Sign(codec.Channel, carrier).Raw)
	b, err := codec.Parse(codec.Channel, raw)
	clear(raw)
	if err != nil || b.ID != load.Bundle.ID || b.Solo() || !codec.Verify(b) {
		t.Fatalf("got %+v, %v", b, err)
	}
	got, err := codec.Open(b.Raw)
	same := func(a, b *wire.Bundle) bool { return bytes.Equal(a.Raw, b.Raw) }
	if err != nil || !same(got.Bundle, load.Bundle) || !slices.EqualFunc(got.Riders, load.Riders, same) || convoy.Is(got.Bundle.Raw) {
		t.Fatalf("opened %+v, %v", got, err)
	}
}

func TestOnlyThePublisherCanMakeOrChangeAConvoy(t *testing.T) {
	load := loaded()
	if codec.Verify(load.Sign(codec.Channel, other)) {
		t.Error("another member's convoy is taken")
	}
	good := load.Sign(codec.Channel, carrier).Raw
	for i := range good {
		raw := slices.Clone(good)
		raw[i] ^= 0x81
		for _, bad := range [][]byte{raw, good[i+1:]} {
			if b, err := codec.Parse(codec.Channel, bad); err == nil && codec.Verify(b) {
				t.Errorf("it is taken with byte %d changed or cut", i)
			}
		}
	}
}

func TestFullConvoyIsNoLargerThanABundleMayBe(t *testing.T) {
	load, rider := loaded(), solo(1000)
	for load.Fits(rider) {
		load.Riders = append(load.Riders, rider)
	}
	if size := len(load.Sign(codec.Channel, carrier).Raw); size > wire.MaxBundle || size < wire.MaxPayload-2000 {
		t.Errorf("it has %d bytes", size)
	}
}

func FuzzParse(f *testing.F) {
	load := loaded()
	f.Add(load.Sign(codec.Channel, carrier).Raw)
	f.Fuzz(func(_ *testing.T, raw []byte) {
		if b, err := codec.Parse(codec.Channel, raw); err == nil {
			codec.Verify(b)
		}
	})
}
