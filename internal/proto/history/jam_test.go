package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/history"
)

func TestAJamPutsASearchOffOnceHoweverShortTheRuns(t *testing.T) {
	for _, run := range []time.Duration{8 * time.Second, 2 * time.Minute} {
		p, a := newPlay(t, at(5), frame.Unaware)
		var stored folder.Waits
		var online time.Duration
		for ; online < 3*time.Minute; p.restartAfter(0, a, &stored) {
			*a.peers[0] = *mesh.NewJammedPeer(0, 50*time.Millisecond, 150*time.Millisecond)
			if online += p.run(run, func() bool { return len(a.Missing) > 0 }); len(a.Missing) > 0 {
				break
			}
		}
		if online < history.MissingAfter+10*time.Second || len(a.Missing) == 0 {
			t.Errorf("in runs of %v it reported %v after %v online", run, a.Missing, online)
		}
	}
}
