package front

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

func TestALateEngineGivesBacklogsLittleOfEachStep(t *testing.T) {
	const aRead = byte(40)
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		for _, kind := range []byte{aRead, aWatch, aDeposit} {
			for range 30 {
				b.phone.Call(b.now(), &session.Call{To: session.Server{Key: wire.KeyOf(keeperKey)}, Request: []byte{kind}, Done: func(mono.Time, []byte) {}})
			}
			b.converse(50 * time.Millisecond)
		}
		<-b.steps
		taken := map[rpc.Class]int{}
		for _, r := range (<-b.steps).Requests {
			taken[rpc.ClassOf(r.Body)]++
		}
		if taken[rpc.Light] != 30 || taken[rpc.Deposit] != 30 || taken[rpc.Backlog] == 0 || taken[rpc.Backlog] > 30/8 {
			t.Errorf("of 30 requests in each class, the step takes %v", taken)
		}
	})
}

func TestFollowersDoNotWaitBehindBacklogs(t *testing.T) {
	in, work := newInbox(), Work{}
	ran := map[session.Effort]int{}
	for _, effort := range []session.Effort{session.Heavy, session.Slight} {
		for range 100 {
			in.putCall(effort, func(mono.Time) { ran[effort]++ })
		}
	}
	in.take(&work)
	for _, call := range work.CallsBack {
		call(0)
	}
	if ran[session.Slight] != 100 || ran[session.Heavy] != 14 {
		t.Errorf("a step with no deposits runs %v", ran)
	}
}

func TestASiblingsPollDoesNotWaitBehindItsLinks(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		b.bring(siblingAddr, append(slices.Repeat([]byte{linkData}, 1000), sessionData)...)
		<-b.steps
		if kinds := kindsOf((<-b.steps).Datagrams); !slices.Contains(kinds, sessionData) {
			t.Errorf("the next step has %v", kinds)
		}
	})
}
