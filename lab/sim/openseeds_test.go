package sim

import (
	"testing"

	"kestrel.example/skein/internal/long"
)

// A wiped member joins again, and all its neighbours give an ID up before its own GiveUpAfter is over.
func TestSeedInWhichAFirstJoinIsTakenForImpatience(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, NoCarriers: true}.Try(t.Context(), 97016653)
	if err != nil {
		t.Errorf("%.200v", err)
	}
}

// A seat is moving, and a partition leaves a keeper with only the newcomer, while the other two keep a ban under the old list.
func TestSeedInWhichAKeeperTakesANewcomersWordOnBans(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, Overrun: true, Owned: true, Previews: true}.Try(t.Context(), 176002153)
	if err != nil {
		t.Errorf("%.200v", err)
	}
}

// After a skip and a failed commit, reads fail while the member logs its own messages again. The first stay parked, and later ones go in.
func TestSeedInWhichOwnMessagesOvertakeEachOtherAfterASkip(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, Overrun: true, Previews: true, Tunnels: true}.Try(t.Context(), 179000264)
	if err != nil {
		t.Errorf("%.300v", err)
	}
}

// A mirror asks a seat by name for a bundle that is parked there, after a post in it has been redacted.
func TestSeedInWhichAMirrorReadsARedactedTextThatIsParked(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, Attached: true, Brief: true, Mirrors: true, Ill: true}.Try(t.Context(), 176003328)
	if err != nil {
		t.Errorf("%.200v", err)
	}
}

// A moderator redacts mentions and is demoted. They stand again, without their texts.
func TestSeedInWhichErasedMentionsStandAgain(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, Attached: true, Previews: true, Mentions: true}.Try(t.Context(), 133600113)
	if err != nil {
		t.Errorf("%.200v", err)
	}
}
