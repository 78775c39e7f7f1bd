package keeper_test

import (
	"testing"
	"time"
)

func TestAMentionIsPushedByKeepersWhoseClocksWereSetBack(t *testing.T) {
	w := newMentionWorld(t)
	for _, k := range w.seats {
		k.skew = -time.Minute
	}
	w.expectMentions(w.mentionBob())
}
