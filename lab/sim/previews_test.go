package sim

import (
	"strconv"
	"testing"
)

func TestDrawnSeedsWithPreviews(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Keepers: true, Previews: true, MockCiphers: true}, 80_001, *seeds/6)
}

func TestAPreviewIsKeptThoughItsKeepersLoseTheirDisksMeanwhile(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{95000094, 95000108, 95000135} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			trySeed(t, Drawing{Size: 1, Keepers: true, Previews: true, MockCiphers: true}, seed)
		})
	}
}

func TestWhatWasPreviewedBeforeASkipEntersTheLog(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Keepers: true, Previews: true, MockCiphers: true}, 95000122)
}

func TestABacklogThatTheKeepersBeginWithCanBePreviewedAtOnce(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Keepers: true, Previews: true, MockCiphers: true}, 104220066)
}

func TestASkippersOwnMessageEntersItsLogBeforeItsAnswers(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Brief: true, Previews: true, MockCiphers: true}, 3013)
}

func TestASkipCoversNothingThatItsKeeperHasOnlyHeardOf(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Brief: true, Previews: true, MockCiphers: true}, 3015)
}

func TestSkipBehindSkipsOnlyABacklogThatIsLonger(t *testing.T) {
	t.Parallel()
	const newcomers = `warmup = "3s"
		duration = "10s"
		participants = 8
		introducers = 1
		keepers = 3
		network = { downlink_mbit = 1 }
		channels = [{ members = 8, rate = 2, backlog = 3000, keepers = 3 }]
		faults = [{ kind = "join", at = "1s", count = 6 }]`
	for limit, skips := range map[int]bool{1000: true, 4000: false} {
		rep := simulate(t, Options{MockCiphers: true, Chaos: Chaos{Previewing: Previewing{Skips: 1, SkipBehind: limit}}}, newcomers)
		if rep.Broken() || (rep.Skipped > 1000) != skips || !skips && rep.Skipped > 0 {
			t.Errorf("with a limit of %d, %d messages were skipped, and the promises are %+v", limit, rep.Skipped, rep.Promises)
		}
	}
}

func TestDrawnSeedsWithPreviewsOfOwnedChannels(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Keepers: true, Owned: true, Attached: true, Previews: true, MockCiphers: true}, 81_001, *seeds/10)
}
