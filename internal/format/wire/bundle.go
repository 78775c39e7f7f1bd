// Package wire defines messages, bundles and their IDs, and the bytes that stand for them on the
// network and on disk.
//
// A bundle starts with a byte that gives its format. A later format takes a new value; a parser
// refuses values that it does not know. Counts and heights are varints in their shortest form.
//
//	solo     0x01 | count, IDs (deps) | body
//	packed   0x02 | publisher[32] | count, IDs (cites)
//	              | count, messages | signature[64]
//	message  count + 256*again, dep indexes | body
//	body     author[32] | nonce[4] | length, payload | signature[64]
//	ID       height | hash[20]
//
// Lists of IDs ascend, with no repeats. A dep index counts through the cites and then through the
// earlier messages of the bundle. If again is 1, the body has the index of an earlier message in
// place of its author, and the author is that message's. A hash is SHA-256, cut to 160 bits, of the channel ID and the
// bytes before the last signature; a message is hashed in its solo form wherever it travels. A
// signature signs the whole SHA-256 sum.
package wire

import (
	"crypto/sha256"
	"slices"
)

const (
	formatSolo   = 0x01
	formatPacked = 0x02

	// authorAgain marks, in a count of deps, a message whose author wrote an earlier one in the bundle.
	authorAgain = 256
)

const (
	// MaxPayload is the largest payload of a message, in bytes.
	MaxPayload = 64 << 10
	// MaxDeps is the most IDs that a message may cite. See also DepsWith.
	MaxDeps = 200
	// MaxCites is the most IDs that a packed bundle and its messages may cite together.
	MaxCites = 512
	// MaxMessages is the most messages in a bundle.
	MaxMessages = 256
	// MaxBundle is the largest bundle, in bytes: room for the largest payload and some 60 deps.
	MaxBundle = MaxPayload + 2048
)

// DepsWith returns the most IDs that a message with a payload of so many bytes may cite.
func DepsWith(payload int) int {
	const header, longestID = 112, 9 + HashSize
	return min(MaxDeps, (MaxBundle-header-payload)/longestID)
}

// Nonce tells apart messages that are otherwise equal, such as those of a cloned disk.
type Nonce [4]byte

// Message is one signed message. It is immutable.
type Message struct {
	ID        ID
	Author    Key
	Nonce     Nonce
	Deps      []ID
	Payload   []byte
	Signature Signature

	sum [sha256.Size]byte
}

// Bundle is the unit that is spread, stored, summarised and repaired. It is immutable, so any number
// of nodes and goroutines may share one.
type Bundle struct {
	ID        ID
	Publisher Key
	// Cites holds all that must be delivered before the bundle, in ascending order: its publisher's
	// heads, and every dep of its messages that is not an earlier message of the bundle.
	Cites    []ID
	Messages []Message
	// Prefixes holds the Ref prefix of each message, for quick scans.
	Prefixes []uint64
	// Contents is what a store keeps of the bundle.
	Contents *Contents
	// Raw is the encoded bundle. Payloads point into it.
	Raw []byte

	sum [sha256.Size]byte
}

// Solo reports whether b is one message that stands for itself, with one ID and one signature.
func (b *Bundle) Solo() bool { return b.Raw[0] == formatSolo }

// Signatures returns how many signatures it takes to verify b.
func (b *Bundle) Signatures() int {
	if b.Solo() {
		return 1
	}
	return 1 + len(b.Messages)
}

// Find returns the message of b with the given ID, or nil.
func (b *Bundle) Find(id ID) *Message {
	prefix := id.Ref().Prefix
	for i, p := range b.Prefixes {
		if p == prefix && b.Messages[i].ID == id {
			return &b.Messages[i]
		}
	}
	return nil
}

// Covers reports whether b cites or holds id, so that id is no head once b is delivered.
func (b *Bundle) Covers(id ID) bool {
	_, cited := slices.BinarySearchFunc(b.Cites, id, ID.Compare)
	return cited || b.Find(id) != nil
}

// digest returns the sum that is signed and the ID, given the bytes before the signature and the
// greatest height that they cite.
func digest(channel ChannelID, unsigned []byte, above uint64) (sum [sha256.Size]byte, id ID) {
	h := sha256.New()
	h.Write(channel[:])
	h.Write(unsigned)
	h.Sum(sum[:0])
	return sum, ID{above + 1, [HashSize]byte(sum[:])}
}

// top returns the greatest height among ascending IDs, or 0.
func top(ids []ID) uint64 {
	if len(ids) == 0 {
		return 0
	}
	return ids[len(ids)-1].Height
}

// ascending sorts ids in place and removes repeats.
func ascending(ids []ID) []ID {
	slices.SortFunc(ids, ID.Compare)
	return slices.Compact(ids)
}
