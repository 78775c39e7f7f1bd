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
	// Posts holds the post of each message, in a solo bundle too, or zero for one with no tag. It is nil if none has a tag.
	Posts []PostID
	// Repeats is true if a message occurs twice.
	Repeats bool

	filter Filter // of Messages
}

func packedContents(id ID, messages []Message) *Contents {
	c := &Contents{ID: id, Low: id.Height, Messages: make([]ID, 0, len(messages)), Posts: postsOf(messages), filter: NewFilter(len(messages))}
	for i := range messages {
		id := messages[i].ID
		c.Repeats = c.Repeats || c.MayHold(id) && slices.Contains(c.Messages, id)
		c.Low, c.Messages = min(c.Low, id.Height), append(c.Messages, id)
		c.filter.Add(id)
	}
	return c
}

func postsOf(messages []Message) (posts []PostID) {
	for i := range messages {
		if m := &messages[i]; m.Tagged() {
			if posts == nil {
				posts = make([]PostID, len(messages))
			}
			posts[i] = m.post
		}
	}
	return posts
}

// MayHold is true if id is among Messages, and seldom otherwise.
func (c *Contents) MayHold(id ID) bool {
	return id.Height >= c.Low && len(c.filter) > 0 && c.filter.MayHold(id)
}
