package mention_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
)

func TestTheEncodingIsPinned(t *testing.T) {
	channel, bob := wire.ChannelID{1}, wire.Key{2}
	sum := sha256.Sum256(slices.Concat([]byte("skein/5 mention "), channel[:], bob[:]))
	if got := mention.Add(nil, channel, []wire.Key{bob, bob}); !bytes.Equal(got, append([]byte{2, 8}, sum[:8]...)) {
		t.Errorf("got %x", got)
	}
}

func TestAListThatIsTooLongOrCutShortIsReadAsFarAsItCounts(t *testing.T) {
	var long []byte
	for i := range 60 {
		long = append(long, 0, 0, 0, 0, 0, 0, 0, byte(i))
	}
	for want, list := range map[int]wire.Extensions{
		mention.Max: wire.Extensions(nil).With(2, long[:200]).With(2, long[200:]),
		1:           wire.Extensions(nil).With(4, long[:80]).With(2, long[:15]),
		0:           {2, 16, 0},
	} {
		if got := mention.Tags(&wire.Message{Extensions: list}); len(got) != want {
			t.Errorf("%d tags, and not %d", len(got), want)
		}
	}
}
