package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/lab/scenario"
)

func TestDrawnSeedsWithKeepers(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Keepers: true, MockCiphers: true}, 1, *seeds/3)
}

func TestDrawnSeedsWithMirrors(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Mirrors: true, MockCiphers: true}, 1, *seeds/10)
}

func TestDrawnOwnedSeedsWithMirrors(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Owned: true, Mirrors: true, Attached: true, MockCiphers: true}, 101, *seeds/10)
}

func TestAFollowerThatWaitsAtAGapLinksAndSearches(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Owned: true, Keepers: true, Mirrors: true, Attached: true, MockCiphers: true}, 72035)
}

func TestAFollowerGetsTheJoinsOfThoseWhoHaveNotWritten(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Owned: true, Keepers: true, Mirrors: true, Attached: true, MockCiphers: true}, 92058)
}

func TestKeepersEndTheWakesOfSleepersThroughAKillAndAWipe(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`duration = "2m"
		participants = 30
		keepers = 3
		network = {nat = 0.95, symmetric_nat = 0.35}
		sleep = {share = 1, look_every = "30s", cold_share = 0.5}
		channels = [{count = 5, members = [3, 20], rate = 0.2, backlog = 50, keepers = 3}]
		faults = [{kind = "kill", at = "20s", for = "30s", count = 1, who = "keepers"}, {kind = "wipe", at = "70s", count = 1, who = "keepers"}]`))
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(budgeted(t), s, Options{MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	if c := r.Channels[0]; r.Broken() || c.KeptShare < 1 || c.KeeperSyncShare < 0.99 || c.WakeMS.Count < 100 || r.KeeperMbit.Mean == 0 {
		t.Errorf("%+v, %+v", r.Promises, c)
	}
}

func TestSeedsThatFoundBugsOfKeepers(t *testing.T) {
	t.Parallel()
	for seed, story := range map[int64]string{
		500193:   "a keeper is wiped in the instant of its start",
		510720:   "a member from now finds its start, ends a Sync and is wiped within one window",
		551415:   "a keeper can pass a gap only on a link to a sibling that is full",
		572944:   "a second device is copied with open sends, which the first then loses and repeats",
		105526:   "a member from now inherits a late mark with its start",
		91000501: "a bundle that is to be deposited can be read once, but not twice",
		45170665: "only keepers have a backlog as the run ends",
		400122:   "there is no introducer, and every keeper that the pass names is replaced",
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			if _, err := (Drawing{Size: 1, MockCiphers: true, Keepers: true}).Try(budgeted(t), seed); err != nil {
				t.Errorf("%s: %.300v", story, err)
			}
		})
	}
}

func TestSeedsThatFoundBugsOfKeepersInOwnedChannels(t *testing.T) {
	t.Parallel()
	for seed, story := range map[int64]string{
		700340: "keepers are stuck, and a ban has gone with their disks",
		701403: "only a stuck keeper has a message",
		700489: "likewise, after changes of the list",
		701337: "stuck keepers withhold a message whose author's copy is damaged",
		700847: "a member from now starts at keepers that have passed older history",
		701139: "a read of a keeper's log meets damage while that catches up",
		702028: "only a fleet whose Grant is void has some messages",
		40146:  "a keeper is replaced once the fleet's Grant is void",
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			if _, err := (Drawing{Size: 1, MockCiphers: true, Owned: true, Keepers: true, Attached: true}).Try(budgeted(t), seed); err != nil {
				t.Errorf("%s: %.300v", story, err)
			}
		})
	}
}
