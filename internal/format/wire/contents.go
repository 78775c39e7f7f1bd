package wire

import "slices"

// Contents says which IDs a bundle holds. It is immutable and refers to no payload, so a store can keep
// it long after the bundle.
type Contents struct {
	ID ID
	// Low is the least height of the bundle and its messages.
	Low uint64
	// Messages holds the IDs of a packed bundle's messages, in order. It is empty for a solo bundle.
	Messages []ID
	// Repeats is true if a message occurs twice.
	Repeats bool

	filter []uint64 // a Bloom filter of Messages that sets three bits of one word
}

// messagesPerWord gives the filter 16 bits a message, so that about 1 miss in 100 costs a scan.
const messagesPerWord = 4

func packedContents(id ID, messages []Message) *Contents {
	c := &Contents{
		ID: id, Low: id.Height,
		Messages: make([]ID, 0, len(messages)),
		filter:   make([]uint64, len(messages)/messagesPerWord+1),
	}
	for i := range messages {
		id := messages[i].ID
		c.Repeats = c.Repeats || c.MayHold(id) && slices.Contains(c.Messages, id)
		c.Low, c.Messages = min(c.Low, id.Height), append(c.Messages, id)
		word, bits := c.probe(id)
		c.filter[word] |= bits
	}
	return c
}

func (c *Contents) probe(id ID) (word, bits uint64) {
	p := id.Prefix()
	return p >> 32 * uint64(len(c.filter)) >> 32, 1<<(p&63) | 1<<(p>>6&63) | 1<<(p>>12&63)
}

// MayHold is true if id is among Messages, and seldom otherwise.
func (c *Contents) MayHold(id ID) bool {
	if id.Height < c.Low || len(c.filter) == 0 {
		return false
	}
	word, bits := c.probe(id)
	return c.filter[word]&bits == bits
}
