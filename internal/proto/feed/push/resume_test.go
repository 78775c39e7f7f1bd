package push

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

func TestAPusherThatStartsAsksAtOnceAndResumesOnTheAnswer(t *testing.T) {
	rows := [][]byte{Subscription{Serial: 1, Target: Target{Endpoint: "bob"}}.Append(nil)}
	now, channel := mono.Time(time.Millisecond), &conferee{}
	p := New(now, channel, NewSender(nil, nil), rows)
	if p.Tick(now); channel.question == nil {
		t.Fatal("in the first millisecond of its process, it asks nothing")
	}
	if !p.Resuming(now.Add(5*time.Second)) || p.Resuming(now.Add(time.Minute)) {
		t.Error("with no answer, it should count as resuming for a while")
	}
	sibling := New(now, &conferee{}, NewSender(nil, nil), rows)
	sibling.covered = 1
	channel.answer(now, sibling.Confer(now, 0, channel.question))
	if p.Resuming(now) {
		t.Error("it is still resuming, though a sibling has pushed all")
	}
}
