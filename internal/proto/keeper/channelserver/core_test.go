package channelserver

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

func TestASeatWithFewLinksThinsAMeshThatNobodyHasLeftToACore(t *testing.T) {
	const neighbours, size = 8, 16
	for _, awake := range []int{100, 150, 1000, 20_000} {
		var a attendance
		now, meshed := mono.Time(time.Hour), awake
		for i := 0; i < awake; i += 3 { // the others ask its siblings
			a.noteAsker(now, census.Of(wire.ChannelID{}, wire.Key{byte(i), byte(i >> 8)}))
		}
		for range 30 {
			now = now.Add(time.Minute)
			meshed = awake >> (a.core(a.awake(now, awake-meshed, neighbours, size), size) - 1)
		}
		if meshed < 12 || meshed > 40 {
			t.Errorf("%d of %d members stay in the mesh", meshed, awake)
		}
	}
}
