package census_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

func TestEstimateIsUsuallyWithinAFifth(t *testing.T) {
	const channels = 40
	for _, members := range []int{1, 6, 24, 100, 2000, 20_000} {
		squares := 0.0
		for channel := range byte(channels) {
			var all census.Sketch
			for member := range uint32(members) {
				var key wire.Key
				binary.BigEndian.PutUint32(key[:], member)
				all = all.Merge(census.Of(wire.ChannelID{channel}, key))
			}
			squares += math.Pow(float64(all.Members())/float64(members)-1, 2)
		}
		if deviation := math.Sqrt(squares / channels); deviation > 0.25 {
			t.Errorf("estimates of %d members are off by %.0f%%", members, 100*deviation)
		}
	}
}

// Members come to hold the same sketch only if the order and number of merges do not matter.
func TestMergeIsAJoin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sketches := rapid.Make[census.Sketch]()
		a, b, c := sketches.Draw(t, "a"), sketches.Draw(t, "b"), sketches.Draw(t, "c")
		if a.Merge(a) != a || a.Merge(b) != b.Merge(a) || a.Merge(b).Merge(c) != a.Merge(b.Merge(c)) {
			t.Fatal("the order matters")
		}
		if members := a.Merge(census.Of(wire.ChannelID{}, wire.Key{})).Members(); members < 1 || members > 1e6 {
			t.Fatalf("a neighbour's sketch gives %d members", members)
		}
	})
}

func TestFalseSketchLastsOneEpoch(t *testing.T) {
	count := census.NewCount(0, census.Of(wire.ChannelID{}, wire.Key{}))
	count.Hear(0, 0, census.Sketch(bytes.Repeat([]byte{0xff}, len(census.Sketch{}))))
	end := mono.Time(census.EpochLength)
	if count.Renew(end-1, 9) || count.Renew(end, 0) || !count.Renew(end, 9) {
		t.Fatal("the epoch does not end on time, or past the last one allowed")
	}
	if count.Hear(end, 0, census.Sketch{0xff}) {
		t.Error("the old epoch's sketch is merged")
	}
	if early, settled := count.Members(end), count.Members(end.Add(time.Minute)); early < 1000 || settled != 1 {
		t.Errorf("%d members until the new count has settled, and %d after", early, settled)
	}
}
