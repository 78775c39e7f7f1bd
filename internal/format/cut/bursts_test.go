package cut

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func dated(height, date uint64) *wire.Bundle {
	return wire.NewDated(wire.ChannelID{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), wire.Nonce{}, date, []wire.ID{{Height: height - 1}}, nil)
}

func TestBurstsCoverWhatTheyWereGivenAndNoOtherCopysMessages(t *testing.T) {
	var c Cut
	given := []*wire.Bundle{dated(2, 100), dated(4, 900), dated(50, 0), dated(3, 101), dated(5, 901)}
	for _, b := range given {
		var part Cut
		part.AddBundle(b)
		c.Merge(part)
	}
	covers := func(b *wire.Bundle) bool { return c.CoversMessage(&b.Messages[0]) && c.CoversBundle(b) }
	if len(c.bursts) != 2 || covers(dated(4, 102)) || covers(dated(4, 500)) || covers(dated(2, 99)) {
		t.Errorf("the bursts %v cover too much", c.bursts)
	}
	if capped := c.Capped(4); capped.Top() != 4 || !capped.InBurst(&given[1].Messages[0]) || capped.InBurst(&given[4].Messages[0]) {
		t.Errorf("capped at 4, they are %v", capped.bursts)
	}
	for i := range uint64(MaxBursts - 1) {
		given = append(given, dated(60+i, 1000+2*i))
		c.AddBundle(given[len(given)-1])
	}
	if len(c.bursts) != MaxBursts || covers(dated(4, 500)) {
		t.Errorf("of %d bursts, the earliest should have gone into its row", len(c.bursts))
	}
	data := c.Append(nil)
	c, err := Parse(data)
	if err != nil || !bytes.Equal(c.Append(nil), data) {
		t.Errorf("they do not survive their encoding: %v", err)
	}
	for _, b := range given {
		if !covers(b) {
			t.Errorf("message %v is not covered", b.ID)
		}
	}
}
