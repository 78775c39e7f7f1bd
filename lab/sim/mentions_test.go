package sim

import "testing"

func TestDrawnSeedsWithMentions(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Keepers: true, Mentions: true, MockCiphers: true}, 82_001, *seeds/10)
}

func TestAReinstalledSubscriberIsPushedAMentionThatItHasFromAMember(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Keepers: true, Mentions: true, MockCiphers: true}, 80)
}
