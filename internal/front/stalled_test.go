package front

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// endStep does what an engine does at the end of each step.
func (b *bench) endStep() {
	b.config.Board.Update(b.now(), time.Now(), rpc.Standings{List: 1}, func() rpc.Leases { return rpc.Leases{} })
}

func (b *bench) looksDead() bool {
	return b.phone.Failing(session.Server{Key: wire.KeyOf(keeperKey)})
}

func TestAKeeperLooksDeadOnlyOnceItsEngineEndsNoStep(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		b.call(aWatch)
		for range 5 { // the engine is far behind, and never gets to the watch
			b.converse(2 * time.Second)
			if b.endStep(); b.looksDead() {
				t.Fatal("a keeper that is only late looks dead")
			}
		}
		if b.converse(7 * time.Second); !b.looksDead() {
			t.Fatal("a keeper whose engine hangs looks alive")
		}
		for range 10 {
			b.endStep()
			b.converse(time.Second)
		}
		if b.looksDead() {
			t.Error("it still looks dead, though its engine runs again")
		}
	})
}

func TestAKeeperLooksDeadWhileItsDiskStalls(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.call(aWatch)
		b.config.Board.SetStalled(true)
		for range 4 {
			b.endStep()
			b.converse(time.Second)
		}
		if !b.looksDead() {
			t.Error("it looks alive")
		}
	})
}
