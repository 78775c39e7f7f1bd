package keeper_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/unmet"
)

// rival starts a second fleet, whose key is lower than the world's.
func (w *world) rival() (fleet.Pass, ed25519.PrivateKey) {
	key := operator
	for seed := byte(100); bytes.Compare(key[32:], operator[32:]) >= 0; seed++ {
		key = ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, 32))
	}
	own := w.list
	defer func() { w.list = own }()
	w.list = fleet.Found([]fleet.Keeper{w.newKeeper().listed(), w.newKeeper().listed(), w.newKeeper().listed()})
	must(0, w.list.Sign(key))
	for _, k := range w.keepers[fleet.Seats:] {
		k.start()
	}
	w.run(time.Second)
	return fleet.Pass{List: w.list, Token: must(fleet.Admission{Account: "rival"}.Sign(key))}, key
}

// force hands the keepers a ticket as a client does that checks nothing. It returns the last one's refusal.
func (n *node) force(ticket fleet.Ticket) (refusal fleet.Refusal) {
	const kindTicket = 5
	raw, channel, proof, emptyGift := ticket.Append(nil), ticket.Secret.Channel(), make([]byte, 16), make([]byte, 9)
	request := slices.Concat([]byte{kindTicket}, channel[:], proof, binary.AppendUvarint(nil, uint64(len(raw))), raw, emptyGift)
	for _, k := range n.w.keepers[:fleet.Seats] {
		n.Call(&session.Call{To: session.Server(k.listed()), Request: request, Done: func(_ mono.Time, answer []byte) { refusal = fleet.Refusal(answer[0]) }})
	}
	n.Tick(n.w.now)
	n.w.run(time.Second)
	return refusal
}

func (m member) fleetKey() (key wire.Key) {
	if m.Fleet() != nil {
		key = m.Fleet().Fleet
	}
	return key
}

// restartWith starts the phone again with a list in its settings, as if an earlier version had taken that.
func (m member) restartWith(list *fleet.List) member {
	settings := m.Settings()
	settings.Fleet.List = list.Raw
	must(0, folder.SaveSettings(m.phone.disk, settings))
	return m.restart()
}

func (m member) restart() member {
	m.phone.start()
	return member{m.phone.Channel(m.ID()), m.phone}
}

func TestAMembersKeyIsNoFleet(t *testing.T) {
	t.Parallel()
	for _, roles := range [][]record.Role{nil, {record.None, record.Reader}} {
		w := newOwnedWorld(t)
		pass, key := w.rival()
		phone := w.newNode()
		phone.key = key
		eve := w.enter(phone)
		for _, role := range roles {
			w.setRole(pass.List.Fleet, role)
		}
		eve = eve.restartWith(pass.List)
		if w.run(30 * time.Second); w.mod.fleetKey() != w.list.Fleet || eve.fleetKey() != w.list.Fleet {
			t.Errorf("after the roles %v, a member goes by her fleet", roles)
		}
	}
}

func TestOnlyAModeratorHandsInAPass(t *testing.T) {
	t.Parallel()
	for role, want := range map[record.Role]error{record.None: fleet.Barred, record.Writer: policy.ErrForbidden} {
		w := newOwnedWorld(t)
		sam, pass := w.enter(w.newNode()), w.pass(fleet.Admission{Account: "sam"})
		w.setRole(sam.phone.Key(), role)
		if err := sam.attach(pass); !errors.Is(err, want) {
			t.Errorf("with the role %v the member says %v", role, err)
		}
		if refusal := sam.phone.force(fleet.Ticket{Secret: w.ownership.Secret().Link(), Token: pass.Token, Owner: w.ownership.Owner}); refusal != fleet.Barred {
			t.Errorf("with the role %v the keepers say %d", role, refusal)
		}
	}
}

func TestARefusedFleetGetsNoRole(t *testing.T) {
	t.Parallel()
	w := newUnattachedWorld(t)
	other, _ := w.rival()
	if err := w.mod.attach(w.pass(fleet.Admission{Account: "app", Expires: w.wall().Add(-time.Hour)})); !errors.Is(err, fleet.Expired) || w.mod.MayServe(w.list.Fleet) {
		t.Errorf("an expired pass gives %v, or a role", err)
	}
	must(0, w.mod.attach(w.pass(fleet.Admission{Account: "app"})))
	if err := w.mod.attach(other); !errors.Is(err, engine.ErrOtherFleet) || w.mod.MayServe(other.List.Fleet) {
		t.Errorf("a second fleet gets %v, or a role", err)
	}
}

func TestKeepersThatWereToldAnotherOwnerGetNoRole(t *testing.T) {
	t.Parallel()
	w := newUnattachedWorld(t)
	eve, pass := w.newNode(), w.pass(fleet.Admission{Account: "app"})
	eve.start()
	_ = eve.force(fleet.Ticket{Secret: w.ownership.Secret().Link(), Token: pass.Token, Owner: eve.Key()})
	w.setRole(w.list.Fleet, record.Reader)
	err := w.mod.attach(pass)
	if !errors.Is(err, fleet.Barred) || w.mod.Visits() {
		t.Errorf("the attach gives %v", err)
	}
	unmet.Bound(t, err == nil, "a moderator should be able to attach a fleet that was told another owner, and gets: %v", err)
}

