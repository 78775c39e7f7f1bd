package keeper_test

import (
	"testing"
	"time"
)

// The keepers answer calls, and no byte of their streams comes within a wake.
func TestWakesThatAreTooShortToFindATrickleOutLeadToLinks(t *testing.T) {
	t.Parallel()
	const cell = 0x2a
	m := newManyChannels(t, 1, 5)
	m.drop(func(p packet) bool { return p.to == m.bob.addr && p.data[0] == cell })
	for range 4 {
		m.bob.Wake(m.now)
		m.run(450 * time.Millisecond)
		m.bob.Sleep(m.now)
		m.run(5 * time.Second)
	}
	if m.behind() > 0 {
		t.Error("Bob lacks Ann's messages")
	}
}
