package feed

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

func TestFramesSurviveAnyCutsInTheStream(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var c chunk
	var want [][]byte
	for i := range 200 {
		content := bytes.Repeat([]byte{byte(i)}, random.IntN(1<<random.IntN(14)))
		c.add(frameKind(i%8), content)
		want = append(want, append([]byte{byte(i % 8)}, content...))
	}
	stream := slices.Concat(c.finish()...)
	if len(stream) != c.size {
		t.Fatalf("the chunk has %d bytes, and counts %d", len(stream), c.size)
	}
	var d decoder
	var got [][]byte
	for len(stream) > 0 {
		count := min(len(stream), 1+random.IntN(1<<random.IntN(12)))
		err := d.write(stream[:count], func(kind frameKind, content []byte) error {
			got = append(got, append([]byte{byte(kind)}, content...))
			return nil
		})
		if stream = stream[count:]; err != nil {
			t.Fatal(err)
		}
	}
	if !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("%d frames of %d have come back, or some differ", len(got), len(want))
	}
}

func TestAFrameLongerThanAnyBundleIsRefusedAtItsHeader(t *testing.T) {
	for _, header := range [][]byte{{0xff, 0xff, 0xff, 0xff, 0x7f}, bytes.Repeat([]byte{0x80}, 11)} {
		if err := new(decoder).write(header, nil); err == nil {
			t.Errorf("%x is taken", header)
		}
	}
}

func TestAPartialBundleCountsOnlyForTheSameForm(t *testing.T) {
	id, raw := wire.ID{Height: 1}, bytes.Repeat([]byte("text"), 1000)
	erased := slices.Concat(raw[:100], make([]byte, 3900))
	partial := partialOf(id, raw[:3000])
	got := []int{partial.offsetIn(id, raw), partial.offsetIn(id, erased), partial.offsetIn(id, raw[:2000]), partial.offsetIn(wire.ID{Height: 2}, raw)}
	if !slices.Equal(got, []int{3000, 0, 0, 0}) {
		t.Errorf("the offsets are %v", got)
	}
}

func FuzzRequest(f *testing.F) {
	ids := []wire.ID{{Height: 1}, {Height: 7}}
	f.Add(new(Request).Append(nil))
	f.Add((&Request{ids, 7, 2, ids[0], []uint32{9}, ids, ids, true, 3, true, true, true, 77, Partial{ids[1], 5, 6}, session.Claim{Priority: session.Awaited, Age: time.Minute}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		q := ReadRequest(&r)
		if r.Err() != nil {
			return
		}
		r = wire.NewReader(q.Append(nil))
		if again := ReadRequest(&r); r.Err() != nil || !reflect.DeepEqual(again, q) {
			t.Errorf("%+v comes back as %+v: %v", q, again, r.Err())
		}
	})
}
