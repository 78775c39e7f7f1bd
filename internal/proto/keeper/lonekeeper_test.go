package keeper_test

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestOneKeeperThatIsCutOffWithAPhoneAssuresNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	ann.keep("first")
	w.run(time.Minute)
	apart := func(n netip.AddrPort) bool { return n == bob.phone.addr || n == w.keepers[0].addr }
	w.drop(func(p packet) bool { return apart(p.from) != apart(p.to) })
	id := ann.keep("the party is off")
	w.run(15 * time.Second)
	ticket := bob.Sync(w.now)
	w.within(30*time.Second, "the Sync", func() bool { return bob.Synced(ticket) })
	if bob.Had(id) || bob.SyncedByKeepers(ticket) || bob.IsWitness(w.now) {
		t.Errorf("Bob has the message: %v, and is vouched for: %v", bob.Had(id), bob.IsWitness(w.now))
	}
}
