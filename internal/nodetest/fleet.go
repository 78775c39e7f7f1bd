package nodetest

import (
	"crypto/ed25519"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/webpush"
)

// Fleet is keepers that run until the test ends.
type Fleet struct {
	Keepers []*skein.Keeper
	Dirs    []string
	// Pass admits one channel.
	Pass string
}

// StartFleet starts three, which push to the gateway at a URL unless that is empty.
func StartFleet(t testing.TB, gateway string) Fleet { return StartFleetOf(t, fleet.Seats, 0, gateway) }

// StartFleetOf is StartFleet for any number of keepers, with an uplink of so many Mbit/s.
func StartFleetOf(t testing.TB, keepers int, mbit uint, gateway string) (f Fleet) {
	_, operator, err := ed25519.GenerateKey(nil)
	Check(err)
	var listed []fleet.Keeper
	var conns []*udp.Socket // which a keeper splits into several fronts
	for range keepers {
		dir, conn := t.TempDir(), Must(udp.Listen(net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback))))
		listed = append(listed, fleet.Keeper{Key: wire.KeyOf(Must(skein.InitKeeper(dir))), Addr: netip.MustParseAddrPort(conn.LocalAddr().String())})
		f.Dirs, conns = append(f.Dirs, dir), append(conns, conn)
	}
	list := fleet.Found(listed)
	Check(list.Sign(operator))
	f.Pass = fleet.Pass{List: list, Token: Must(fleet.Admission{Account: "app", Channels: 1}.Sign(operator))}.String()
	options := skein.KeeperOptions{List: f.Pass, UplinkMbit: mbit}
	if gateway != "" {
		pushes := Must(webpush.NewGateway(gateway, ""))
		t.Cleanup(pushes.Close)
		options.PushGateway = pushes
	}
	for i, dir := range f.Dirs {
		k := Must(skein.OpenKeeper(dir, skein.Options{Conn: conns[i]}, options))
		t.Cleanup(func() { Check(k.Close()) })
		f.Keepers = append(f.Keepers, k)
	}
	return f
}

// StartGateway starts a push gateway. Next waits for the body of a push to any endpoint.
func StartGateway(t testing.TB) (url string, next func() []byte) {
	bodies := make(chan []byte, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			bodies <- body
		}
		w.WriteHeader(http.StatusCreated)
	}))
	t.Cleanup(server.Close)
	return server.URL, func() []byte {
		Eventually(t, "a push", func() bool { return len(bodies) > 0 })
		return <-bodies
	}
}

// KeptPair is Ann and Bob in a channel with a fleet. Bob has learnt of it by himself, and sleeps.
type KeptPair struct {
	Fleet
	Ann, Bob *Member
}

// NewKeptPair passes gateway to StartFleet.
func NewKeptPair(t testing.TB, gateway string) KeptPair {
	p := KeptPair{Fleet: StartFleet(t, gateway), Ann: Found(t)}
	p.Bob = Join(t, p.Ann.Invite())
	Check(p.Bob.Sync(Context(t)))
	Check(p.Ann.AttachFleet(Context(t), p.Pass))
	Must(p.Bob.SyncBy(Context(t), skein.ByKeepers))
	p.Bob.Node.Sleep()
	return p
}

// TimeWakes times wake, which is to wake a phone, sync it and put it to sleep. Ann has one message kept before each.
func (p KeptPair) TimeWakes(b *testing.B, wake func()) {
	for b.Loop() {
		b.StopTimer()
		Check(p.Ann.WaitKept(b.Context(), p.Ann.Say("news")))
		b.StartTimer()
		wake()
	}
}
