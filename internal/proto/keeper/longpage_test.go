package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A client sends a long page to one keeper at a time, and its key decides which is first.
func TestAClientsBacklogIsSoonKeptInABusyChannelWhicheverKeeperGetsIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	var clients [fleet.Seats]*member
	for found := 0; found < fleet.Seats; {
		m := w.attached(1)
		w.run(5 * time.Second)
		m.phone.Sleep(w.now)
		if seat := m.phone.Key()[0] % fleet.Seats; clients[seat] == nil {
			clients[seat], found = &m, found+1
		}
	}
	chatUntil := func(done func() bool) time.Duration {
		began := w.now
		for ; !done() && w.now.Sub(began) < 10*time.Second; w.run(20 * time.Millisecond) {
			ann.send("chatter")
		}
		return w.now.Sub(began)
	}
	chatUntil(func() bool { return false })
	for seat, m := range clients {
		m.phone.Wake(w.now) // its first wake would link
		ticket := m.Sync(w.now)
		chatUntil(func() bool { return m.SyncedByKeepers(ticket) })
		m.phone.Sleep(w.now)
		var last wire.ID
		for range 100 {
			last = m.send(strings.Repeat("x", 200))
		}
		m.phone.Wake(w.now)
		took := chatUntil(func() bool { return m.Kept(last) })
		if !m.Kept(last) {
			t.Errorf("a page for seat %d is not kept in %v", seat, took)
		}
		if took >= time.Second {
			t.Errorf("a page for seat %d is kept after %v, and should be within a second", seat, took)
		}
		m.phone.Sleep(w.now)
	}
}
