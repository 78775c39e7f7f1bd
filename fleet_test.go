package skein_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func BenchmarkWake(b *testing.B) {
	p := NewKeptPair(b, "")
	p.TimeWakes(b, func() {
		p.Bob.Node.Wake()
		Must(p.Bob.Node.SyncBy(b.Context(), skein.ByKeepers))
		p.Bob.Node.Sleep()
	})
}

func TestAnnPocketsHerPhoneAndBobWakesLater(t *testing.T) {
	p := NewKeptPair(t, "")
	id := Must(p.Ann.Send(Context(t), "", []byte("noodles?")))
	Check(p.Ann.WaitKept(Context(t), id))
	p.Ann.Stop()
	Check(p.Keepers[0].Close())
	p.Bob.Node.Wake()
	basis := Must(p.Bob.Node.SyncBy(Context(t), skein.ByNeighbours))
	if s := p.Bob.Status(); basis != skein.ByKeepers || len(s.Neighbours) > 0 || !s.Synced || string(Must(p.Bob.Message(id)).Payload) != "noodles?" {
		t.Errorf("synced by %v, with the status %+v", basis, s)
	}
	Check(p.Bob.WaitKept(Context(t), id))
}

func TestAnInviteFromASleeperLeadsToTheKeepers(t *testing.T) {
	p := NewKeptPair(t, "")
	id, inv := p.Ann.Say("noodles?"), p.Bob.Invite()
	Check(p.Ann.WaitKept(Context(t), id))
	p.Ann.Stop()
	cat := Join(t, inv)
	Eventually(t, "the message", func() bool { return cat.State(id) != skein.Unknown })
}

func TestWithNoKeeperInReachPhonesCarryOn(t *testing.T) {
	p := NewKeptPair(t, "")
	for _, k := range p.Keepers {
		Check(k.Close())
	}
	id := Must(p.Ann.Send(Context(t), "", []byte("anyone?")))
	p.Bob.Node.Wake()
	if basis := Must(p.Bob.SyncBy(Context(t), skein.ByNeighbours)); basis != skein.ByNeighbours || p.Bob.State(id) == skein.Unknown || p.Ann.Kept(id) {
		t.Errorf("synced by %v, and the message is %v", basis, p.Bob.State(id))
	}
	ctx, cancel := context.WithTimeout(Context(t), 300*time.Millisecond)
	defer cancel()
	if _, err := p.Bob.SyncBy(ctx, skein.ByKeepers); !errors.Is(err, skein.ErrNotSynced) {
		t.Errorf("a sync that only keepers may end: %v", err)
	}
	if err := p.Bob.AttachFleet(ctx, p.Pass); !errors.Is(err, skein.ErrNoKeepers) {
		t.Errorf("attaching: %v", err)
	}
}

func TestWhatKeepersRefuseGetsAClearError(t *testing.T) {
	p := NewKeptPair(t, "")
	otherPass := StartFleet(t, "").Pass
	second := Must(p.Ann.Node.Create("second"))
	for want, err := range map[error]error{
		skein.ErrBadFleet:   p.Ann.AttachFleet(Context(t), p.Pass[:100]),
		skein.ErrOtherFleet: p.Ann.AttachFleet(Context(t), otherPass),
		skein.ErrOverQuota:  second.AttachFleet(Context(t), p.Pass),
		skein.ErrNoKeepers:  second.WaitKept(Context(t), Must(second.Send(Context(t), "", nil))),
		skein.ErrBadPush:    p.Ann.Subscribe(Context(t), Must(skein.NewPushKey().Subscription("http://127.0.0.1:1/up"))),
	} {
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// checkPushes has Ann write to Bob, whose node is closed. Next returns the body of each push.
func checkPushes(t *testing.T, gateway, endpoint string, next func() []byte) {
	p, key := NewKeptPair(t, gateway), skein.NewPushKey()
	Check(p.Bob.Subscribe(Context(t), Must(key.Subscription(endpoint))))
	invite := p.Bob.Invite()
	p.Bob.Stop()
	var last []byte
	for _, size := range []int{8, 3700, 5000} {
		text := strings.Repeat("x", size)
		id := Must(p.Ann.Send(Context(t), "", []byte(text)))
		pushed := Must(key.Decrypt(next()))
		for bytes.Equal(pushed, last) { // a push comes at least once
			pushed = Must(key.Decrypt(next()))
		}
		last = bytes.Clone(pushed)
		m, whole, err := skein.OpenPush(pushed, invite)
		if err != nil || m.ID != id || m.Channel != p.Ann.ID() || whole != (size < 4000) || whole && (string(m.Payload) != text || m.Author != p.Ann.Node.Key()) {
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

func TestANewcomersFirstCallsWaitUntilItKnowsTheKeepers(t *testing.T) {
	const gateway = "http://127.0.0.1:1"
	p := NewKeptPair(t, gateway)
	Check(Join(t, p.Ann.Invite()).Subscribe(Context(t), Must(skein.NewPushKey().Subscription(gateway+"/cat"))))
	dan := Join(t, p.Ann.Invite())
	Check(dan.WaitKept(Context(t), Must(dan.Send(Context(t), "", []byte("hello")))))

	invite := p.Ann.Invite()
	p.Ann.Stop()
	for _, k := range p.Keepers {
		Check(k.Close())
	}
	eve := Join(t, invite)
	id := Must(eve.Send(Context(t), "", []byte("anyone?")))
	ctx, cancel := context.WithTimeout(Context(t), 100*time.Millisecond)
	defer cancel()
	if err := eve.WaitKept(ctx, id); !errors.Is(err, skein.ErrNoKeepers) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with no keeper in reach: %v", err)
	}
}
