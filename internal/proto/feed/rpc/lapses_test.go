package rpc

import (
	"slices"
	"testing"
	"time"
)

func TestTheFindingThatTheKeepersDoNotServeLapsesOnceTheyAnswer(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.sleeper(nil)
	give(bob.chain(2, 60_000), w.keepers...)
	bob.thin.Unserved, bob.downlink = true, 8000
	if bob.wakeCold(2 * time.Second); bob.thin.Unserved {
		t.Error("every wake would link, and starve its read")
	}
}

func TestALongBundleIsFinishedAtAKeeperThatHasLoggedAnotherFirst(t *testing.T) {
	w := newWorld(t, 1)
	a, b, bob := w.sleeper(nil).chain(1, 60_000), w.sleeper(nil).chain(1, 60_000), w.sleeper(nil)
	give(slices.Concat(a, b), w.keepers[0], w.keepers[2])
	give(slices.Concat(b, a), w.keepers[1])
	bob.downlink = 32_000
	for wake := range 10 {
		w.keepers[0].dead, w.keepers[1].dead = wake%2 == 0, wake%2 == 1
		bob.wakeCold(1200 * time.Millisecond)
	}
	if len(bob.log) < 2 {
		t.Errorf("Bob has %d messages", len(bob.log))
	}
}

// The keepers have logged Bob's two branches the other way round, so a read begins with more of what he has than a wake brings.
func TestShortWakesGetThroughWhatTheReaderHasAtAMirror(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.sleeper(nil)
	first, second := w.sleeper(nil).chain(200, 200), w.sleeper(nil).chain(300, 200)
	give(first, bob)
	own := bob.chain(1, 100)
	give(slices.Concat(own, second), bob)
	give(slices.Concat(second, first, own), w.keepers...)
	news := w.keepers[0].chain(1, 100)
	give(news, w.keepers...)
	bob.downlink = 16_000
	for range 30 {
		bob.client.Wake(w.now)
		bob.client.reader.SetMirrors(w.now, w.list.Keepers)
		bob.wake(2 * time.Second)
	}
	if !bob.Has(news[0].ID) {
		t.Error("the wakes do not add up")
	}
}

// Bob has parked a line that follows two long messages, so each wake finds a gap.
func TestAGapFromAnEarlierWakeIsNotSentByAllThreeKeepers(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := w.sleeper(nil), w.sleeper(nil)
	give(ann.chain(2, 60_000), append(w.keepers, ann)...)
	line := ann.chain(1, 10)
	give(line, append(w.keepers, bob)...)
	bob.downlink = 16_000
	for range 9 { // the line could carry them in three
		bob.wake(2500 * time.Millisecond)
	}
	if !bob.Has(line[0].ID) {
		t.Errorf("Bob has %d messages", len(bob.log))
	}
}

func TestAPhoneDoesNotLinkWhileOneKeeperSendsItsBacklog(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	backlog := bob.chain(100, 1000)
	give(backlog, w.keepers...)
	bob.downlink, w.keepers[1].dead, w.keepers[2].dead = 32_000, true, true
	bob.look()
	w.run(time.Minute, bob.client.Stuck)
	if len(bob.log) < len(backlog) || !bob.client.Stuck() {
		t.Errorf("Bob has %d messages, and is stuck: %v", len(bob.log), bob.client.Stuck())
	}
}

func TestKeepersThatHaveAnsweredALookAreNotRememberedAsSilent(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(2, 60_000), w.keepers...)
	bob.downlink = 12_000
	bob.look()
	w.run(time.Second, nil)
	bob.dead = true
	w.run(10*time.Second, bob.client.Stuck)
	w.run(2*time.Second, nil)
	if bob.client.HasNeighbour(); bob.thin.Unserved {
		t.Error("the next wake would link, and so might each after it")
	}
}
