package wire_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"kestrel.example/skein/internal/format/wire"
)

// oddPoints are encodings on which Ed25519 libraries differ: of small order, not canonical, or off the curve.
func oddPoints() (points [][32]byte) {
	for _, text := range []string{
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	} {
		raw, _ := hex.DecodeString(text)
		points = append(points, [32]byte(raw))
	}
	for y := range byte(3) { // y, and y-1 above the field's prime
		high := [32]byte(slices.Repeat([]byte{0xff}, 32))
		high[0], high[31] = 0xec+y, 0x7f
		points = append(points, [32]byte{y}, high)
	}
	for _, point := range points {
		point[31] |= 0x80
		points = append(points, point)
	}
	return points
}

func TestSingleAndBatchChecksRefuseKeysOfSmallOrder(t *testing.T) {
	question, _, _ := sample()
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	for _, author := range oddPoints() {
		for _, r := range oddPoints() {
			for _, s := range [][32]byte{{}, {1}, [32]byte(order)} {
				m := question.Messages[0]
				m.Author, m.Signature = author, wire.Signature(slices.Concat(r[:], s[:]))
				packed := wire.NewPacked(channel, key(3), nil, []*wire.Message{&m})
				if (wire.Direct{}).Verify(question, packed) {
					t.Errorf("key %x, signature %x passes among other bundles", author, m.Signature)
				}
				if alone, batched := (wire.Direct{}).Verify(packed.Messages[0].Alone()), (wire.Direct{}).Verify(packed); alone || batched {
					t.Errorf("key %x, signature %x passes: alone %v, in a batch %v", author, m.Signature, alone, batched)
				}
			}
		}
	}
}

// An author can sign with an R of small order. Members must agree on that, however they check it.
func TestSingleAndBatchChecksAgreeOnAnOddR(t *testing.T) {
	m := wire.NewSolo(channel, key(1), wire.Nonce{}, nil, nil).Messages[0]
	expanded := sha512.Sum512(key(1).Seed())
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	secret, _ := scalar.NewFromBytesModOrder(expanded[:32])
	for _, r := range oddPoints() {
		hash := sha512.Sum512(slices.Concat(r[:], m.Author[:], m.Sum()))
		s, _ := scalar.NewFromBytesModOrderWide(hash[:])
		encoded, _ := s.Mul(s, secret).MarshalBinary()
		m.Signature = wire.Signature(slices.Concat(r[:], encoded))
		packed := wire.NewPacked(channel, key(3), nil, []*wire.Message{&m})
		want := r[0] != 2 // all the points are of small order but those with y = 2
		if alone, batched := (wire.Direct{}).Verify(packed.Messages[0].Alone()), (wire.Direct{}).Verify(packed); alone != want || batched != want {
			t.Errorf("R %x: alone %v, in a batch %v, want %v", r, alone, batched, want)
		}
	}
}

// crowd returns bundles of so many messages each, by authors who take turns.
func crowd(authors, messages int) (bundles []*wire.Bundle) {
	var pending []*wire.Message
	for i := range max(authors, messages) {
		seed := binary.BigEndian.AppendUint32(make([]byte, ed25519.SeedSize-4), uint32(i%authors))
		solo := wire.NewSolo(channel, ed25519.NewKeyFromSeed(seed), wire.Nonce{byte(i)}, nil, make([]byte, 100))
		if pending = append(pending, &solo.Messages[0]); len(pending) == messages {
			bundles, pending = append(bundles, wire.NewPacked(channel, key(3), nil, pending)), nil
		}
	}
	return bundles
}

// The library takes another path for large batches.
func TestOneForgeryFailsABatchOfAnySize(t *testing.T) {
	for _, size := range []int{1, 30, 93, 94, wire.MaxMessages} {
		good := crowd(40, size)[0]
		var messages []*wire.Message
		for _, m := range good.Messages {
			messages = append(messages, &m)
		}
		messages[size/2].Nonce[3]++
		forged, verify := wire.NewPacked(channel, key(3), nil, messages), wire.Direct{}.Verify
		if verify(forged) || !verify(good) {
			t.Errorf("a wrong verdict on %d messages", size)
		}
		stranger := wire.NewSolo(channel, key(byte(100+size)), wire.Nonce{}, nil, nil) // whose key is not cached
		if verify(stranger, forged) || verify(good, forged.Messages[size/2].Alone()) || !verify(stranger, good) {
			t.Errorf("a wrong verdict on %d messages among other bundles", size)
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	for _, authors := range []int{60, 3000} {
		for _, messages := range []int{1, 15, 30} {
			b.Run(fmt.Sprintf("authors=%d/messages=%d", authors, messages), func(b *testing.B) {
				bundles := crowd(authors, messages)
				for i := 0; b.Loop(); i++ {
					wire.Direct{}.Verify(bundles[i%len(bundles)])
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*messages), "µs/message")
			})
		}
	}
}

func BenchmarkParse(b *testing.B) {
	raw := crowd(60, 30)[0].Raw
	for b.Loop() {
		if _, err := wire.Parse(channel, raw); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkVerifyWithTheStandardLibrary(b *testing.B) {
	signer, sum := key(3), make([]byte, 32)
	public, signature := signer.Public().(ed25519.PublicKey), ed25519.Sign(signer, sum)
	for b.Loop() {
		ed25519.Verify(public, sum, signature)
	}
}

func TestSignAgreesWithTheStandardLibrary(t *testing.T) {
	for i := range 50 {
		signer, message := key(byte(i)), bytes.Repeat([]byte{byte(i)}, 20*i)
		if wire.Sign(signer, message) != wire.Signature(ed25519.Sign(signer, message)) {
			t.Fatalf("the signatures of key %d differ", i)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	signer, sum := key(3), make([]byte, 32)
	b.Run("wire", func(b *testing.B) {
		for b.Loop() {
			wire.Sign(signer, sum)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Sign(signer, sum)
		}
	})
}
