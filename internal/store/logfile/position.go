package logfile

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"kestrel.example/skein/internal/store/framed"
)

// Position names an entry of one node's log, and the point just after it. The zero value is the start.
type Position struct {
	// Index counts the entries up to here.
	Index uint64
	// Hash runs over all of them, so a position from a log that was wiped or restored does not match.
	Hash uint64
}

// hashDigits is the length of a position's hash in text.
const hashDigits = 16

// String returns the index in decimal, a full stop and the hash in hex.
func (p Position) String() string {
	var hash [hashDigits / 2]byte
	binary.BigEndian.PutUint64(hash[:], p.Hash)
	text := strconv.AppendUint(make([]byte, 0, 64), p.Index, 10)
	return string(hex.AppendEncode(append(text, '.'), hash[:]))
}

// ParsePosition is the inverse of [Position.String].
func ParsePosition(text string) (Position, error) {
	indexText, hashText, _ := strings.Cut(text, ".")
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	hash, hashErr := strconv.ParseUint(hashText, 16, 64)
	if indexErr != nil || hashErr != nil || len(hashText) != hashDigits {
		return Position{}, fmt.Errorf("%q is not a position: want an index, a full stop and %d hex digits", text, hashDigits)
	}
	return Position{index, hash}, nil
}

// PositionOf returns the position of an entry, given the chain of the record that holds it.
func PositionOf(index, chain uint64) Position { return Position{index, framed.Mix(chain, index)} }

// Chain is the inverse of PositionOf. Each step undoes one of mix, with the inverse of its factor modulo 2^64.
func (p Position) Chain() uint64 {
	x := p.Hash
	x = (x ^ x>>31 ^ x>>62) * 0x319642b2d24d8ec3
	x = (x ^ x>>27 ^ x>>54) * 0x96de1b173f119089
	return (x ^ x>>30 ^ x>>60) - 0x9e3779b97f4a7c15*(p.Index+1)
}
