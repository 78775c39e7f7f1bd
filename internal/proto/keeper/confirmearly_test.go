package keeper_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// farBehind returns a sleeping member of a large channel that has missed a megabyte, and the member that wrote it. No
// long packet reaches the sleeper until the test sets w.hold to nil, so it gets receipts and cannot catch up.
func farBehind(w *world) (ann, bob member) {
	ann, bob = w.attached(1), w.attached(1)
	w.run(time.Minute)
	settings := ann.Settings()
	settings.Fleet.Large = true
	must(0, folder.SaveSettings(ann.phone.disk, settings))
	ann = ann.restart()
	ann.phone.Sleep(w.now)
	for range 20 {
		bob.keep(strings.Repeat("b", 50_000))
	}
	w.drop(func(p packet) bool { return p.to == ann.phone.addr && len(p.data) > 600 })
	return ann, bob
}

// confirmAhead wakes a member that is far behind, and has a message of it confirmed that its log lacks.
func (m member) confirmAhead(text string) wire.ID {
	w := m.phone.w
	w.t.Helper()
	m.phone.Wake(w.now)
	id := m.send(text)
	w.within(time.Second, "the confirmation", func() bool { return m.State(id) == engine.StateConfirmed })
	if !m.Kept(id) || m.Had(id) {
		w.t.Fatalf("it is kept: %v, and in the log: %v", m.Kept(id), m.Had(id))
	}
	return id
}

func (m member) pendingIDs() (ids []wire.ID) {
	for _, message := range m.Pending(wire.ID{}, 100) {
		ids = append(ids, message.ID)
	}
	return ids
}

func TestAnAuthorInALargeChannelIsToldBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := farBehind(w)
	told := 0
	ann.phone.onEvent = func(e engine.Event) {
		if e.Kind == engine.Confirmed {
			told++
		}
	}
	id := ann.confirmAhead("hello")
	if count, listed := ann.Status().Outbox, ann.Outbox(wire.ID{}, 10); count != 0 || len(listed) != 0 {
		t.Errorf("the status counts %d unconfirmed messages, and %d are listed", count, len(listed))
	}
	if got := ann.pendingIDs(); !slices.Equal(got, []wire.ID{id}) {
		t.Errorf("pending are %v", got)
	}
	w.hold = nil
	w.within(time.Minute, "the catch-up", func() bool { return ann.Had(id) && len(ann.pendingIDs()) == 0 })
	if w.run(time.Second); told != 1 || ann.State(id) != engine.StateConfirmed {
		t.Errorf("the app was told %d times, and the state is %v", told, ann.State(id))
	}
}

func TestAnEarlyConfirmationOutlastsAKillAndTheNextMessageCitesIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := farBehind(w)
	first := ann.confirmAhead("question")
	ann.phone.cutOff = true
	ann = ann.restart()
	if ann.State(first) != engine.StateConfirmed || !ann.Kept(first) || ann.Status().Outbox != 0 {
		t.Errorf("after the kill its state is %v, and it is kept: %v", ann.State(first), ann.Kept(first))
	}
	second := ann.send("follow-up")
	w.run(100 * time.Millisecond)
	if deps := ann.InOutbox(second).Deps; !slices.Contains(deps, first) || ann.State(second) != engine.StateSaved {
		t.Errorf("the next message is %v, and cites %v without %v", ann.State(second), deps, first)
	}
}

// A folder of the last release has the keepers' receipts, and no list of confirmed messages.
func TestReceiptsInAnOlderFolderConfirm(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := farBehind(w)
	ids := []wire.ID{ann.confirmAhead("one"), ann.confirmAhead("two")}
	settings := ann.Settings()
	settings.Confirmed = nil
	must(0, folder.SaveSettings(ann.phone.disk, settings))
	ann.phone.cutOff = true
	ann = ann.restart()
	for _, id := range ids {
		if ann.State(id) != engine.StateConfirmed || !ann.Kept(id) {
			t.Errorf("its state is %v, and it is kept: %v", ann.State(id), ann.Kept(id))
		}
	}
}

