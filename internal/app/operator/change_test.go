package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// site is a keeper's folder and socket.
type site struct {
	fleet.Keeper
	dir  string
	conn *net.UDPConn
}

func newSite(t *testing.T) site {
	s := site{dir: t.TempDir(), conn: Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	s.Key, s.Addr = wire.KeyOf(Must(skein.InitKeeper(s.dir))), wire.Unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort())
	return s
}

func (s site) start(t *testing.T, list *fleet.List) *skein.Keeper {
	k := Must(skein.OpenKeeper(s.dir, skein.Options{Conn: s.conn}, skein.KeeperOptions{List: fleet.Pass{List: list}.String()}))
	t.Cleanup(func() { Check(k.Close()) })
	return k
}

func TestKeptMessageOutlastsTheReplacementOfEveryKeeper(t *testing.T) {
	ctx, key := Context(t), ed25519.NewKeyFromSeed(make([]byte, 32))
	sites := []site{newSite(t), newSite(t), newSite(t)}
	first := fleet.Found([]fleet.Keeper{sites[0].Keeper, sites[1].Keeper, sites[2].Keeper})
	Check(first.Sign(key))
	keepers := []*skein.Keeper{sites[0].start(t, first), sites[1].start(t, first), sites[2].start(t, first)}
	invite := skein.NewInvite("test")
	ann := Join(t, invite)
	Check(ann.AttachFleet(ctx, fleet.Pass{List: first, Token: Must(fleet.Admission{Account: "app"}.Sign(key))}.String()))
	id := Must(ann.Send(ctx, "", []byte("hello")))
	Check(ann.WaitKept(ctx, id))
	ann.Stop()

	list := first
	for i, old := range keepers {
		successor, next := newSite(t), list.Next()
		Check(errors.Join(next.Replace(sites[i].Key, successor.Keeper), next.Sign(key), old.Close()))
		if i == 0 && !errors.Is(CheckChange(ctx, key, list, next), ErrRisky) {
			t.Error("seats may go to a keeper that is not running")
		}
		successor.start(t, list)
		Eventually(t, "the change to be safe", func() bool { return CheckChange(ctx, key, list, next) == nil })
		Check(Publish(ctx, key, list, next, func(string) {}))
		list = next
	}
	Eventually(t, "an old folder to be refused", func() bool {
		err := CheckChange(ctx, key, first, list)
		return err != nil && !errors.Is(err, ErrRisky)
	})

	bob := Join(t, invite)
	Check(bob.AttachFleet(ctx, fleet.Pass{List: list}.String()))
	Must(bob.SyncBy(ctx, skein.ByKeepers))
	if m, err := bob.Message(id); err != nil || string(m.Payload) != "hello" {
		t.Errorf("%q, %v", m.Payload, err)
	}
}

// running is a fleet of three whose seats are filled.
type running struct {
	key     ed25519.PrivateKey
	list    *fleet.List
	keepers []*skein.Keeper
}

func startFleet(t *testing.T) running {
	sites := []site{newSite(t), newSite(t), newSite(t)}
	f := running{key: ed25519.NewKeyFromSeed(make([]byte, 32)), list: fleet.Found([]fleet.Keeper{sites[0].Keeper, sites[1].Keeper, sites[2].Keeper})}
	Check(f.list.Sign(f.key))
	for _, s := range sites {
		f.keepers = append(f.keepers, s.start(t, f.list))
	}
	Check(Publish(Context(t), f.key, f.list, f.list, func(string) {}))
	return f
}

func (f running) next(edit func(*fleet.List)) *fleet.List {
	next := f.list.Next()
	edit(next)
	Check(next.Sign(f.key))
	return next
}

// wantNoEffect checks that a change is refused, and is not called in effect if it is forced.
func (f running) wantNoEffect(t *testing.T, next *fleet.List) {
	t.Helper()
	if CheckChange(Context(t), f.key, f.list, next) == nil {
		t.Error("the change is allowed")
	}
	ctx, cancel := context.WithTimeout(Context(t), 3*patience)
	defer cancel()
	if Publish(ctx, f.key, f.list, next, func(string) {}) == nil {
		t.Error("the change is called in effect")
	}
}

func revoking(account string) func(*fleet.List) {
	return func(l *fleet.List) { l.Policy.Revoked = append(l.Policy.Revoked, account) }
}

