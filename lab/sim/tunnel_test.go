package sim

import (
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

func TestDrawnSeedsWithTunnels(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Tunnels: true, Keepers: true, MockCiphers: true}, 60_001, *seeds/6)
}

func TestSeedsThatShowOpenBugsOfBriefSleepersInTunnels(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, story := range map[int64]string{
		63188: "beside full keepers, messages stay unconfirmed although all members have them",
		63241: "a phone never passes history that the others have passed",
		63277: "a phone never gives the keepers its message",
	} {
		_, err := Drawing{Size: 1, Brief: true, Tunnels: true, MockCiphers: true}.Try(budgeted(t), seed)
		unmet.Bound(t, err == nil, "%s: %.200v", story, err)
	}
}
