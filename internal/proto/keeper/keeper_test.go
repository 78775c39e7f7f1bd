package keeper_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/keeper"
)

func TestAdmission(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.Revoked = []string{"gone"} })
	one := w.pass(fleet.Admission{Account: "one", Channels: 1})
	for room, c := range []struct {
		pass fleet.Pass
		want error
	}{
		{fleet.Pass{List: w.list}, fleet.BadToken},
		{fleet.Pass{List: w.list, Token: must(fleet.Admission{Account: "own"}.Sign(w.keepers[0].key))}, fleet.BadToken},
		{w.pass(fleet.Admission{Account: "late", Expires: w.wall().Add(-time.Minute)}), fleet.Expired},
		{w.pass(fleet.Admission{Account: "gone"}), fleet.Revoked},
		{one, nil},
		{one, fleet.TooManyChannels},
	} {
		if err := w.join(byte(room)).attach(c.pass); !errors.Is(err, c.want) {
			t.Errorf("pass %d: %v, not %v", room, err, c.want)
		}
	}
	if err := w.join(4).attach(fleet.Pass{List: w.list}); err != nil {
		t.Errorf("a channel that is kept needs no token: %v", err)
	}
	w.keepers[0].start()
	if used := w.keepers[0].keeper.Status(w.now).Accounts; len(used) != 1 || used["one"].Channels != 1 {
		t.Errorf("after a restart: %v", used)
	}
}

func TestFullQuotaRefusesByEveryWayAndLosesNothing(t *testing.T) {
	t.Parallel()
	for name, raise := range map[string]func(*world, member){
		"by the list": func(w *world, _ member) { w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 0 }) },
		"by a pass":   func(w *world, ann member) { must(0, ann.attach(w.pass(fleet.Admission{Account: "large"}))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, admission := newWorld(t), fleet.Admission{Account: "small"}
			if name == "by a pass" {
				admission.Bytes = 50_000
			} else {
				w.change(func(l *fleet.List) { l.Policy.ChannelBytes = 50_000 })
			}
			ann := w.join(1)
			must(0, ann.attach(w.pass(admission)))
			first := ann.keep(strings.Repeat("a", 60_000))
			w.run(2 * time.Second)
			second := ann.send("over")
			if w.run(20 * time.Second); w.holders(1, second) > 0 || !errors.Is(ann.FleetRefusal(), fleet.Full) {
				t.Fatalf("%d keepers have it, and the author is told: %v", w.holders(1, second), ann.FleetRefusal())
			}
			w.keepers[1].wipe()
			w.within(5*time.Second, "the refill", func() bool { return w.keepers[1].ready() && w.holders(1, first) == 3 })
			raise(w, ann)
			w.within(time.Minute, "the keeping", func() bool { return ann.Kept(second) })
		})
	}
}

func TestChannelThatWasAdmittedByTwoReachesTheThird(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.keepers[2].Node = nil
	ann := w.attached(1)
	id := ann.keep("hello")
	ann.phone.Node = nil
	w.keepers[2].start()
	if w.within(2*time.Second, "the refill", w.keepers[2].ready); w.holders(1, id) != 3 {
		t.Error("it is ready without the message")
	}
}

func TestKeepersTakeTheHistoryOfALastLeaver(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.join(1)
	id := ann.send("before the fleet")
	must(0, ann.attach(w.pass(fleet.Admission{Account: "app"})))
	ann.Depart(w.now)
	w.within(10*time.Second, "the departure", func() bool { return len(ann.phone.Channels()) == 0 })
	bob := w.attached(1)
	w.within(5*time.Second, "the history", func() bool { return bob.Holds(id) })
}

func TestDrainedKeeperDeletesItsCopyAndForwardsPhones(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, old := w.attached(1), w.keepers
	id := ann.keep("hello")
	ann.phone.Sleep(w.now)
	for _, k := range old {
		successor := w.newKeeper()
		successor.start()
		w.change(func(l *fleet.List) { l.Add(successor.listed()) })
		w.within(5*time.Second, "the addition", successor.ready)
		w.change(func(l *fleet.List) { must(0, l.Drain(k.Key())) })
		w.run(3 * time.Second)
		w.within(10*time.Second, "the drain", func() bool { return k.keeper.Status(w.now).Channels == 0 })
	}
	ann.phone.Wake(w.now)
	if ann.keep("under the first list"); w.holders(1, id) != 3 {
		t.Errorf("%d keepers have the first message", w.holders(1, id))
	}
}

func TestWipedKeeperRefillsWhatRetentionHasLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.change(func(l *fleet.List) { l.Policy.RetainBytes = 100_000 })
	ann := w.attached(1)
	var ids []wire.ID
	for range 100 {
		ids = append(ids, ann.keep(strings.Repeat("a", 10_000)))
	}
	ann.phone.Node = nil
	w.within(time.Minute, "the trimming", func() bool { return w.holders(1, ids[50]) == 0 })
	w.keepers[0].wipe()
	if w.within(time.Minute, "the refill", w.keepers[0].ready); w.holders(1, ids[99]) != 3 {
		t.Error("it is ready without the last message")
	}
}

