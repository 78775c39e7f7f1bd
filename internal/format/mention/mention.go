// Package mention encodes which members a message is to notify. The list is an optional extension of the message, so the author
// signs it, keepers read it without the key to the text, and a release that does not know it carries it unchanged.
//
//	extension 2   tags[8 each], ascending
//	tag           the first 8 bytes of SHA-256("skein/5 mention " | channel | member's key)
package mention

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Max is how many members one message may mention. Readers ignore any further tags.
const Max = 32

const extension, tagSize = wire.ExtensionType(2), 8

// Tag stands for one member in one channel. Whoever knows the member's key can compute it.
type Tag uint64

// TagOf returns a member's tag.
func TagOf(channel wire.ChannelID, member wire.Key) Tag {
	sum := sha256.Sum256(slices.Concat([]byte("skein/5 mention "), channel[:], member[:]))
	return Tag(binary.BigEndian.Uint64(sum[:]))
}

// Add returns a list of extensions that also mentions some members. The caller keeps them within Max.
func Add(list wire.Extensions, channel wire.ChannelID, members []wire.Key) wire.Extensions {
	if len(members) == 0 {
		return list
	}
	tags := make([]Tag, len(members))
	for i, member := range members {
		tags[i] = TagOf(channel, member)
	}
	var value []byte
	for _, tag := range distinct(tags) {
		value = binary.BigEndian.AppendUint64(value, uint64(tag))
	}
	return list.With(extension, value)
}

// Tags returns the tags in a message, each once. An erased message has none.
func Tags(m *wire.Message) (tags []Tag) {
	for kind, value := range m.Extensions.All() {
		for ; kind == extension && len(value) >= tagSize && len(tags) < Max; value = value[tagSize:] {
			tags = append(tags, Tag(binary.BigEndian.Uint64(value)))
		}
	}
	return distinct(tags)
}

// Names reports whether a message mentions a member. An author cannot mention itself.
func Names(m *wire.Message, channel wire.ChannelID, member wire.Key) bool {
	return len(m.Extensions) > 0 && m.Author != member && slices.Contains(Tags(m), TagOf(channel, member))
}

func distinct(tags []Tag) []Tag {
	slices.Sort(tags)
	return slices.Compact(tags)
}
