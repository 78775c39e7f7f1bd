package keeper_test

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/net/session"
)

// Only one keeper hears the moderator, or has a link to Sam. So Sam has his new role while the other two still refuse him.
func TestAWriterIsNotCalledBannedByKeepersThatLackTheLifting(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	sam := w.enter(w.newNode())
	w.setRole(sam.phone.Key(), record.None)
	sam.phone.Sleep(w.now)
	w.hold = func(p packet) bool {
		return (p.to == w.keepers[1].addr || p.to == w.keepers[2].addr) && (p.from != sam.phone.addr || !session.Owns(p.data))
	}
	w.setRole(sam.phone.Key(), record.Writer)
	sam.phone.Wake(w.now)
	w.within(time.Minute, "the new role beside the refusal", func() bool { return sam.Role() == record.Writer && sam.FleetRefusal() != nil })
	if err := sam.RefusalForApp(); err != nil {
		t.Fatalf("a writer is told: %v", err)
	}
	w.hold = nil
	w.run(15 * time.Second)
	sam.phone.Sleep(w.now)
	w.setRole(sam.phone.Key(), record.None)
	sam.phone.Wake(w.now)
	w.within(5*time.Second, "the news of the second ban", func() bool { return errors.Is(sam.RefusalForApp(), fleet.Barred) })
}
