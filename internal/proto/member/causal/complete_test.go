package causal_test

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

// Two packers have packed the same messages. Each copy comes from a holder that had logged the other bundle first.
func TestBundlesThatWaitForEachOthersTextsAreCompletedByAnotherCopy(t *testing.T) {
	m := newMember(t, 1<<20)
	var channel wire.ChannelID
	var messages []*wire.Message
	for size := range 20 {
		messages = append(messages, &wire.Draft{Payload: make([]byte, 100+size)}.Sign(channel, author).Messages[0])
	}
	first, second := wire.Series{1}.Pack(channel, author, nil, messages), wire.Series{2}.Pack(channel, author, nil, messages[1:])
	repeated := func(message *wire.Message) bool { return message.ID != messages[0].ID }
	for _, b := range []*wire.Bundle{first, second} {
		if m.add(b.Without(channel, repeated), 0); !m.graph.Incomplete(b.ID) {
			t.Fatalf("%v is not parked as incomplete", b.ID)
		}
	}
	if err := m.graph.Complete(first.Without(channel, repeated)); err != nil || !m.graph.Incomplete(first.ID) {
		t.Fatalf("a copy that adds nothing has changed the bundle: %v", err)
	}
	if err := m.graph.Complete(first); err != nil || !m.has[first.ID] || !m.has[second.ID] || m.graph.Bytes() > 0 {
		t.Errorf("%d bytes are still parked: %v", m.graph.Bytes(), err)
	}
}
