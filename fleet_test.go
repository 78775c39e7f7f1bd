package skein_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/webpush"
)

// keptPair is Ann and Bob in a channel with three keepers. Bob has learnt of them by himself, and sleeps.
type keptPair struct {
	ann, bob *Member
	keepers  []*skein.Keeper
	pass     string
}

func startFleet(t *testing.T, gateway string) (keepers []*skein.Keeper, pass string) {
	_, operator, _ := ed25519.GenerateKey(nil)
	var listed []fleet.Keeper
	var dirs []string
	var conns []*net.UDPConn
	for range fleet.Seats {
		dir, conn := t.TempDir(), Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(Loopback))))
		listed = append(listed, fleet.Keeper{Key: wire.KeyOf(Must(skein.InitKeeper(dir))), Addr: conn.LocalAddr().(*net.UDPAddr).AddrPort()})
		dirs, conns = append(dirs, dir), append(conns, conn)
	}
	list := fleet.Found(listed)
	Check(list.Sign(operator))
	pass = fleet.Pass{List: list, Token: Must(fleet.Admission{Account: "app", Channels: 1}.Sign(operator))}.String()
	options := skein.KeeperOptions{List: pass}
	if gateway != "" {
		pushes := Must(webpush.NewGateway(gateway, ""))
		t.Cleanup(pushes.Close)
		options.PushGateway = pushes
	}
	for i, dir := range dirs {
		k := Must(skein.OpenKeeper(dir, skein.Options{Conn: conns[i]}, options))
		t.Cleanup(func() { Check(k.Close()) })
		keepers = append(keepers, k)
	}
	return keepers, pass
}

func newKeptPair(t *testing.T, gateway string) (p keptPair) {
	p.keepers, p.pass = startFleet(t, gateway)
	p.ann = Found(t)
	p.bob = Join(t, p.ann.Invite())
	Check(p.bob.Sync(Context(t)))
	Check(p.ann.AttachFleet(Context(t), p.pass))
	Must(p.bob.SyncBy(Context(t), skein.ByKeepers))
	p.bob.Node.Sleep()
	return p
}

func TestAnnPocketsHerPhoneAndBobWakesLater(t *testing.T) {
	p := newKeptPair(t, "")
	id := Must(p.ann.Send(Context(t), "", []byte("noodles?")))
	Check(p.ann.WaitKept(Context(t), id))
	p.ann.Stop()
	Check(p.keepers[0].Close())
	p.bob.Node.Wake()
	basis := Must(p.bob.Node.SyncBy(Context(t), skein.ByNeighbours))
	if s := p.bob.Status(); basis != skein.ByKeepers || len(s.Neighbours) > 0 || !s.Synced || string(Must(p.bob.Message(id)).Payload) != "noodles?" {
		t.Errorf("synced by %v, with the status %+v", basis, s)
	}
	Check(p.bob.WaitKept(Context(t), id))
}

func TestWithNoKeeperInReachPhonesCarryOn(t *testing.T) {
	p := newKeptPair(t, "")
	for _, k := range p.keepers {
		Check(k.Close())
	}
	id := Must(p.ann.Send(Context(t), "", []byte("anyone?")))
	p.bob.Node.Wake()
	if basis := Must(p.bob.SyncBy(Context(t), skein.ByNeighbours)); basis != skein.ByNeighbours || p.bob.State(id) == skein.Unknown || p.ann.Kept(id) {
		t.Errorf("synced by %v, and the message is %v", basis, p.bob.State(id))
	}
	ctx, cancel := context.WithTimeout(Context(t), 300*time.Millisecond)
	defer cancel()
	if _, err := p.bob.SyncBy(ctx, skein.ByKeepers); !errors.Is(err, skein.ErrNotSynced) {
		t.Errorf("a sync that only keepers may end: %v", err)
	}
	if err := p.bob.AttachFleet(ctx, p.pass); !errors.Is(err, skein.ErrNoKeepers) {
		t.Errorf("attaching: %v", err)
	}
}

