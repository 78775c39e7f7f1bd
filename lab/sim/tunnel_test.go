package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

func TestDrawnSeedsWithTunnels(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Tunnels: true, Keepers: true, MockCiphers: true}, 60_001, *seeds/6)
}

var briefInTunnels = Drawing{Size: 1, Brief: true, Tunnels: true, MockCiphers: true}

func TestSeedsThatHaveStrandedBriefSleepersInTunnels(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, story := range map[int64]string{
		63188:    "beside full keepers, messages need a receipt",
		63241:    "at 34% loss, a wake must be long enough for an attach",
		63277:    "a phone must give the keepers its message",
		72000177: "at 28% loss, a phone must end two searches in a row for history that has expired",
		72000345: "at a round trip of 315 ms, a phone must get an answer to its attach",
		72000379: "the only keeper that took a ticket is wiped",
		91740168: "at 25% loss, a phone must end its search for a message that nobody holds",
		94030161: "only a neighbour has a branch, while reads of the keepers bring nothing",
		94040089: "the member that was to attach the fleet vanishes first",
		94000256: "each read begins with a long message that the phone has",
		91740219: "a backlog is longer than any wake brings",
		91740029: "at 28% loss, a newcomer must borrow expired messages",
		91740246: "at a round trip of 380 ms, newcomers must learn of the fleet, choose a start and catch up",

		93300137:  "the fleet has lost the channel, and its two members are never awake together for long enough to link",
		91019992:  "the fleet has lost the channel, and all its members are brief wakers in tunnels",
		118013074: "the fleet has lost the channel, and a chain of messages would come one for each meeting",
		118013080: "the fleet has lost the channel, and one of two members lacks 21 messages",
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			if _, err := briefInTunnels.Try(budgeted(t), seed); err != nil {
				t.Errorf("%s: %v", story, err)
			}
		})
	}
}

func TestSeedsThatShowOpenBugsOfBriefSleepersInTunnels(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, story := range map[int64]string{
		72000176:  "at 20% loss, wakes of 2 s hold too few round trips to fetch what is kept",
		131800048: "under a full quota, an author meets the others too briefly for a receipt",
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			_, err := briefInTunnels.Try(budgeted(t), seed)
			unmet.Bound(t, err == nil, "%s: %.200v", story, err)
		})
	}
}

// The quota stays full, so the keepers' skip markers cannot take effect, and a phone must search for 39 gaps.
func TestSeedWithManyGapsBesideFullKeepers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	if _, err := briefInTunnels.Try(budgeted(t), 94019154); err != nil {
		t.Error(err)
	}
}
