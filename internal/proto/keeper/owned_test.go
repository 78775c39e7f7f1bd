package keeper_test

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/push"
)

// ownedWorld has an owned channel with keepers, whose moderator is awake.
type ownedWorld struct {
	*world
	*gateway
	ownership *record.Ownership
	mod       member
}

func newOwnedWorld(t *testing.T) ownedWorld {
	w := newUnattachedWorld(t)
	w.attach()
	w.mod.keep("welcome")
	return w
}

func newUnattachedWorld(t *testing.T) ownedWorld {
	w := ownedWorld{world: newWorld(t), ownership: &record.Ownership{Seed: [32]byte{1}}}
	w.gateway = &gateway{taken: map[string][]wire.ID{}, outcomes: map[string]push.Outcome{}, clock: &w.now}
	w.world.gateway = w.gateway
	for _, k := range w.keepers {
		k.start()
	}
	phone := w.newNode()
	w.ownership.Found(ed25519.NewKeyFromSeed(slices.Repeat([]byte{200}, 32)), phone.key)
	w.mod = w.enter(phone)
	return w
}

func (w ownedWorld) attach() {
	w.setRole(w.list.Fleet, record.Reader)
	must(0, w.mod.attach(w.pass(fleet.Admission{Account: "app"})))
}

func (w ownedWorld) enter(phone *node) member {
	m, settings := member{phone: phone}, engine.Settings{Secret: w.ownership.Secret(), Owned: w.ownership}
	if w.mod.Channel != nil {
		settings.Members = append(settings.Members, w.keepers[0].addr, w.keepers[1].addr)
	}
	phone.start()
	phone.Join(w.now, settings, func(c *engine.Channel, err error) { m.Channel = must(c, err) })
	w.run(15 * time.Second)
	return m
}

func (w ownedWorld) sleeper() member {
	m := w.enter(w.newNode())
	must(0, m.subscribe(m.phone.addr.String()))
	m.phone.Sleep(w.now)
	return m
}

func (w ownedWorld) setRole(key wire.Key, role record.Role) {
	w.mod.Moderate(w.now, nil, func(s policy.Signer) ([]record.Draft, error) { return s.SetRole(key, role, nil) }, func(err error) { must(0, err) })
	w.run(2 * time.Second)
}

func (w ownedWorld) redact(b *wire.Bundle) {
	h := policy.HeaderOf(&b.Messages[0])
	redact := func(s policy.Signer) ([]record.Draft, error) {
		return s.Redact([]wire.PostID{h.Post}, []policy.Seat{h.Seat})
	}
	w.mod.Moderate(w.now, nil, redact, func(err error) { must(0, err) })
}

// visit wakes the phone, and checks that keepers end its Sync with no link.
func (m member) visit() {
	w := m.phone.w
	w.t.Helper()
	m.phone.Wake(w.now)
	ticket := m.Sync(w.now)
	w.within(200*time.Millisecond, "the Sync", func() bool { return m.SyncedByKeepers(ticket) })
}

func TestAVisitBringsRecordsAndPassesWithNoMesh(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	cat, spammer := w.enter(w.newNode()), w.enter(w.newNode())
	id := cat.keep("from one whom Bob has never heard of")
	w.setRole(spammer.phone.Key(), record.None)
	if bob.visit(); !bob.Had(id) || !must(bob.Policy()).Bars(spammer.phone.Key()) {
		t.Errorf("the Sync has ended without the message or the ban; message: %v", bob.Had(id))
	}
	if w.setRole(cat.phone.Key(), record.None); bob.MayServe(cat.phone.Key()) {
		t.Error("a ban does not reach a visitor that is watching")
	}
	if w.run(5 * time.Second); len(bob.Status().Neighbours) > 0 || !bob.Status().Synced {
		t.Errorf("the status is %+v", bob.Status())
	}
}

