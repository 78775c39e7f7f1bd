package sim

import (
	"bytes"
	"crypto/cipher"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/lab/fixture"
)

// Each test here fails if one signature check is left out, and shows with an honest twin of the forgery
// that nothing else stood in its way.

// tap is a link.Suite that sees, and may change, what a node is about to encrypt.
type tap struct {
	link.Secure
	outgoing func(plain []byte) []byte
}

func (t tap) Cipher(key [32]byte) cipher.AEAD { return tappedCipher{t.Secure.Cipher(key), t.outgoing} }

type tappedCipher struct {
	cipher.AEAD
	outgoing func(plain []byte) []byte
}

func (c tappedCipher) Seal(to, nonce, plain, header []byte) []byte {
	return c.AEAD.Seal(to, nonce, c.outgoing(plain), header)
}

// A stripe is relayed before its bundle is whole, so only its own signature keeps an altered one from
// spreading. Here the carrier's packets are altered after signing, which reaches every first relay.
func TestSkippedSignatureCheckOnStripesIsCaught(t *testing.T) {
	t.Parallel()
	const members = 32
	written, altered := []byte("as written, "), []byte("an ALTERED, ")
	var meddled, passedOn atomic.Int64
	var meddler *person
	s := newStory(t, setting{phones: members, noLoss: true})
	for range members {
		p := s.newcomer()
		p.config.Suite = tap{outgoing: func(plain []byte) []byte {
			switch {
			case p == meddler && bytes.Contains(plain, written):
				meddled.Add(1)
				return bytes.ReplaceAll(plain, written, altered)
			case bytes.Contains(plain, altered):
				passedOn.Add(1)
			}
			return plain
		}}
		p.restart()
	}
	talk := func(d time.Duration) {
		for range d / (time.Second / busyRate) {
			s.people[s.rng.IntN(members)].post(strings.Repeat(string(written), 40))
			s.wait(time.Second / busyRate)
		}
	}
	s.wait(5 * time.Second)
	talk(5 * time.Second)
	carrier := slices.IndexFunc(s.people, func(p *person) bool { return p.status().Carrying })
	s.expect(carrier >= 0, "the channel has a carrier")
	meddler = s.people[carrier]
	talk(time.Second)
	meddler = nil
	s.allArrive(time.Minute)
	s.expect(meddled.Load() > 20, "many of the carrier's packets were altered: %d", meddled.Load())
	s.expect(passedOn.Load() == 0, "nobody passed on altered bytes, as %d packets did", passedOn.Load())
}

// impersonate returns a message in the name of key's owner, with a signature that is not theirs.
func impersonate(m wire.Message, key wire.Key) *wire.Bundle {
	m.Author = key
	b, err := wire.Parse(storySecret.Channel(), m.Alone().Raw)
	if err != nil {
		panic(err)
	}
	return b
}

func TestSkippedSignatureCheckOnPackedBundlesIsCaught(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, bob := s.pair()
	r := s.rogue()
	pack := func(inside *wire.Bundle) *wire.Bundle {
		return wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{&inside.Messages[0]})
	}
	forged, unsigned, sound := r.forge(ann.node.Key()), r.write(8), r.write(8)
	raw := bytes.Clone(pack(unsigned).Raw)
	raw[len(raw)-len(wire.Signature{})] ^= 1
	badlySigned, err := wire.Parse(storySecret.Channel(), raw)
	s.expect(err == nil, "a bundle with a bad signature still parses: %v", err)
	for _, b := range []*wire.Bundle{pack(sound), pack(forged), badlySigned} {
		r.push(b, r.tellAll)
		s.wait(10 * time.Second)
	}
	for _, p := range []*person{ann, bob} {
		s.expect(p.has(sound.ID), "phone %d read the sound bundle", p.index)
		s.expect(!p.has(forged.ID), "phone %d did not read a packed message in another's name", p.index)
		s.expect(!p.has(unsigned.ID), "phone %d did not read a packed bundle with a bad signature", p.index)
	}
}

// A carrier delivers its own bundles without fetching them, so it must check what it is handed.
func TestSkippedSignatureCheckOnHandedMessagesIsCaught(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(6)
	r := s.rogue()
	s.chatter(busyRate, people...)
	s.wait(5 * time.Second)
	forged, sound := r.forge(people[0].node.Key()), r.write(8)
	for _, b := range []*wire.Bundle{sound, forged} {
		for _, p := range people {
			r.group.Post(r.clock, p.socketAddr(), frame.HandOf(b, 0, frame.Progress{}).Append(nil))
		}
		s.wait(time.Second)
	}
	s.hush()
	for _, p := range people {
		s.expect(p.has(sound.ID), "phone %d read the sound message", p.index)
		s.expect(!p.has(forged.ID), "phone %d did not read a message in another's name", p.index)
	}
}

func TestSkippedSignatureCheckOnHistoryIsCaught(t *testing.T) {
	t.Parallel()
	const before, after = 300, 300
	channel, victim := storySecret.Channel(), wire.KeyOf(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)))
	for _, packed := range []bool{false, true} {
		t.Run(fmt.Sprint("packed=", packed), func(t *testing.T) {
			var history []*wire.Bundle
			var heads, written []wire.ID
			for i := range before + 1 + after {
				b := wire.NewSolo(channel, historian, wire.Nonce{}, heads, fmt.Append(nil, i))
				if i == before {
					b = impersonate(b.Messages[0], victim)
				}
				if written = append(written, b.ID); packed {
					b = wire.NewPacked(channel, historian, heads, []*wire.Message{&b.Messages[0]})
				}
				history, heads = append(history, b), []wire.ID{b.ID}
			}
			s := newStory(t, setting{noLoss: true})
			s.newcomer().restore(phoneWith(fixture.NewSharedCodec(), history))
			newcomer := s.join()
			newcomer.hears(time.Minute, written[:before]...)
			s.throughout(time.Minute, "the newcomer reads neither the forgery nor what follows it", func() bool {
				return len(newcomer.log) == before
			})
		})
	}
}
