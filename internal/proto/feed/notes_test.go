package feed

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// churn sets a new guide five times a second for a minute, and returns how many times each stream got a chunk.
func (f *followed) churn() (chunks int) {
	for step := range time.Duration(600) {
		now := at(1000 + 100*step)
		if step%2 == 0 {
			f.server.SetGuide(now, Guide{Bytes: []byte{1, byte(step / 2)}, Crowd: true})
		}
		chunks += f.tick(now) / manyStreams
	}
	return chunks
}

func TestTheFollowersOfAQuietChannelAreSeldomToldOfAGuideThatKeepsChanging(t *testing.T) {
	f := newFollowed()
	if chunks := f.churn(); chunks > 10 {
		t.Errorf("300 guides in a minute cost each follower %d chunks", chunks)
	}
	chunks := 0
	for due := f.server.Deadline(); due != mono.Never; due = f.server.Deadline() {
		if due > at(62_000).Add(longestGuidePause) {
			t.Fatalf("the server is still due at %v", due)
		}
		chunks += f.tick(due) / manyStreams
	}
	if chunks != 1 {
		t.Errorf("after the last change each follower gets %d chunks", chunks)
	}
}

func TestFollowersAreToldAtOnceThatTheyAreToLink(t *testing.T) {
	for name, guide := range map[string]Guide{"no crowd": {Bytes: []byte{2}}, "no guide": {}} {
		f := newFollowed()
		f.churn()
		f.server.SetGuide(at(61_000), guide)
		if supplied := f.tick(at(61_000).Add(noteDelay)); supplied != manyStreams {
			t.Errorf("%s: %d streams are told", name, supplied)
		}
	}
}
