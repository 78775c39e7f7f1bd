package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// absences are the ways in which a keeper can be away. Each returns what brings it back.
var absences = map[string]func(*node) (back func()){
	"down": func(k *node) func() {
		k.Node = nil
		return k.start
	},
	"frozen": func(k *node) func() {
		frozen := k.Node
		k.Node = nil
		return func() { k.Node = frozen }
	},
	"cut off from its siblings": func(k *node) func() {
		k.w.drop(k.withSibling)
		return func() { k.w.hold = nil }
	},
}

// drop loses the packets that pass a test.
func (w *world) drop(test func(packet) bool) {
	w.hold = func(p packet) bool {
		w.held = nil
		return test(p)
	}
}

func (n *node) withSibling(p packet) bool {
	ends := func(k *node) bool { return p.from == k.addr || p.to == k.addr }
	return ends(n) && slices.ContainsFunc(n.w.keepers, func(other *node) bool { return other != n && ends(other) })
}

// crowd gives the fleet so many further channels that a channel waits seconds for its turn to link.
func (w *world) crowd() {
	token := w.pass(fleet.Admission{Account: "others"}).Token
	for room := range 200 {
		_ = w.keepers[0].keeper.AdmitTicket(fleet.Ticket{Secret: wire.Secret{0, byte(room)}.With(wire.Sealed), Token: token})
	}
	w.run(2 * time.Second)
}

func TestAReturningKeeperDoesNotTrimByALimitThatWasLifted(t *testing.T) {
	t.Parallel()
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.change(func(l *fleet.List) { l.Policy.RetainAge = 30 * time.Second })
			ann, k, old := w.attached(1), w.keepers[1], w.list
			id := ann.keep(strings.Repeat("a", 20_000))
			ann.phone.Node = nil
			w.run(2 * time.Second)
			back := leave(k)
			w.change(func(l *fleet.List) { l.Policy.RetainAge = 0 })
			w.run(time.Minute)
			w.list, k.cutOff = old, true
			back()
			w.run(10 * time.Second)
			k.cutOff = false
			if w.within(5*time.Second, "the return", k.ready); k.Channel(ann.ID()).Bundle(id) == nil {
				t.Error("it is ready without the message")
			}
		})
	}
}

func TestAReturningKeeperGivesABannedMemberNothing(t *testing.T) {
	t.Parallel()
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newOwnedWorld(t)
			spammer, k := w.sleeper(), w.keepers[0]
			back := leave(k)
			k.cutOff = true
			w.setRole(spammer.phone.Key(), record.None)
			secret := w.mod.Bundle(w.mod.keep("secret"))
			w.mod.phone.Node = nil
			w.run(5 * time.Second)
			back()
			k.cutOff = false
			w.drop(func(p packet) bool { return k.withSibling(p) || p.from == spammer.phone.addr && p.to != k.addr })
			w.run(time.Second)
			k.Channel(spammer.ID()).TakeFromSibling(wire.Key{}, [][]byte{secret.Raw})
			spammer.phone.Wake(w.now)
			if w.run(40 * time.Second); !k.Channel(spammer.ID()).Had(secret.ID) || spammer.Holds(secret.ID) || len(w.taken) > 0 {
				t.Errorf("the banned member has it: %v, and the pushes are %v", spammer.Holds(secret.ID), w.taken)
			}
		})
	}
}

func TestAThawedKeeperPushesNoRedactedText(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, spammer := w.sleeper().phone.addr.String(), w.enter(w.newNode())
	k := w.keepers[w.list.Index(w.list.Seats(spammer.ID())[0].Key)]
	w.outcomes[bob] = push.Later
	foul := spammer.keep("foul")
	w.run(time.Second)
	thaw := absences["frozen"](k)
	w.redact(spammer.Bundle(foul))
	w.run(15 * time.Second)
	clear(w.outcomes)
	thaw()
	fair := w.mod.keep("fair")
	if w.run(10 * time.Second); !slices.Equal(slices.Compact(w.taken[bob]), []wire.ID{fair}) {
		t.Errorf("%v is redacted, and the pushes are %v", foul, w.taken)
	}
}

func TestAKeeperThatIsReadyHasTheRecordsAndSubscriptionsOnDisk(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, spammer := w.sleeper(), w.sleeper()
	posts := make([]wire.PostID, record.MaxList)
	for i := range posts {
		posts[i] = wire.PostID{byte(i), byte(i >> 8)}
	}
	w.mod.Moderate(w.now, nil, func(s policy.Signer) ([]record.Draft, error) { return s.Redact(posts, nil) }, func(err error) { must(0, err) })
	w.setRole(spammer.phone.Key(), record.None)
	w.change(func(l *fleet.List) { l.Policy.RetainAge = 10 * time.Second })
	w.run(time.Minute)
	w.mod.phone.Sleep(w.now)
	w.crowd()
	for _, k := range w.keepers {
		k.wipe()
		w.within(10*time.Second, "the refill", k.ready)
		w.run(2 * step)
		k.start()
		for tier := range record.Tiers {
			if got, want := must(k.Channel(bob.ID()).Policy()).Standing(tier), must(w.mod.Policy()).Standing(tier); !slices.Equal(got, want) {
				t.Fatalf("it was ready with %d of the %d records of tier %d", len(got), len(want), tier)
			}
		}
		w.within(10*time.Second, "the start", k.ready)
	}
	w.mod.phone.Wake(w.now)
	id := w.mod.keep("news")
	w.within(5*time.Second, "the push", func() bool { return slices.Contains(w.taken[bob.phone.addr.String()], id) })
}

