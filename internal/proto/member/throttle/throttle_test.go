package throttle_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/throttle"
)

func message(author int, height uint64, size int) *wire.Bundle {
	return &wire.Bundle{ID: wire.ID{Height: height}, Publisher: wire.Key{byte(author), byte(author >> 8)}, Raw: make([]byte, size)}
}

// Every millisecond for ten seconds, author 0 sends a message, and so does one of a thousand others.
func TestOnlyTheLoudAuthorIsHeld(t *testing.T) {
	for name, c := range map[string]struct {
		size        int
		rise        uint64
		least, most int
	}{
		"at the limit":   {400, 1, 10_000, 10_000},
		"four times it":  {1600, 1, 2500, 2900},
		"small siblings": {100, 0, 100, 120},
	} {
		var authors throttle.Authors
		admitted := map[bool]int{}
		for i := range 10_000 {
			now := mono.Time(i) * mono.Time(time.Millisecond)
			for _, b := range []*wire.Bundle{message(0, 1+uint64(i)*c.rise, c.size), message(1+i%1000, uint64(1+i), 300)} {
				if !authors.Over(now, b) {
					authors.Charge(now, b)
					authors.Delivered(now, b)
					admitted[b.Publisher == wire.Key{}]++
				}
			}
		}
		if admitted[true] < c.least || admitted[true] > c.most || admitted[false] != 10_000 || len(authors) > 16 {
			t.Errorf("%s: %d of its messages got in, and %d of the others'; %d authors kept", name, admitted[true], admitted[false], len(authors))
		}
	}
}