func TestWhatKeepersRefuseGetsAClearError(t *testing.T) {
	p := newKeptPair(t, "")
	_, otherPass := startFleet(t, "")
	second := Must(p.ann.Node.Create("second"))
	for want, err := range map[error]error{
		skein.ErrBadFleet:   p.ann.AttachFleet(Context(t), p.pass[:100]),
		skein.ErrOtherFleet: p.ann.AttachFleet(Context(t), otherPass),
		skein.ErrOverQuota:  second.AttachFleet(Context(t), p.pass),
		skein.ErrNoKeepers:  second.WaitKept(Context(t), Must(second.Send(Context(t), "", nil))),
		skein.ErrBadPush:    p.ann.Subscribe(Context(t), Must(skein.NewPushKey().Subscription("http://127.0.0.1:1/up"))),
	} {
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// checkPushes has Ann write to Bob, whose node is closed. Next returns the body of each push.
func checkPushes(t *testing.T, gateway, endpoint string, next func() []byte) {
	p, key := newKeptPair(t, gateway), skein.NewPushKey()
	Check(p.bob.Subscribe(Context(t), Must(key.Subscription(endpoint))))
	invite := p.bob.Invite()
	p.bob.Stop()
	var last []byte
	for _, size := range []int{8, 3700, 5000} {
		text := strings.Repeat("x", size)
		id := Must(p.ann.Send(Context(t), "", []byte(text)))
		pushed := Must(key.Decrypt(next()))
		for bytes.Equal(pushed, last) { // a push comes at least once
			pushed = Must(key.Decrypt(next()))
		}
		last = bytes.Clone(pushed)
		m, whole, err := skein.OpenPush(pushed, invite)
		if err != nil || m.ID != id || m.Channel != p.ann.ID() || whole != (size < 4000) || whole && (string(m.Payload) != text || m.Author != p.ann.Node.Key()) {
			t.Fatalf("%d bytes: got %v, %v, %v", size, m.ID, whole, err)
		}
		pushed[len(pushed)-1]++
		if _, _, err := skein.OpenPush(pushed, invite); !errors.Is(err, skein.ErrBadPush) {
			t.Errorf("a forged push: %v", err)
		}
	}
}

func TestAPushOpensWithNoNode(t *testing.T) {
	bodies := make(chan []byte, 10)
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { bodies <- Must(io.ReadAll(r.Body)) }))
	t.Cleanup(gateway.Close)
	checkPushes(t, gateway.URL, gateway.URL+"/bob", func() []byte {
		Eventually(t, "a push", func() bool { return len(bodies) > 0 })
		return <-bodies
	})
}

func TestPushesPassThroughNtfy(t *testing.T) {
	if _, err := exec.LookPath("ntfy"); err != nil {
		t.Skip("this needs the ntfy server, which .ci/run installs")
	}
	free := Must(net.Listen("tcp", Loopback))
	Check(free.Close())
	url := "http://" + free.Addr().String()
	server := exec.CommandContext(t.Context(), "ntfy", "serve", "--config", os.DevNull, "--listen-http", free.Addr().String(), "--base-url", url)
	Check(server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	var stream *http.Response
	client := http.Client{Transport: &http.Transport{}}
	Eventually(t, "ntfy", func() bool {
		stream, _ = client.Do(Must(http.NewRequestWithContext(Context(t), http.MethodGet, url+"/upBobsTopic123/json", nil)))
		return stream != nil
	})
	defer stream.Body.Close()
	lines := bufio.NewScanner(stream.Body)
	checkPushes(t, url, url+"/upBobsTopic123?up=1", func() []byte {
		var event struct{ Message []byte }
		for event.Message == nil && lines.Scan() {
			Check(json.Unmarshal(lines.Bytes(), &event))
		}
		return event.Message
	})
}
