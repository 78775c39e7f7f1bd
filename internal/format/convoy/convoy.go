// Package convoy is the form in which a bundle of the stream travels together with older bundles, its riders.
//
//	bundle | { length | rider } | length of the bundle[2] | signature[64] | 0xff
//
// A convoy goes by its bundle's ID, so it is striped, relayed and repaired as that bundle is. It is never stored.
package convoy

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// mark ends a convoy. A bundle ends in a signature, and no valid one ends in this byte.
	mark = 0xff
	// sealLen is the signature and the mark, and tailLen those and the bundle's length.
	sealLen = ed25519.SignatureSize + 1
	tailLen = 2 + sealLen
	// riderOverhead is the longest length of a rider.
	riderOverhead = 3
)

var errMalformed = errors.New("malformed convoy")

// Load is what a convoy holds.
type Load struct {
	// Bundle is packed, and its publisher signs the convoy.
	Bundle *wire.Bundle
	// Riders are in causal order.
	Riders []*wire.Bundle
}

// Fits reports whether there is room for one more rider.
func (l *Load) Fits(rider *wire.Bundle) bool {
	size := len(l.Bundle.Raw) + riderOverhead + len(rider.Raw) + tailLen
	for _, b := range l.Riders {
		size += riderOverhead + len(b.Raw)
	}
	return size <= wire.MaxPayload
}

// Sign returns the convoy: a copy of the bundle, with the convoy's bytes as its Raw.
func (l *Load) Sign(channel wire.ChannelID, key ed25519.PrivateKey) *wire.Bundle {
	raw := slices.Clone(l.Bundle.Raw)
	for _, b := range l.Riders {
		raw = append(binary.AppendUvarint(raw, uint64(len(b.Raw))), b.Raw...)
	}
	raw = binary.BigEndian.AppendUint16(raw, uint16(len(l.Bundle.Raw)))
	signature := wire.Sign(key, signed(channel, raw))
	return around(l.Bundle, append(append(raw, signature[:]...), mark))
}

func signed(channel wire.ChannelID, body []byte) []byte {
	sum := sha256.Sum256(body)
	return slices.Concat([]byte("skein/5 convoy "), channel[:], sum[:])
}

func around(b *wire.Bundle, raw []byte) *wire.Bundle {
	convoy := *b
	convoy.Raw = raw
	return &convoy
}

// Is reports whether raw is a convoy, and not a plain bundle.
func Is(raw []byte) bool { return len(raw) > tailLen && raw[len(raw)-1] == mark }

// Codec is a wire.Codec for one channel that also takes convoys.
type Codec struct {
	wire.Codec
	Channel wire.ChannelID
}

// Open parses a convoy. It checks no signature.
func (c Codec) Open(raw []byte) (load Load, err error) {
	end := len(raw) - tailLen
	size := int(binary.BigEndian.Uint16(raw[end:]))
	if size >= end {
		return Load{}, errMalformed
	}
	if load.Bundle, err = c.Codec.Parse(c.Channel, raw[:size:size]); err != nil {
		return Load{}, err
	}
	r := wire.NewReader(raw[size:end])
	for r.Err() == nil && r.Len() > 0 {
		rider, err := c.Codec.Parse(c.Channel, r.Bytes(r.Count(wire.MaxBundle)))
		if err != nil {
			return Load{}, err
		}
		load.Riders = append(load.Riders, rider)
	}
	if r.Err() != nil || load.Bundle.Solo() {
		return Load{}, errMalformed
	}
	return load, nil
}

// Parse implements wire.Codec.
func (c Codec) Parse(channel wire.ChannelID, raw []byte) (*wire.Bundle, error) {
	if !Is(raw) {
		return c.Codec.Parse(channel, raw)
	}
	load, err := c.Open(raw)
	if err != nil {
		return nil, err
	}
	return around(load.Bundle, slices.Clone(raw)), nil
}

// Verify implements wire.Codec. It leaves a convoy's riders to be verified by those who lack them.
func (c Codec) Verify(bundles ...*wire.Bundle) bool {
	plain := slices.Clone(bundles)
	for i, b := range bundles {
		if !Is(b.Raw) {
			continue
		}
		end := len(b.Raw) - sealLen
		inner, err := c.Codec.Parse(c.Channel, b.Raw[:binary.BigEndian.Uint16(b.Raw[end-2:])])
		if err != nil || !c.VerifySignature(b.Publisher, signed(c.Channel, b.Raw[:end]), wire.Signature(b.Raw[end:])) {
			return false
		}
		plain[i] = inner
	}
	return c.Codec.Verify(plain...)
}