func TestASecondListOfOneNumberIsNotInEffect(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	inForce, other := f.next(revoking("a")), f.next(revoking("b"))
	Check(Publish(Context(t), f.key, f.list, inForce, func(string) {}))
	f.wantNoEffect(t, other)
	f.list = other
	if err := CheckChange(Context(t), f.key, other, f.next(revoking("c"))); err == nil || errors.Is(err, ErrRisky) {
		t.Errorf("a change that builds on it gives %v", err)
	}
}

func TestAMoveToASilentAddressIsNotInEffect(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.wantNoEffect(t, f.next(func(l *fleet.List) { l.Keepers[0].Addr = newSite(t).Addr }))
}

func TestAChangeThatOneKeeperHearsIsNotInEffect(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	Check(errors.Join(f.keepers[0].Close(), f.keepers[1].Close()))
	f.wantNoEffect(t, f.next(revoking("a")))
}

func TestAKeeperCanMoveWhileTheOthersAreSilent(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	Check(errors.Join(f.keepers[1].Close(), f.keepers[2].Close()))
	before := *f.list
	before.Keepers = append([]fleet.Keeper{{Key: f.list.Keepers[0].Key, Addr: newSite(t).Addr}}, f.list.Keepers[1:]...)
	next := f.next(func(*fleet.List) {})
	Check(CheckChange(Context(t), f.key, &before, next))
	Check(Publish(Context(t), f.key, &before, next, func(string) {}))
}

func TestAnOldFolderAsksThePresentKeepers(t *testing.T) {
	t.Parallel()
	f, successor := startFleet(t), newSite(t)
	successor.start(t, f.list)
	next := f.next(func(l *fleet.List) { Check(l.Replace(l.Keepers[2].Key, successor.Keeper)) })
	Check(Publish(Context(t), f.key, f.list, next, func(string) {}))
	_, reports, err := AskAll(Context(t), f.key, f.list, replica.AcceptLossRequest())
	if err != nil || reports[2].Addr != successor.Addr || !reports[2].answered() {
		t.Errorf("%+v, %v", reports, err)
	}
}

func TestAChangeWaitsForTheSeatsOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	next := f.next(revoking("a"))
	Check(Publish(Context(t), f.key, f.list, next, func(string) {}))
	reports := make([]Report, 3)
	for i := range reports {
		reports[i] = Report{Status: &replica.Status{List: next.Number, Unfilled: i % 2, Filling: i % 2}, List: next}
	}
	if unsettled(f.list, next, reports) == "" {
		t.Error("it is in effect while a seat is unfilled")
	}
}

func TestAMoveThatTheSiblingsCannotFollowIsNotInEffect(t *testing.T) {
	present := fleet.Found([]fleet.Keeper{{Key: wire.Key{1}}, {Key: wire.Key{2}}, {Key: wire.Key{3}}})
	next := present.Next()
	next.Keepers[1].Addr = newSite(t).Addr
	reports := make([]Report, 3)
	for i := range reports {
		reports[i] = Report{Status: &replica.Status{List: next.Number, Waiting: i % 2}, List: next}
	}
	if unsettled(present, next, reports) == "" {
		t.Error("it is in effect while the moved keeper waits")
	}
}

func TestALossIsAcceptedOnlyByAllKeepersThatRun(t *testing.T) {
	list := fleet.Found([]fleet.Keeper{{Key: wire.Key{1}}, {Key: wire.Key{2}}, {Key: wire.Key{3}}})
	third := list.Keepers[2].Key.String()
	for name, c := range map[string]struct {
		statuses [3]*replica.Status
		accepted bool
	}{
		"nobody answers":       {},
		"one is still stuck":   {statuses: [3]*replica.Status{{}, {}, {Stuck: 1}}},
		"one has not heard it": {statuses: [3]*replica.Status{{}, {}, nil}},
		"one is down":          {[3]*replica.Status{{Silent: []string{third}}, {}, nil}, true},
	} {
		var reports []Report
		for i, k := range list.Keepers {
			reports = append(reports, Report{Key: k.Key.String(), Status: c.statuses[i], List: list})
		}
		if err := CheckAccepted(reports); (err == nil) != c.accepted {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAChangeFailsWhileItsSeatsStayStuck(t *testing.T) {
	t.Parallel()
	f, successors := startFleet(t), []site{newSite(t), newSite(t)}
	next := f.next(func(l *fleet.List) {
		for i, successor := range successors {
			Check(l.Replace(l.Keepers[i].Key, successor.Keeper))
			successor.start(t, f.list)
		}
	})
	if err := Publish(Context(t), f.key, f.list, next, func(string) {}); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it ends with %v", err)
	}
}
