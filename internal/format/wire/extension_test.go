package wire_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/format/wire"
)

func sum(parts ...[]byte) []byte { return new(sha256.Sum256(slices.Concat(parts...)))[:] }

// extended returns a message that has every optional part: type 2 is optional, and 301 essential.
func extended() *wire.Bundle {
	list := wire.Extensions(nil).With(2, []byte("a")).With(301, []byte("bc"))
	return wire.Draft{Nonce: wire.Nonce{7, 8}, Tag: wire.Tag{1, 2, 3, 4, 5}, Date: 9, Extensions: list, Payload: []byte("hi")}.Sign(channel, key(1))
}

func TestExtendedMessageFollowsItsLayout(t *testing.T) {
	author, tag := []byte(key(1)[ed25519.SeedSize:]), append([]byte{1, 2, 3, 4, 5}, make([]byte, 11)...)
	essential, payload := []byte{0xad, 2, 2, 'b', 'c'}, []byte("hi")
	list := append([]byte{2, 1, 'a'}, essential...)
	head := slices.Concat(author, []byte{7, 8}, tag, []byte{9, 8, 2})
	digest := slices.Concat(sum(payload), sum(essential), sum(list))
	signed := sum(channel[:], []byte{0x1d, 0}, head, digest)
	signature := ed25519.Sign(key(1), signed)

	b := extended()
	if want := slices.Concat([]byte{0x1d, 0}, head, list, payload, signature); !bytes.Equal(b.Raw, want) || !bytes.Equal(b.ID.Hash[:], signed[:20]) {
		t.Errorf("alone it is\n%x, want\n%x", b.Raw, want)
	}
	if post := b.Messages[0].Post(); !bytes.Equal(post[:], sum(author, tag, digest[:64])[:20]) || !slices.Equal(b.Contents.Posts, []wire.PostID{post}) {
		t.Errorf("its post is %x, and its contents have %x", post, b.Contents.Posts)
	}

	// 7168 is dated, tagged and extended.
	before := slices.Concat([]byte{4}, key(2)[ed25519.SeedSize:], []byte{0, 0, 0, 0, 1, 0x80, 0x38}, head)
	outer := ed25519.Sign(key(2), sum(channel[:], before, digest, signature))
	packed := wire.NewPacked(channel, key(2), nil, []*wire.Message{&b.Messages[0]})
	if want := slices.Concat(before, list, payload, signature, outer); !bytes.Equal(packed.Raw, want) {
		t.Errorf("packed it is\n%x, want\n%x", packed.Raw, want)
	}
	abridged := packed.Without(channel, func(*wire.Message) bool { return true })
	if want := slices.Concat([]byte{6, 1, 0}, before, digest, signature, outer); !bytes.Equal(abridged.Raw, want) {
		t.Fatalf("abridged it is\n%x, want\n%x", abridged.Raw, want)
	}
	if m := &abridged.Omitted[0]; m.ID != b.ID || m.Post() != b.Messages[0].Post() || m.Size() != 0 {
		t.Errorf("omitted it is %+v", m)
	}
}

func TestAnyBytesAreCarriedAsExtensions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		list := rapid.SliceOfN(rapid.Byte(), 1, wire.MaxExtensions).Draw(t, "list")
		b := wire.Draft{Tag: wire.Tag{rapid.Byte().Draw(t, "tag")}, Extensions: list, Payload: []byte("hi")}.Sign(channel, key(1))
		packed := wire.NewPacked(channel, key(2), nil, []*wire.Message{&b.Messages[0]})
		abridged := packed.Without(channel, func(*wire.Message) bool { return true })
		restored := abridged.Restored(channel, b.Find)
		if !verifies(b.Raw) || !verifies(packed.Raw) || !abridged.Abridged() || !verifies(abridged.Raw) || !bytes.Equal(restored.Raw, packed.Raw) {
			t.Fatal("a form of it is refused")
		}
		if alone := restored.Messages[0].Alone(); !reflect.DeepEqual(alone, b) || !bytes.Equal(alone.Messages[0].Extensions, list) {
			t.Fatalf("it comes out as %+v", alone)
		}
	})
}

