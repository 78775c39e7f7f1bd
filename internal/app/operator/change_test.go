package operator

import (
	"crypto/ed25519"
	"errors"
	"net"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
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
		heir, next := newSite(t), list.Next()
		Check(errors.Join(next.Replace(sites[i].Key, heir.Keeper), next.Sign(key), old.Close()))
		if i == 0 && !errors.Is(CheckChange(ctx, key, list, next), ErrRisky) {
			t.Error("seats may go to a keeper that is not running")
		}
		heir.start(t, list)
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
