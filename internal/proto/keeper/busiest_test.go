package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/keeper"
)

func TestAKeeperNamesOnlyItsBusiestChannelsAndForgetsThemWithinAMinute(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var members []member
	for room := range byte(keeper.MostBusy + 2) {
		members = append(members, w.attached(room+1))
		for range room + 1 {
			members[room].keep("news")
		}
	}
	w.run(time.Second)
	k := w.keepers[0].keeper
	top := k.Busiest(w.now)
	if len(top) != keeper.MostBusy {
		t.Fatalf("it names %d channels", len(top))
	}
	for i, busy := range top {
		messages := len(members) - i
		if want := float64(messages) / time.Duration(w.now).Seconds(); busy.Channel != members[messages-1].ID() || busy.Rate != want {
			t.Errorf("place %d has %v, and not the channel with %v a second", i, busy, want)
		}
	}
	if later := k.Busiest(w.now.Add(30 * time.Second)); len(later) != keeper.MostBusy {
		t.Errorf("after 30 s it names %v", later)
	}
	if later := k.Busiest(w.now.Add(time.Minute)); len(later) > 0 {
		t.Errorf("after a minute it names %v", later)
	}
}