func TestOnlyEssentialExtensionsChangeHowAMessageIsRead(t *testing.T) {
	message := func(list ...byte) *wire.Message {
		return &wire.Draft{Tag: wire.Tag{1}, Extensions: list, Payload: []byte("hi")}.Sign(channel, key(1)).Messages[0]
	}
	// Each group is one post, and all but the first are unsupported.
	groups := [][]*wire.Message{
		{message(), message(2, 0), message(2, 1, 'x', 4, 0)},
		{message(1, 0), message(2, 0, 1, 0), message(1, 0, 4, 1, 'x')},
		{message(1, 1, 'x')},
		{message(3, 0)},
		{message(2, 5, 'x'), message(4, 0, 2, 5, 'x')}, // cut short
		{message(0x82, 0, 0)},                          // a padded type
	}
	if wire.PostOf(wire.KeyOf(key(1)), wire.Tag{1}, []byte("hi")) != groups[0][0].Post() {
		t.Error("PostOf gives another post")
	}
	posts, ids := map[wire.PostID]bool{}, map[wire.ID]bool{}
	for i, group := range groups {
		posts[group[0].Post()] = true
		for _, m := range group {
			if m.Post() != group[0].Post() || m.Unsupported() != (i > 0) || ids[m.ID] {
				t.Errorf("with % x, the post is %x, unsupported is %v, and the ID %v", m.Extensions, m.Post(), m.Unsupported(), m.ID)
			}
			ids[m.ID] = true
		}
	}
	if len(posts) != len(groups) {
		t.Errorf("%d meanings make %d posts", len(groups), len(posts))
	}
}

func TestMalformedFlagsAndLengthsAreRefused(t *testing.T) {
	solo := func(first byte, rest ...byte) []byte {
		return slices.Concat([]byte{first, 0}, make([]byte, 32+6), rest, make([]byte, 64))
	}
	if _, err := wire.Parse(channel, solo(0x13, append([]byte{0x80, 4, 0}, make([]byte, 512)...)...)); err != nil {
		t.Error("the longest list is refused")
	}
	for name, raw := range map[string][]byte{
		"a list that is too long": solo(0x13, append([]byte{0x81, 4, 0}, make([]byte, 513)...)...),
		"an empty list":           solo(0x13, 0, 0),
		"an empty tag":            solo(0x0b, make([]byte, 13)...),
		"a list in format 1":      slices.Delete(solo(0x11, 1, 0, 0), 2, 4),
		"the flag for a grant":    solo(0x23, make([]byte, 9)...),
		"an abridged solo bundle": append([]byte{6, 1, 0}, solo(3, make([]byte, 33)...)...),
	} {
		if _, err := wire.Parse(channel, raw); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestRecognisingASoloBundleAllocatesNothing(t *testing.T) {
	raw := wire.Draft{Tag: wire.Tag{1}, Date: 1, Deps: []wire.ID{{Height: 1}}, Payload: []byte("hi")}.Sign(channel, key(1)).Raw
	if n := testing.AllocsPerRun(10, func() { r := wire.NewReader(raw); r.Solo(channel) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestABundleNamesARepeatedGrantOnce(t *testing.T) {
	a, b := wire.GrantRef([]byte("grant  a")), wire.GrantRef([]byte("grant  b"))
	var messages []*wire.Message
	for i, under := range []wire.GrantRef{a, a, a, b, b, {}, {}, b} {
		messages = append(messages, &wire.Draft{Under: under, Payload: []byte{byte(i)}}.Sign(channel, key(1)).Messages[0])
	}
	packed := wire.NewPacked(channel, key(2), nil, messages)
	erased := packed.Erase(channel, func(*wire.Message) bool { return true })
	if bytes.Count(packed.Raw, a[:]) != 1 || bytes.Count(packed.Raw, b[:]) != 2 || !erased.Messages[1].Erased() {
		t.Errorf("the bundle is %q, and erased %q", packed.Raw, erased.Raw)
	}
	again := wire.NewPacked(channel, key(2), nil, []*wire.Message{&erased.Messages[0], &erased.Messages[1]})
	for _, bundle := range []*wire.Bundle{packed, erased, again} {
		for i, m := range bundle.Messages {
			if m.ID != messages[i].ID || m.Under != messages[i].Under {
				t.Errorf("message %d has become %v under %q", i, m.ID, m.Under)
			}
		}
	}
}
