package keeper_test

import (
	"strings"
	"testing"
	"time"
)

// The backlog takes minutes on this line.
func TestALongMessageGetsItsTurnBesideAnotherChannelsBacklog(t *testing.T) {
	t.Parallel()
	m := newManyChannels(t, 3, 0)
	m.thinLine(m.bob, 128, 0)
	channels, long := m.bob.Channels(), strings.Repeat("a", 8000)
	for range 100 {
		member{channels[0], m.bob}.send(long)
	}
	m.bob.Wake(m.now)
	m.run(5 * time.Second)
	for _, c := range channels[1:] {
		member{c, m.bob}.send(long)
	}
	m.within(20*time.Second, "the other channels' messages", func() bool { return channels[1].Status().Outbox+channels[2].Status().Outbox == 0 })
	if channels[0].Status().Outbox == 0 {
		t.Error("the backlog has ended first")
	}
}