func TestARollbackBesideALostFolderIsReported(t *testing.T) {
	t.Parallel()
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ann, rolled, wiped, absent := w.attached(1), w.keepers[0], w.keepers[1], w.keepers[2]
			w.run(time.Second)
			snapshot, back := rolled.disk.Clone(), leave(absent)
			absent.cutOff = true
			ann.keep("the meeting is off")
			ann.phone.Node = nil
			w.run(5 * time.Second)
			rolled.disk, absent.cutOff = snapshot, false
			rolled.start()
			wiped.wipe()
			back()
			if w.run(10 * time.Second); wiped.keeper.Status(w.now).Stuck == 0 || rolled.ready() {
				t.Errorf("the status is %+v", wiped.keeper.Status(w.now))
			}
		})
	}
}

func TestARestartBesideARefillIsNoLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.attached(1).keep("hello")
	w.keepers[0].Node = nil
	w.keepers[1].wipe()
	w.run(time.Minute)
	w.keepers[0].start()
	w.within(5*time.Second, "the refill", func() bool { return w.keepers[1].ready() && w.holders(1, id) == 3 })
}

func TestAKeeperThatCannotStoreTheListIsFenced(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	w.keepers[2].disk.SetFull(true)
	w.change(func(l *fleet.List) { l.Policy.Revoked = []string{"gone"} })
	if w.run(10 * time.Second); w.keepers[2].keeper.List().Number != 1 {
		t.Fatal("it has stored the list")
	}
	w.keepers[1].start()
	ann.keep("hello")
}

func TestStuckKeepersServeAnOwnedChannelOnceTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	id := w.mod.keep("news")
	w.run(time.Second)
	w.mod.phone.Node = nil
	w.keepers[0].start()
	w.keepers[1].wipe()
	w.keepers[2].wipe()
	w.run(5 * time.Second)
	for _, k := range w.keepers {
		if c := k.Channel(bob.ID()); c != nil && c.Hosted().Serves(bob.phone.Key()) {
			t.Error("a keeper serves although a ban may have been lost")
		}
		k.keeper.Serve(w.now, w.list.Fleet, replica.AcceptLossRequest())
	}
	bob.phone.Wake(w.now)
	w.within(10*time.Second, "the message", func() bool { return bob.Had(id) })
}

func TestAKeeperWhoseClockHasStoodStillDoesNotTrustItsLease(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	k := w.keepers[0]
	serves := func() bool { return k.Channel(w.mod.ID()).Hosted().Serves(w.mod.phone.Key()) }
	k.skew = time.Minute
	if k.NoticeSleep(w.now); serves() {
		t.Fatal("it serves by what it knew a minute ago")
	}
	w.within(time.Second, "the service", serves)
}

func TestAChangeOfIntroducersOutlastsEveryDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, introducer := w.attached(1), w.newNode().addr
	w.run(5 * time.Second)
	must(0, ann.SetIntroducers(w.now, []string{introducer.String()}))
	w.run(2 * time.Second)
	ann.phone.Sleep(w.now)
	for _, k := range w.keepers {
		k.wipe()
		w.within(5*time.Second, "the refill", k.ready)
		if got := must(folder.PeekSettings(k.disk, ann.ID())).Introducers; !slices.Contains(got, introducer) {
			t.Fatalf("it is ready with the introducers %v", got)
		}
		w.run(2 * step)
	}
}

func TestAKeeperThatKnowsOfWhatItLacksIsNoWitness(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, rolled, wiped, full := w.attached(1), w.keepers[0], w.keepers[1], w.keepers[2]
	w.run(time.Second)
	snapshot := rolled.disk.Clone()
	w.drop(func(p packet) bool { return p.from == ann.phone.addr && p.to == full.addr })
	full.disk.SetFull(true)
	ann.keep("the meeting is off")
	ann.phone.Node = nil
	w.run(5 * time.Second)
	rolled.disk = snapshot
	rolled.start()
	wiped.wipe()
	if w.run(5 * time.Second); wiped.keeper.Status(w.now).Stuck != 1 {
		t.Errorf("the status is %+v", wiped.keeper.Status(w.now))
	}
}

func TestAKeeperThatCannotStoreABanStillServesTheOthers(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	spammer, k := w.sleeper(), w.keepers[0]
	k.disk.SetFull(true)
	w.setRole(spammer.phone.Key(), record.None)
	w.run(10 * time.Second)
	if hosted := k.Channel(w.mod.ID()).Hosted(); !hosted.Serves(w.mod.phone.Key()) || hosted.Serves(spammer.phone.Key()) {
		t.Errorf("it serves the moderator: %v", hosted.Serves(w.mod.phone.Key()))
	}
}

func TestAListenerHearsOnOnceTheKeepersHaveFoundEachOtherAgain(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	w.mod.phone.Sleep(w.now)
	bob := w.enter(w.newNode())
	w.run(time.Minute)
	w.drop(func(p packet) bool { return w.keepers[0].withSibling(p) || w.keepers[1].withSibling(p) })
	w.run(2 * time.Minute)
	w.drop(func(p packet) bool { return p.from == w.mod.phone.addr && p.to == bob.phone.addr })
	w.mod.phone.Wake(w.now)
	id := w.mod.keep("news")
	w.within(5*time.Second, "the message", func() bool { return bob.Had(id) })
}
