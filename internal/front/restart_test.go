package front_test

import (
	"net"
	"net/netip"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/dialin"
	"kestrel.example/skein/internal/net/udp"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// startUnlimitedFleet is StartFleet with a pass for any number of channels.
func startUnlimitedFleet(t *testing.T) (f Fleet) {
	t.Helper()
	operator := newKey()
	var listed []fleet.Keeper
	var conns []*udp.Socket
	for range fleet.Seats {
		dir, conn := t.TempDir(), Must(udp.Listen(net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback))))
		listed = append(listed, fleet.Keeper{Key: wire.KeyOf(Must(skein.InitKeeper(dir))), Addr: netip.MustParseAddrPort(conn.LocalAddr().String())})
		f.Dirs, conns = append(f.Dirs, dir), append(conns, conn)
	}
	list := fleet.Found(listed)
	Check(list.Sign(operator))
	f.Pass = fleet.Pass{List: list, Token: Must(fleet.Admission{Account: "app"}.Sign(operator))}.String()
	for i, dir := range f.Dirs {
		k := Must(skein.OpenKeeper(dir, skein.Options{Conn: conns[i]}, skein.KeeperOptions{List: f.Pass}))
		t.Cleanup(func() { Check(k.Close()) })
		f.Keepers = append(f.Keepers, k)
	}
	return f
}

// attachMany returns a client for each of so many new channels. They share one session with each keeper.
func attachMany(t *testing.T, f Fleet, count int) (phones []*phone) {
	t.Helper()
	key, pass := newKey(), Must(fleet.ParsePass(f.Pass))
	client, list, token := Must(dialin.Open(key)), pass.List, pass.Token
	t.Cleanup(func() { Check(client.Close()) })
	attachers := map[*rpc.QuorumCall]bool{}
	for range count {
		secret := invite.New("").Secret.Link()
		config := rpc.Config{Secret: secret, Self: wire.KeyOf(key), Sessions: client.Endpoint, Touch: func() {}}
		attachers[rpc.Attach(client.Now(), config, list, fleet.Ticket{Secret: secret, Token: token}, nil)] = true
		phones = append(phones, &phone{client, Context(t), key, secret, list.Keepers})
	}
	Check(client.Await(Context(t), func() bool {
		for a := range attachers {
			if Must(a.Tick(client.Now())) != nil {
				delete(attachers, a)
			}
		}
		return len(attachers) == 0
	}))
	return phones
}

func TestAKeeperWithManyChannelsServesAndStoresWhileItOpensThem(t *testing.T) {
	const channels, written = 256, 20
	f := startUnlimitedFleet(t)
	phones, firsts := attachMany(t, f, channels), map[*phone]wire.ID{}
	for _, v := range phones[:written] {
		b := wire.NewSolo(v.secret.Channel(), v.key, wire.Nonce{1}, nil, []byte("before"))
		v.deposit(0, b)
		firsts[v] = b.ID
	}
	Eventually(t, "all channels", func() bool {
		status, _ := f.Keepers[0].Status()
		return status.Channels == channels && status.Behind == 0
	})
	k := f.Keepers[0]
	for range 2 { // the first of these is closed while it opens them
		Check(k.Close())
		k = Must(skein.OpenKeeper(f.Dirs[0], skein.Options{}, skein.KeeperOptions{}))
	}
	t.Cleanup(func() { Check(k.Close()) })
	phones[0].HangUp(phones[0].Now())
	for _, v := range phones[:written] {
		v.deposit(0, wire.NewSolo(v.secret.Channel(), v.key, wire.Nonce{1}, []wire.ID{firsts[v]}, []byte("after")))
		if top, refusal := v.look(0); top != firsts[v].Height+1 {
			t.Errorf("a look shows the height %d, with the refusal %d", top, refusal)
		}
	}
	Eventually(t, "readiness", func() bool {
		status, _ := k.Status()
		return status.Ready == fleet.Shards && status.Channels == channels && status.Broken == 0
	})
}
