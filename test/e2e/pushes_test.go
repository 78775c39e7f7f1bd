// Pushes and mentions reach a sleeping phone.

package e2e_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestMentionsAreMarkedBoundedAndFitTheLargestPayload(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	bob, cat := Join(t, ann.Invite()), Join(t, ann.Invite())
	most := []skein.Key{bob.Node.Key(), ann.Node.Key()}
	for i := len(most); i < skein.MaxMentions; i++ {
		most = append(most, skein.Key{byte(i)})
	}
	if _, err := ann.SendDraft(Context(t), skein.Draft{Mentions: append(slices.Clone(most), cat.Node.Key())}); !errors.Is(err, skein.ErrTooLarge) {
		t.Errorf("one mention too many: %v", err)
	}
	draft := skein.Draft{Key: "once", Payload: []byte(strings.Repeat("x", skein.MaxPayload)), Mentions: most}
	id := Must(ann.SendDraft(Context(t), draft)).ID
	if retry := Must(ann.SendDraft(Context(t), draft)); retry.ID != id || !retry.AlreadySent {
		t.Errorf("the retry gives %+v", retry)
	}
	for member, want := range map[*Member]bool{ann: false, bob: true, cat: false} {
		Eventually(t, "the message", func() bool { return len(wholeLog(member)) == 1 })
		if m := wholeLog(member)[0]; m.Mentioned != want || len(m.Payload) != skein.MaxPayload {
			t.Errorf("Mentioned is %v with %d bytes, and should be %v", m.Mentioned, len(m.Payload), want)
		}
	}
}

func TestEveryMentionIsPushedThroughAKeepersDeath(t *testing.T) {
	t.Parallel()
	for lost := range 3 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			gateway, next := StartGateway(t)
			p, key := NewKeptPair(t, gateway), skein.NewPushKey()
			Check(p.Bob.SubscribeToMentions(Context(t), Must(key.Subscription(gateway+"/bob"))))
			owed := map[skein.ID]bool{}
			for i := range 6 {
				if owed[p.Ann.Mention("@bob", p.Bob)] = true; i == 2 {
					Check(p.Keepers[lost].Close())
				}
				p.Ann.Say("later")
			}
			for pushed := map[skein.ID]bool{}; !maps.Equal(pushed, owed); {
				m, whole, err := p.Bob.Node.OpenPush(Must(key.Decrypt(next())))
				if Check(err); !whole || !m.Mentioned || !owed[m.ID] {
					t.Fatalf("pushed %+v", m)
				}
				pushed[m.ID] = true
			}
		})
	}
}

func TestEndingASubscriptionNeedsNoGateway(t *testing.T) {
	t.Parallel()
	if err := NewKeptPair(t, "").Ann.Subscribe(Context(t), skein.Subscription{}); err != nil {
		t.Error(err)
	}
}

func TestAReplyNeverOvertakesThePushThatItAnswers(t *testing.T) {
	t.Parallel()
	ctx, key := Context(t), skein.NewPushKey()
	gateway, next := StartGateway(t)
	p := NewKeptPair(t, gateway)
	p.Bob.Node.Wake()
	Check(p.Bob.Subscribe(ctx, Must(key.Subscription(gateway+"/bob"))))
	p.Bob.Node.Sleep()
	question := p.Ann.Say("lunch?")
	if m, whole, err := p.Bob.Node.OpenPush(Must(key.Decrypt(next()))); err != nil || !whole || m.ID != question {
		t.Fatalf("the push opens as %+v, %v, %v", m, whole, err)
	}
	Check(p.Bob.Pause())
	p.Bob.Stop()
	p.Bob.Restart()
	for _, answers := range [][]skein.ID{nil, {question}} {
		_, err := p.Bob.Send(ctx, "reply", []byte("yes"), answers...)
		wantRefusal(t, "a reply before the question is in the log", err, skein.ErrBusy)
	}
	Check(p.Bob.Wake())
	Must(p.Bob.Send(ctx, "reply", []byte("yes")))
	if got := Texts(p.Bob.Hear(2)); !slices.Equal(got, []string{"lunch?", "yes"}) {
		t.Errorf("Bob reads %q", got)
	}
}

func TestAReplyToAPushOnAFullDiskSaysThatItIsFull(t *testing.T) {
	t.Parallel()
	ctx, key, folder := Context(t), skein.NewPushKey(), memdisk.New()
	gateway, next := StartGateway(t)
	p := NewKeptPair(t, gateway)
	node := Open(t, "", rig.With(skein.Options{}, rig.Hooks{FS: folder}))
	cat := Must(node.Join(p.Ann.Invite()))
	Must(cat.SyncBy(ctx, skein.ByKeepers))
	Check(cat.Subscribe(ctx, Must(key.Subscription(gateway+"/cat"))))
	node.Sleep()
	p.Ann.Say("lunch?")
	text := Must(key.Decrypt(next()))
	folder.SetFull(true)
	_, _, err := node.OpenPush(text)
	Check(err)
	node.Wake()
	if _, err := cat.Send(ctx, "reply", []byte("yes")); !errors.Is(err, skein.ErrFull) || errors.Is(err, skein.ErrBusy) {
		t.Errorf("the reply fails with %v", err)
	}
	folder.SetFull(false)
	Eventually(t, "the question", func() bool { return cat.End().Index == 1 && cat.Status().DiskError == "" })
	Must(cat.Send(ctx, "reply", []byte("yes")))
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

func TestAPushThatComesAfterItsRedactionHasNoText(t *testing.T) {
	t.Parallel()
	ctx, key, ann := Context(t), skein.NewPushKey(), FoundOwned(t)
	gateway, next := StartGateway(t)
	Check(ann.AttachFleet(ctx, StartFleet(t, gateway).Pass))
	bob := Join(t, ann.Invite())
	Check(bob.Subscribe(ctx, Must(key.Subscription(gateway+"/bob"))))
	bob.Node.Sleep()
	sent := Must(ann.Submit(ctx, "", []byte("an address")))
	text := Must(key.Decrypt(next()))
	Check(ann.Admin().Redact(ctx, sent.Post))
	bob.Node.Wake()
	awaitShown(t, []string{"(erased)"}, bob)
	if m, _, err := bob.Node.OpenPush(text); err != nil || !m.Erased || m.Payload != nil {
		t.Errorf("the push opens as %+v, %v", m, err)
	}
}