// The settings are newer than the outbox here, as they may be after damage. The new message has the lost one's height.
func TestAStoredConfirmationVouchesForNoOtherMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := farBehind(w)
	older := ann.phone.disk.Clone()
	lost := ann.confirmAhead("lost")
	stored := ann.Settings()
	ann.phone.disk, ann.phone.cutOff = older, true
	ann = ann.restart()
	ann.phone.Sleep(w.now)
	id := ann.send("another")
	w.run(time.Second)
	settings := ann.Settings()
	settings.Confirmed, settings.Fleet.Kept = stored.Confirmed, stored.Fleet.Kept
	must(0, folder.SaveSettings(ann.phone.disk, settings))
	if ann = ann.restart(); id.Height != lost.Height || ann.State(id) != engine.StateSaved {
		t.Errorf("%v is %v, by the receipts for %v", id, ann.State(id), lost)
	}
}

func TestAnEarlyConfirmationOutlastsTheFleetsLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := farBehind(w)
	id := ann.confirmAhead("hello")
	w.sleep(ann, bob)
	for _, k := range w.keepers {
		k.wipe()
	}
	w.run(8 * time.Second)
	for _, k := range w.keepers {
		k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
	}
	w.run(3 * time.Second)
	ann.blink()
	if ann = ann.restart(); ann.Kept(id) || ann.State(id) != engine.StateConfirmed {
		t.Errorf("its state is %v, and it is kept: %v", ann.State(id), ann.Kept(id))
	}
	w.hold = nil
	must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
	w.within(10*time.Second, "the keeping", func() bool { return ann.Kept(id) && w.holders(1, id) >= 2 })
}

// They are more than the outbox holds, both in number and in bytes.
func TestConfirmedMessagesDoNotFillTheOutbox(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ batches, count, size int }{{22, 500, 10}, {30, 10, 60_000}} {
		w := newWorld(t)
		ann, _ := farBehind(w)
		ann.phone.Wake(w.now)
		for range c.batches {
			var last wire.ID
			for i := range c.count {
				last = ann.send(fmt.Sprintf("%*d", c.size, i))
			}
			w.within(time.Minute, "the confirmation", func() bool { return ann.State(last) == engine.StateConfirmed })
		}
	}
}

func TestALeaverNeedNotCatchUpForItsConfirmedMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := farBehind(w)
	ann.confirmAhead("goodbye")
	ann.Depart(w.now)
	w.within(10*time.Second, "the departure", func() bool { return len(ann.phone.Channels()) == 0 })
}

func TestAMessageAfterADiscardFollowsOneThatWasConfirmedEarly(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := farBehind(w)
	id := ann.confirmAhead("question")
	ann.phone.Leave(w.now, ann.ID(), func(err error) { must(0, err) })
	w.run(time.Second)
	if follows := ann.phone.join(1).Settings().Follows; !slices.Contains(follows, id) {
		t.Errorf("its next message would follow %v, without %v", follows, id)
	}
}

func TestALostOutboxCountsNoConfirmedMessageAsLost(t *testing.T) {
	t.Parallel()
	for _, unconfirmed := range []bool{false, true} {
		w := newWorld(t)
		ann, _ := farBehind(w)
		ann.confirmAhead("one")
		ann.confirmAhead("two")
		if ann.phone.cutOff = true; unconfirmed {
			ann.send("three")
		}
		w.run(time.Second)
		ann = ann.restart() // which empties the journal
		for _, name := range []string{"outbox", "spare"} {
			must(0, ann.phone.disk.Remove(path.Join("log", ann.ID().String(), name)))
		}
		must(0, ann.phone.disk.SyncDir(path.Join("log", ann.ID().String())))
		for start := range 2 {
			ann = ann.restart()
			if w.run(time.Second); (ann.Status().Counters.OutboxLost > 0) != unconfirmed || ann.Status().Recovering == "" {
				s := ann.Status()
				t.Errorf("with an unconfirmed one: %v, start %d counts %d as lost, and is recovering: %q", unconfirmed, start, s.Counters.OutboxLost, s.Recovering)
			}
		}
	}
}

// Nothing slows this catch-up, so the receipts must not wait behind it.
func TestAMessageThatWasWrittenAsleepIsKeptBeforeTheCatchUpEnds(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, _ := farBehind(w)
	w.hold = nil
	id := ann.send("hello")
	w.run(time.Second)
	ann.phone.Wake(w.now)
	w.within(5*time.Second, "the receipts", func() bool { return ann.Kept(id) })
	if ann.Had(id) {
		t.Error("it was kept only once the log had it")
	}
	w.within(time.Second, "the confirmation", func() bool { return ann.State(id) == engine.StateConfirmed })
}
