package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/session"
)

// A quiet link shows nothing when its far end dies, so the member goes on counting its neighbours.
func TestAMemberWhoseLinksHaveDiedUnnoticedGetsAMessageAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	members := []member{w.attached(1), w.invited(1), w.invited(1), w.invited(1)}
	author, reader := members[0], members[1]
	author.keep("welcome")
	author.phone.Sleep(w.now)
	if w.run(2 * time.Minute); len(reader.Status().Neighbours) < 2 {
		t.Fatal("the reader has too few links")
	}
	w.drop(func(p packet) bool { return p.to == reader.phone.addr && !session.Owns(p.data) })
	author.phone.Wake(w.now)
	w.reaches(300*time.Millisecond, author.send("news"), reader)
}

func TestMembersWithLinksLeaveTheFeedWhileTheChannelIsBusy(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	members := []member{w.attached(1), w.invited(1), w.invited(1), w.invited(1)}
	author, reader, fed := members[0], members[1], 0
	w.run(time.Minute)
	w.drop(func(p packet) bool {
		if p.to == reader.phone.addr && session.Owns(p.data) {
			fed++
		}
		return false
	})
	stream := func(d time.Duration) {
		for range d / (20 * time.Millisecond) {
			author.send("chatter")
			w.run(20 * time.Millisecond)
		}
	}
	stream(5 * time.Second)
	fed = 0
	if stream(5 * time.Second); fed > 0 {
		t.Errorf("the keepers sent %d packets beside the mesh's stream", fed)
	}
	if w.run(time.Minute); len(reader.Status().Keepers) == 0 {
		t.Error("it does not follow again in the silence")
	}
}
