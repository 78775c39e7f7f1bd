package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	hedged "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Stamp lets an author know a message of its own by its idempotency key, with nothing stored but the message.
// It is an HMAC of that key under the author's. Four of its bytes are in the nonce, to find the message by. All of
// it is the added randomness of a hedged signature, so that signing again gives an exact answer. To anybody
// else both look random.
type Stamp struct {
	channel ChannelID
	author  ed25519.PrivateKey
	// The nonce is taken from sum.
	sum, randomness []byte
}

// NewStamp returns the stamp of an idempotency key in one folder. It takes the first mark that the folder had,
// so that a key outlasts a change of mark.
func NewStamp(channel ChannelID, author ed25519.PrivateKey, first FolderMark, key string) Stamp {
	mac := hmac.New(sha256.New, author.Seed())
	mac.Write(slices.Concat([]byte("skein/2 stamp "), channel[:], first[:], []byte(key)))
	sum := mac.Sum(nil)
	return Stamp{channel, author, sum, sum}
}

// FindByKey returns one of the messages whose nonce is from that idempotency key in any folder of the author, or nil.
// It tries every mark, so it takes some 65,000 hashes, and errs for one message in as many.
func FindByKey(channel ChannelID, author ed25519.PrivateKey, key string, messages []*Message) *Message {
	for i := 0; i <= math.MaxUint16 && len(messages) > 0; i++ {
		stamp := NewStamp(channel, author, FolderMark{byte(i >> 8), byte(i)}, key)
		for _, m := range messages {
			if bytes.HasPrefix(stamp.sum, m.Nonce[len(FolderMark{}):]) {
				return m
			}
		}
	}
	return nil
}

// Salted returns the stamp of the same key in a folder that has a salt, unless that is zero. A mark is short, and all
// folders of format 1 have the same, so only the salt keeps two folders with one key from sharing their stamps.
func (s Stamp) Salted(salt uint64) Stamp {
	if salt != 0 {
		mac := hmac.New(sha256.New, s.sum)
		mac.Write(binary.BigEndian.AppendUint64(nil, salt))
		s.randomness = mac.Sum(nil)
	}
	return s
}

// Nonce returns that of a message with this stamp and that mark.
func (s Stamp) Nonce(mark FolderMark) Nonce { return Nonce(slices.Concat(mark[:], s.sum)) }

// Solo is NewDated for a message with this stamp.
func (s Stamp) Solo(mark FolderMark, date uint64, deps []ID, payload []byte) *Bundle {
	return seal(s.channel, unsignedSolo(s.author, s.Nonce(mark), date, deps, payload), s.sign)
}

// IsOn reports whether m has this stamp.
func (s Stamp) IsOn(m *Message) bool { return hmac.Equal(s.sign(m.sum[:]), m.Signature[:]) }

func (s Stamp) sign(sum []byte) []byte {
	signature, err := hedged.PrivateKey(s.author).Sign(bytes.NewReader(s.randomness), sum, &hedged.Options{AddedRandomness: true})
	if err != nil {
		panic("wire: " + err.Error()) // only a key of the wrong size fails
	}
	return signature
}

// SentBy reports whether m is from the folder with that key and mark.
func (m *Message) SentBy(author Key, mark FolderMark) bool {
	return m.Mark() == mark && m.Author == author && !m.Format1
}

// Mark returns the folder mark that m was sent under.
func (m *Message) Mark() FolderMark { return FolderMark(m.Nonce[:]) }