func TestABannedSleeperGetsOnlyItsBan(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob, spammer := w.sleeper(), w.sleeper()
	w.setRole(spammer.phone.Key(), record.None)
	id := w.mod.keep("secret")
	spammer.phone.Wake(w.now)
	ticket := spammer.Sync(w.now)
	if w.run(10 * time.Second); spammer.Holds(id) || spammer.SyncedByKeepers(ticket) || spammer.Role() != record.None {
		t.Errorf("it holds the message: %v, is synced: %v, and has the role %v", spammer.Holds(id), spammer.SyncedByKeepers(ticket), spammer.Role())
	}
	if len(w.taken) != 1 || len(w.taken[bob.phone.addr.String()]) != 1 {
		t.Errorf("the pushes are %v", w.taken)
	}
}

func TestABanThatIsSignedAsleepOrOnAVisitReachesTheKeepers(t *testing.T) {
	t.Parallel()
	for _, asleep := range []bool{true, false} {
		w := newOwnedWorld(t)
		bob, spammer := w.sleeper(), w.sleeper()
		if w.mod.phone.Sleep(w.now); !asleep {
			w.mod.visit()
		}
		if w.setRole(spammer.phone.Key(), record.None); asleep {
			w.mod.visit()
		}
		w.mod.phone.Sleep(w.now)
		if bob.visit(); !must(bob.Policy()).Bars(spammer.phone.Key()) {
			t.Errorf("signed asleep: %v, and Bob lacks the ban", asleep)
		}
	}
}

func TestARedactedMessageIsNotPushedAgain(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	reminded, retried, spammer := w.sleeper().phone.addr.String(), w.sleeper().phone.addr.String(), w.enter(w.newNode())
	w.outcomes[retried] = push.Later
	fair := w.mod.keep("fair")
	foul := spammer.keep("foul")
	w.run(3 * time.Second)
	w.redact(spammer.Bundle(foul))
	w.run(time.Second)
	clear(w.outcomes)
	w.run(2 * time.Minute)
	if !slices.Equal(w.taken[reminded][:2], []wire.ID{fair, foul}) || !slices.Equal(slices.Compact(w.taken[reminded][2:]), []wire.ID{fair}) ||
		!slices.Equal(slices.Compact(w.taken[retried]), []wire.ID{fair}) || slices.Contains(w.reminders, foul) {
		t.Errorf("%v is redacted, the pushes are %v, and the reminders %v", foul, w.taken, w.reminders)
	}
}

func TestAClientThatStaysSoonHasAllTheJoins(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	w.mod.phone.Sleep(w.now)
	bob := w.sleeper()
	w.mod.visit()
	w.mod.Stay(w.now)
	w.mod.Sync(w.now)
	w.within(time.Second, "the records", func() bool {
		synced, _ := w.mod.RecordsStatus()
		return synced && w.mod.MayServe(bob.phone.Key())
	})
}

func TestTheInviteOfAnOwnerThatAttachedAsleepLeadsToTheKeepers(t *testing.T) {
	t.Parallel()
	for _, bans := range []int{0, 1500} { // more than one call carries
		w := newUnattachedWorld(t)
		w.mod.phone.Sleep(w.now)
		for i := range bans {
			ban := func(s policy.Signer) ([]record.Draft, error) {
				return s.SetRole(wire.Key{1, byte(i), byte(i >> 8)}, record.None, nil)
			}
			w.mod.Moderate(w.now, nil, ban, func(err error) { must(0, err) })
			w.run(2 * step)
		}
		w.attach()
		w.mod.phone.Node = nil
		for _, k := range w.keepers {
			k.start()
		}
		bob := w.enter(w.newNode())
		if last := (wire.Key{1, byte(bans - 1), byte((bans - 1) >> 8)}); !bob.Status().Synced || bans > 0 && !must(bob.Policy()).Bars(last) {
			t.Errorf("with %d bans, the status is %+v", bans, bob.Status())
		}
	}
}

