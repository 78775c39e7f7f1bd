package rpc

import (
	"crypto/sha256"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A wake costs a keeper least if all its answers fit into the welcome, which has room for one head in each. But members that write at
// the same time leave a channel with several heads, until the next message. So a client with several ends its look with a hint, which
// is one byte of their digest. If that fits the keeper's heads too, the keeper answers with the whole digest in place of the list.
//
// The digest is as long as an ID's hash, and only it proves that the heads are the same. If the hint has fitted by chance, the client
// asks again without one. A keeper of an earlier release ignores the hint.

// usualID is the length of an ID whose height takes two bytes.
const usualID = 2 + wire.HashSize

// headsDigest returns what stands for several heads. It has the form of an ID, with a height that no ID has.
func headsDigest(heads []wire.ID) wire.ID {
	sum := sha256.Sum256(wire.AppendIDs(nil, heads))
	return wire.ID{Hash: [wire.HashSize]byte(sum[:])}
}

// hint is the last field of a look, if given is true.
type hint struct {
	given bool
	value byte
}

// readHint follows readLookEnd.
func readHint(look *wire.Reader) hint {
	if look.Len() == 0 {
		return hint{}
	}
	return hint{true, look.Byte()}
}

// hintedHeads are those that a look has hinted at. The zero value is for a look with no hint.
type hintedHeads struct {
	heads  []wire.ID
	digest wire.ID
}

func hintAt(heads []wire.ID) hintedHeads {
	if len(heads) < 2 {
		return hintedHeads{}
	}
	return hintedHeads{slices.Clone(heads), headsDigest(heads)}
}

// appendHint ends the fields of a look.
func (h hintedHeads) appendHint(fields []byte) []byte {
	if h.heads == nil {
		return fields
	}
	return append(fields, h.digest.Hash[0])
}

// room returns for how many more bytes than usualLook a hello is padded. A channel that has had several heads may have as many new ones.
func (h hintedHeads) room() int { return max(len(h.heads)-1, 0) * usualID }

// read returns the heads that an answer begins with. Known is false if that has the digest of other heads.
func (h hintedHeads) read(answer *wire.Reader) (heads []wire.ID, known bool) {
	ahead := *answer
	count, first := ahead.Uvarint(), ahead.ID()
	if h.heads == nil || ahead.Err() != nil || count != 1 || first.Height != 0 {
		return answer.IDs(nil, maxHeads), true
	}
	*answer = ahead
	return h.heads, first == h.digest
}

// lookAnswer is the fields of the answer to a look, in both forms.
type lookAnswer struct {
	full []byte
	// brief is for a look with that hint. It is nil for under two heads.
	brief []byte
	hint  hint
}

// abridge takes the full fields, which begin with those heads.
func abridge(full []byte, heads []wire.ID) lookAnswer {
	if len(heads) < 2 {
		return lookAnswer{full: full}
	}
	digest, rest := headsDigest(heads), full[len(wire.AppendIDs(nil, heads)):]
	return lookAnswer{full, append(wire.AppendIDs(nil, []wire.ID{digest}), rest...), hint{true, digest.Hash[0]}}
}

func (a lookAnswer) fieldsFor(h hint) []byte {
	if h.given && h == a.hint {
		return a.brief
	}
	return a.full
}
