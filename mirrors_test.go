package skein_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestKeepersWithNoSeatServeTheSleepersOfAMuchReadChannel(t *testing.T) {
	const messages, size, mostRounds = 10, 50_000, 8
	f, ann := StartFleetOf(t, 9, 8, ""), Found(t)
	Check(ann.AttachFleet(Context(t), f.Pass))
	var sleepers []*Member
	for range 8 {
		m := Join(t, ann.Invite())
		Check(m.Sync(Context(t)))
		Must(m.SyncBy(Context(t), skein.ByKeepers))
		m.Node.Sleep()
		sleepers = append(sleepers, m)
	}
	served := func(k *skein.Keeper) bool {
		status, traffic := k.Status()
		return status.Mirroring == 1 && status.Channels == 0 && status.Bytes == 0 && traffic.BytesOut > messages*size/2
	}
	for round := 1; !slices.ContainsFunc(f.Keepers, served); round++ {
		if round > mostRounds {
			t.Fatal("no mirror has sent a backlog")
		}
		Check(ann.WaitKept(Context(t), ann.Say(slices.Repeat([]string{strings.Repeat("x", size)}, messages)...)))
		var wakes sync.WaitGroup
		for _, m := range sleepers {
			wakes.Go(func() {
				m.Node.Wake()
				Must(m.SyncBy(Context(t), skein.ByKeepers))
				m.Node.Sleep()
			})
		}
		wakes.Wait()
		for _, m := range sleepers {
			m.Hear(round * messages)
		}
	}
}