func TestABannedPhonesSubscriptionIsRefusedByTheOneKeeperThatItReaches(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	spammer := w.sleeper()
	w.setRole(spammer.phone.Key(), record.None)
	w.keepers[0].Node, w.keepers[1].Node = nil, nil
	if err := spammer.subscribe("again"); !errors.Is(err, fleet.Barred) {
		t.Error(err)
	}
}

func TestAPhoneThatKnowsOfItsBanCannotSubscribe(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	spammer := w.enter(w.newNode())
	w.setRole(spammer.phone.Key(), record.None)
	spammer.phone.cutOff = true
	if err := spammer.subscribe("again"); !errors.Is(err, fleet.Barred) {
		t.Error(err)
	}
}

func TestAMutedWriterLearnsThatItsMessageIsVoidBeforeItIsKept(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	w.setRole(bob.phone.Key(), record.Reader)
	id := bob.send("written asleep")
	w.run(time.Second)
	bob.phone.Wake(w.now)
	w.within(time.Second, "the receipts", func() bool { return bob.Kept(id) })
	if !bob.Judge(policy.HeaderOf(&bob.Bundle(id).Messages[0])).Void {
		t.Error("it is kept, and not yet void")
	}
}

func TestAClientGivesTheKeepersAMessageOfOneWhoseJoinTheyMissed(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	for _, k := range w.keepers {
		k.Node = nil
	}
	phone := w.newNode()
	cat := member{phone: phone}
	phone.start()
	settings := engine.Settings{Secret: w.ownership.Secret(), Owned: w.ownership, Members: []netip.AddrPort{w.mod.phone.addr}}
	phone.Join(w.now, settings, func(c *engine.Channel, err error) { cat.Channel = must(c, err) })
	w.run(15 * time.Second)
	id := w.passOn(cat, w.mod, 1)
	w.mod.glance()
	if bob.glance(); !bob.Had(id) {
		t.Error("Bob lacks the message")
	}
}

func TestAnErasedMessageIsFetchedAgainOnceItsRecordsHaveCome(t *testing.T) {
	t.Parallel()
	w, random := newOwnedWorld(t), rand.New(rand.NewPCG(1, 0))
	var sleepers []member
	for range 20 {
		sleepers = append(sleepers, w.sleeper())
	}
	spammer := w.enter(w.newNode())
	w.redact(spammer.Bundle(spammer.keep("foul")))
	w.setRole(spammer.phone.Key(), record.None)
	id := w.mod.keep("sorry about that")
	w.run(time.Minute)
	w.keepers[0].Node = nil
	w.hold = func(packet) bool { return random.IntN(5) > 0 }
	for _, bob := range sleepers {
		bob.phone.Wake(w.now)
		w.within(time.Second, "the message", func() bool { return bob.Had(id) })
		bob.phone.Sleep(w.now)
	}
}

func TestAClientHandsOverItsSecondJoin(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	second := *w.ownership
	second.Seed = [32]byte{2}
	invite := wire.KeyOf(ed25519.NewKeyFromSeed(second.Seed[:]))
	w.mod.Moderate(w.now, nil, func(s policy.Signer) ([]record.Draft, error) { return s.Invite(invite, record.Reader) }, func(err error) { must(0, err) })
	w.run(2 * time.Second)
	second.Grants = must(w.mod.Policy()).Grants(invite)
	readers := w
	readers.ownership = &second
	bob := readers.sleeper()

	bob.phone.Join(w.now, engine.Settings{Secret: w.ownership.Secret(), Owned: w.ownership}, func(c *engine.Channel, err error) { must(c, err) })
	w.run(time.Second)
	bob.visit()
	for i, k := range w.keepers {
		if role, _ := must(k.Channel(bob.ID()).Policy()).Role(bob.phone.Key()); role != record.Writer {
			t.Errorf("at keeper %d Bob has the role %v", i, role)
		}
	}
}
