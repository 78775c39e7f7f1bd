package front

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// endOtherSteps does what an engine does at the end of a step, ten times a second unless it hangs.
func (b *bench) endOtherSteps(board *rpc.Board, over <-chan struct{}) {
	for {
		select {
		case <-over:
			return
		case <-time.After(time.Second / 10):
		}
		if !b.hung.Load() {
			board.Update(b.now(), time.Now(), rpc.Standings{List: 1}, func() rpc.Leases { return rpc.Leases{} })
		}
	}
}

func (b *bench) looksDead() bool {
	return b.phone.Failing(session.Server{Key: wire.KeyOf(keeperKey)})
}

func TestAKeeperWhoseEngineIsFarBehindLooksAlive(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		for range 10 {
			b.call(aWatch)
			if b.converse(2 * time.Second); b.looksDead() {
				t.Fatal("it looks dead")
			}
		}
	})
}

func TestAKeeperLooksDeadOnceItsEngineEndsNoStep(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		b.hung.Store(true)
		for range 15 {
			b.call(aWatch)
			b.converse(180 * time.Millisecond)
		}
		if b.converse(4 * time.Second); !b.looksDead() {
			t.Fatal("a keeper whose engine hangs looks alive")
		}
		b.hung.Store(false)
		if b.converse(10 * time.Second); b.looksDead() {
			t.Error("it still looks dead, though its engine runs again")
		}
	})
}

func TestAKeeperLooksDeadWhileItsDiskStalls(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.call(aWatch)
		b.config.Board.SetStalled(true)
		if b.converse(4 * time.Second); !b.looksDead() {
			t.Error("it looks alive")
		}
	})
}
