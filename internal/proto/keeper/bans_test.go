package keeper_test

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/preview"
)

func (m member) previewError() error {
	w, result := m.phone.w, errRunning
	m.Preview(w.now, preview.Request{Span: preview.Newest, Limit: 1}, func(_ *preview.Reply, err error) { result = err })
	w.within(5*time.Second, "the preview", func() bool { return !errors.Is(result, errRunning) })
	return result
}

func TestABannedFleetCallsOnlyABannedSleeperBanned(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, spammer := w.sleeper(), w.sleeper()
	w.setRole(spammer.phone.Key(), record.None)
	w.setRole(w.list.Fleet, record.None)
	w.run(5 * time.Second)
	if err := bob.previewError(); !errors.Is(err, fleet.Dismissed) {
		t.Errorf("a writer gets %v", err)
	}
	if err := spammer.previewError(); !errors.Is(err, fleet.Barred) {
		t.Errorf("a banned member gets %v", err)
	}
}

// The keepers' refusals are still on their way when a link brings the record that lifts the ban.
func TestARefusalThatALiftedBanHasOvertakenIsNotReported(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	sam := w.enter(w.newNode())
	w.setRole(sam.phone.Key(), record.None)
	sam.phone.Sleep(w.now)
	w.run(time.Second)
	sam.phone.Wake(w.now)
	w.within(5*time.Second, "the refusal", func() bool { return sam.FleetRefusal() != nil })
	w.hold = func(p packet) bool { return p.to == sam.phone.addr && session.Owns(p.data) }
	w.run(300 * time.Millisecond)
	w.mod.Moderate(w.now, nil, func(s policy.Signer) ([]record.Draft, error) { return s.SetRole(sam.phone.Key(), record.Writer, nil) }, func(err error) { must(0, err) })
	w.within(time.Minute, "the new role", func() bool { return sam.Role() == record.Writer })
	w.hold = nil
	id := sam.send("back again")
	w.within(20*time.Second, "the keeping", func() bool {
		if err := sam.FleetRefusal(); err != nil {
			t.Fatalf("a writer is told: %v", err)
		}
		return sam.Kept(id)
	})
}

// Bob is cut off from all who know of the ban, so he would give the spammer whatever it asked for.
func TestABannedPhoneHearsWhyFromTheKeepersBeforeItTurnsToAMember(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, spammer := w.enter(w.newNode()), w.enter(w.newNode())
	w.run(30 * time.Second) // they link, and so learn each other's address
	spammer.phone.Sleep(w.now)
	id := bob.keep("secret")
	w.hold = func(p packet) bool {
		ofBob, ofSpammer := p.to == bob.phone.addr || p.from == bob.phone.addr, p.to == spammer.phone.addr || p.from == spammer.phone.addr
		return ofBob != ofSpammer && (ofBob || !session.Owns(p.data)) // the spammer's links to the others are slow
	}
	w.setRole(spammer.phone.Key(), record.None)
	spammer.phone.Wake(w.now)
	if w.run(30 * time.Second); spammer.Holds(id) || spammer.Role() != record.None {
		t.Errorf("it holds the message: %v, and has the role %v", spammer.Holds(id), spammer.Role())
	}
}

func TestAMemberOfABannedFleetIsNeverToldThatItIsBanned(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	w.setRole(w.list.Fleet, record.None)
	w.run(5 * time.Second)
	if err := bob.subscribe("another"); !errors.Is(err, fleet.Dismissed) {
		t.Errorf("Subscribe gives %v", err)
	}
	w.hold = func(p packet) bool { return p.to == bob.phone.addr && !session.Owns(p.data) }
	bob.phone.Wake(w.now)
	bob.send("hello")
	w.within(5*time.Second, "the end of its visits", func() bool {
		if err := bob.RefusalForApp(); err != nil {
			t.Fatalf("WaitKept would give %v", err)
		}
		return !bob.Visits()
	})
}