func TestAFleetWithAnUnmarkedGrantIsKept(t *testing.T) {
	t.Parallel()
	w := newUnattachedWorld(t)
	w.mod.Moderate(w.now, nil, func(s policy.Signer) ([]record.Draft, error) { return s.Grant(w.list.Fleet, record.Reader) }, func(err error) { must(0, err) })
	_ = w.mod.phone.force(fleet.Ticket{Secret: w.ownership.Secret().Link(), Token: w.pass(fleet.Admission{Account: "app"}).Token, Owner: w.ownership.Owner})
	w.mod = w.mod.restartWith(w.list)
	w.run(15 * time.Second)
	id := w.mod.keep("welcome")
	if bob := w.enter(w.newNode()); bob.fleetKey() != w.list.Fleet || !bob.Had(id) {
		t.Error("a newcomer lacks the fleet or the message")
	}
}

func TestABannedFleetKeepsNothingUntilItIsLetBackIn(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	bob := w.sleeper()
	w.setRole(w.list.Fleet, record.None)
	w.mod.phone.Sleep(w.now)
	bob.phone.Wake(w.now)
	id := bob.send("after the ban")
	if w.run(15 * time.Second); w.mod.Visits() || bob.Visits() || w.keepers[0].Channel(bob.ID()).Holds(id) {
		t.Fatalf("the moderator visits: %v, Bob does: %v, or a keeper has his message", w.mod.Visits(), bob.Visits())
	}
	w.mod.phone.Wake(w.now)
	must(0, w.mod.attach(w.pass(fleet.Admission{Account: "app"})))
	w.within(2*time.Minute, "the keeping", func() bool { return bob.Kept(id) })
}

func TestANewcomerAttachesOnlyTheFleetThatItsInviteMeans(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.attached(1).phone.Sleep(w.now)
	other, _ := w.rival()
	bob := member{phone: w.newNode()}
	bob.phone.start()
	bob.phone.Sleep(w.now)
	replaced := []fleet.Keeper{{Key: wire.Key{1}, Addr: w.keepers[0].addr}}
	bob.phone.Join(w.now, engine.Settings{Secret: secret(1), Invited: true, Keepers: replaced}, func(c *engine.Channel, err error) { bob.Channel = must(c, err) })
	w.run(time.Second)
	if err := bob.attach(other); !errors.Is(err, engine.ErrOtherFleet) || w.keepers[fleet.Seats].Channel(bob.ID()) != nil {
		t.Errorf("another fleet gets the channel, or the error is %v", err)
	}
	if err := bob.attach(w.pass(fleet.Admission{Account: "app"})); err != nil {
		t.Error(err)
	}
}

func TestKeepersThatHaveLostTheChannelTellTheirClients(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	w.run(15 * time.Second)
	ann.phone.Sleep(w.now)
	other, _ := w.rival()
	bob := w.join(1)
	must(0, bob.attach(other))
	settings := bob.Settings()
	settings.Members = []netip.AddrPort{w.keepers[0].addr, w.keepers[1].addr}
	bob.phone.Join(w.now, settings, func(c *engine.Channel, err error) { must(c, err) })
	w.run(10 * time.Second)
	bob.phone.Sleep(w.now)
	ann.phone.Wake(w.now)
	w.within(2*time.Second, "the news", func() bool { return ann.fleetKey() == other.List.Fleet })
}

func TestAModeratorWhoseInviteNamesABannedFleetAttachesAnother(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	other, _ := w.rival()
	w.setRole(w.list.Fleet, record.None)
	bob := w.neighbour()
	settings := bob.Settings()
	settings.Keepers = w.list.Keepers
	bob.phone.Join(w.now, settings, func(c *engine.Channel, err error) { must(c, err) })
	appoint := func(s policy.Signer) ([]record.Draft, error) { return s.Grant(bob.phone.Key(), record.Moderator) }
	w.mod.Moderate(w.now, ed25519.NewKeyFromSeed(slices.Repeat([]byte{200}, 32)), appoint, func(err error) { must(0, err) })
	w.run(2 * time.Second)
	if err := bob.attach(other); err != nil {
		t.Fatal(err)
	}
	w.mod.keep("with the new fleet")
}

func TestASyncOutlastsAChangeOfFleet(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	other, _ := w.rival()
	for range 10 {
		w.mod.callIn()
	}
	w.mod.phone.Wake(w.now)
	w.mod.phone.cutOff = true
	ticket := w.mod.Sync(w.now)
	w.setRole(w.list.Fleet, record.None)
	w.mod.phone.cutOff = false
	must(0, w.mod.attach(other))
	w.within(10*time.Second, "the Sync", func() bool { return w.mod.SyncedByKeepers(ticket) })
}

func TestAFleetThatWasOutOfReachIsToldOfItsBan(t *testing.T) {
	t.Parallel()
	w := newOwnedWorld(t)
	other, _ := w.rival()
	w.mod.phone.Sleep(w.now)
	w.setRole(w.list.Fleet, record.None)
	must(0, w.mod.attach(other))
	w.run(time.Minute)
	w.hold = func(p packet) bool { // no link carries the ban
		if !session.Owns(p.data) {
			clear(p.data)
		}
		return false
	}
	w.mod = w.mod.restart()
	w.within(time.Second, "the ban", func() bool { return must(w.keepers[0].Channel(w.mod.ID()).Policy()).Bars(w.list.Fleet) })
	w.within(time.Second, "the end of the notice", func() bool { return w.mod.Settings().Ousted.List == nil })
}
