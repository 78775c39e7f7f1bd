package keeper_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
)

// neighbour is a member that has joined through the moderator.
func (w ownedWorld) neighbour() member {
	m := member{phone: w.newNode()}
	m.phone.start()
	settings := engine.Settings{Secret: w.ownership.Secret(), Owned: w.ownership, Members: []netip.AddrPort{w.mod.phone.addr}}
	m.phone.Join(w.now, settings, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	w.run(15 * time.Second)
	return m
}

// lose has the network drop that share of the packets.
func (w *world) lose(seed uint64, share float64) {
	random := rand.New(rand.NewPCG(seed, 0))
	w.hold = func(p packet) bool {
		if random.Float64() < share {
			clear(p.data)
		}
		return false
	}
}

func TestALeaverHandsOnItsRecords(t *testing.T) {
	t.Parallel()
	w := newUnattachedWorld(t)
	bob := w.neighbour()
	w.mod.phone.cutOff = true
	w.redactMany(1, record.MaxList) // it takes longer to fetch than the log to hand on
	w.mod.Depart(w.now)
	w.run(2 * time.Second)
	w.mod.phone.cutOff = false
	w.within(time.Minute, "the departure", func() bool { return w.mod.phone.Channel(bob.ID()) == nil })
	if len(must(bob.restart().Policy()).Redactions(wire.PostID{1})) == 0 {
		t.Error("the redaction is lost")
	}
}

func TestARecordIsOwedAcrossARestartUntilOthersHaveIt(t *testing.T) {
	t.Parallel()
	for _, w := range []ownedWorld{newUnattachedWorld(t), newOwnedWorld(t)} {
		bob := w.neighbour()
		w.mod.phone.cutOff = true
		w.redactMany(1, 1)
		w.mod = w.mod.restart()
		if w.run(time.Minute); w.mod.OwedBesideOutbox() != 1 {
			t.Fatalf("it owes %d", w.mod.OwedBesideOutbox())
		}
		if w.mod.phone.cutOff = false; bob.Visits() {
			bob.phone.Sleep(w.now)
		}
		w.within(time.Minute, "the end of the debt", func() bool { return w.mod.OwedBesideOutbox() == 0 })
		if w.mod.phone.Node = nil; bob.Visits() {
			bob.callIn()
		}
		if len(must(bob.restart().Policy()).Redactions(wire.PostID{1})) == 0 {
			t.Error("Bob lacks the redaction")
		}
	}
}

func TestASyncEndsOnlyOnceTheEndOfAMuteCounts(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	w.setRole(bob.phone.Key(), record.Reader)
	bob.callIn()
	w.setRole(bob.phone.Key(), record.Writer)
	bob.phone.disk.SetFull(true) // so that the Grant comes well before it is stored
	bob.phone.Wake(w.now)
	ticket := bob.Sync(w.now)
	w.run(time.Second)
	bob.phone.disk.SetFull(false)
	if w.within(5*time.Second, "the Sync", func() bool { return bob.SyncedByKeepers(ticket) }); bob.Role() != record.Writer {
		t.Errorf("the role is %v", bob.Role())
	}
}

func TestAMutedWriterLearnsThatItsMessageIsVoidBeforeItIsConfirmed(t *testing.T) {
	t.Parallel()
	w := newUnattachedWorld(t)
	bob := w.neighbour()
	for seed := range uint64(30) {
		bob.phone.Sleep(w.now)
		w.setRole(bob.phone.Key(), record.Reader)
		id := bob.send("written asleep")
		w.run(time.Second)
		w.lose(seed, 0.2)
		bob.phone.Wake(w.now)
		w.within(time.Minute, "the receipt", func() bool { return bob.State(id) == engine.StateConfirmed })
		if w.hold = nil; !bob.Judge(policy.HeaderOf(&bob.Bundle(id).Messages[0])).Void {
			t.Fatalf("with seed %d it is confirmed, and not yet void", seed)
		}
		w.setRole(bob.phone.Key(), record.Writer)
	}
}