func TestFolderOfAPhoneOrOfAnotherFleetIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	other := fleet.Found(w.list.Keepers)
	must(0, other.Sign(w.keepers[0].key))
	for _, n := range []*node{w.join(1).phone, w.keepers[0]} {
		if _, err := keeper.Start(w.now, n.Node, keeper.Config{FS: n.disk, Wall: w.wall, List: other}); !errors.Is(err, fleet.ErrInvalid) {
			t.Error(err)
		}
	}
}

func TestRecoveryDoesNotWaitForAReplacedKeeper(t *testing.T) {
	t.Parallel()
	for _, runsOn := range []bool{false, true} {
		w := newWorld(t)
		ann, old := w.attached(1), w.keepers[1]
		w.run(5 * time.Second)
		backup := ann.phone.disk.Clone()
		settings := must(folder.PeekSettings(backup, ann.ID()))
		settings.Restored = true
		must(0, folder.SaveSettings(backup, settings))
		id := ann.keep("after the backup")
		if ann.phone.Node = nil; !runsOn {
			old.Node = nil
		}
		successor := w.newKeeper()
		successor.start()
		w.change(func(l *fleet.List) { must(0, l.Replace(old.listed().Key, successor.listed())) })
		if w.run(10 * time.Second); runsOn && len(old.Channels()) > 0 {
			t.Error("the replaced keeper still has the channel")
		}
		old.Node, ann.phone.disk = nil, backup
		ann.phone.start()
		restored := ann.phone.Channel(ann.ID())
		w.within(2*time.Minute, "the recovery", func() bool { return restored.Recovering() == "" && restored.Holds(id) })
	}
}

func TestSiblingsLinkOnlyInAChannelThatHasAPhone(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_ = w.keepers[0].keeper.AdmitTicket(fleet.Ticket{Secret: secret(1), Token: w.pass(fleet.Admission{Account: "app"}).Token})
	links := func() int { return len(w.keepers[1].Channel(secret(1).Channel()).Status().Neighbours) }
	if w.run(time.Minute); links() != 0 {
		t.Errorf("%d links with no phone", links())
	}
	w.attached(1)
	w.within(5*time.Second, "links to the phone and both siblings", func() bool { return links() == 3 })
	if w.keepers[1].Channel(secret(1).Channel()).Settings().Joining {
		t.Error("it would give up what is missing, like a newcomer")
	}
}

func TestAKeeperThatHandsOnManyChannelsTakesNewOnesMeanwhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	token := w.pass(fleet.Admission{Account: "app"}).Token
	for room := range 1000 {
		_ = w.keepers[0].keeper.AdmitTicket(fleet.Ticket{Secret: wire.Secret{0, byte(room), byte(room >> 8)}.With(wire.Sealed), Token: token})
	}
	w.run(5 * time.Second)
	successor := w.newKeeper()
	successor.start()
	w.change(func(l *fleet.List) { l.Add(successor.listed()) })
	for room := range byte(30) {
		m, began := w.join(1+room), w.now
		if must(0, m.attach(w.pass(fleet.Admission{Account: "app"}))); w.now.Sub(began) > 500*time.Millisecond {
			t.Errorf("an attachment took %v", w.now.Sub(began))
		}
		m.phone.Node = nil
	}
	w.run(10 * time.Second)
	w.change(func(l *fleet.List) { must(0, l.Drain(successor.Key())) })
	w.within(time.Minute, "the drain", func() bool {
		if slices.ContainsFunc(w.keepers[0].Channels(), func(c *engine.Channel) bool { return c.Recovering() != "" }) {
			t.Fatal("a keeper recovers in a channel that it has had before")
		}
		return len(successor.Channels()) == 0
	})
}

func TestAChannelMovesToItsSecondPassOnceTheFirstIsRevoked(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	must(0, ann.attach(w.pass(fleet.Admission{Account: "new", Channels: 1, Expires: w.wall().Add(time.Minute)})))
	w.run(2 * time.Minute)
	w.change(func(l *fleet.List) { l.Policy.Revoked = []string{"app"} })
	ann.keep("before a restart")
	for _, k := range w.keepers {
		k.start()
	}
	ann.keep("after it")
}

func TestKeepersThatHaveRefilledStillNameHistoryThatHasExpired(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	w.run(15 * time.Second)
	bob.phone.Sleep(w.now)
	ann.keep("older news")
	id := ann.keep("old news")
	ann.phone.Sleep(w.now)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = 10 * time.Second })
	w.run(time.Minute)
	for _, k := range slices.Repeat(w.keepers, 2) {
		k.wipe()
		w.run(time.Second)
		w.within(5*time.Second, "the refill", k.ready)
	}
	if ann.glance(); slices.ContainsFunc(w.keepers, func(k *node) bool { return k.Channel(ann.ID()).Bundle(id) != nil }) {
		t.Error("a visitor has brought it back")
	}
	bob.phone.Wake(w.now)
	ticket := bob.Sync(w.now)
	w.within(2*time.Minute, "the report", func() bool { return slices.Contains(bob.Status().Missing, id) })
	if bob.SyncedByKeepers(ticket) {
		t.Error("Bob is synced without it")
	}
	must(0, bob.GiveUp(w.now))
	w.within(5*time.Second, "the Sync", func() bool { return bob.SyncedByKeepers(ticket) })
	cat := w.attached(1)
	w.within(time.Minute, "a newcomer's start", func() bool { return cat.Status().Synced })
	later := bob.keep("what did I miss?")
	w.within(5*time.Second, "the next message", func() bool { return cat.Had(later) })
}
