package httpapi

import (
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

// caller returns a function that makes a request, checks its status, and returns who has synced and the body. $ stands for the channel's path.
func caller(t testing.TB, m *Member) func(status int, method, path, body string) string {
	server := httptest.NewServer(New(m.Node, "sesame", slog.New(slog.DiscardHandler)))
	t.Cleanup(server.Close)
	return func(status int, method, path, body string) string {
		t.Helper()
		request := Must(http.NewRequest(method, server.URL+strings.Replace(path, "$", "/v1/channels/"+m.ID().String(), 1), strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer sesame")
		response := Must(server.Client().Do(request))
		defer response.Body.Close()
		answer := string(Must(io.ReadAll(response.Body)))
		if response.StatusCode != status {
			t.Errorf("%s %s with %q: %d %s", method, path, body, response.StatusCode, answer)
		}
		return response.Header.Get("Skein-Synced-By") + answer
	}
}

func TestSubscribeAndOpenAPush(t *testing.T) {
	gateway, nextPush := StartGateway(t)
	p, key := NewKeptPair(t, gateway), skein.NewPushKey()
	bob, s, text := caller(t, p.Bob), Must(key.Subscription("")), base64.RawURLEncoding.EncodeToString
	subscription := func(endpoint string, publicKey []byte) string {
		return fmt.Sprintf(`{"endpoint": %q, "p256dh": %q, "auth": %q}`, endpoint, text(publicKey), text(s.Auth))
	}
	bob(204, "POST", "/v1/node/wake", "")
	for _, bad := range []string{"{}", subscription("http://127.0.0.1:1/elsewhere", s.PublicKey), subscription(gateway+"/bob", s.Auth)} {
		bob(400, "PUT", "$/subscription", bad)
	}
	bob(204, "PUT", "$/subscription", subscription(gateway+"/bob", s.PublicKey))
	bob(204, "POST", "/v1/node/sleep", "")

	id := p.Ann.Say("noodles?").String()
	push := string(Must(key.Decrypt(nextPush())))
	if opened := bob(200, "POST", "/v1/push", push); !strings.Contains(opened, id) || !strings.Contains(opened, text([]byte("noodles?"))) {
		t.Errorf("Bob's node opens it as %s", opened)
	}
	if opened := caller(t, Found(t))(200, "POST", "/v1/push", push); !strings.Contains(opened, id) || strings.Contains(opened, "message") {
		t.Errorf("a node outside the channel opens it as %s", opened)
	}
	bob(400, "POST", "/v1/push", push[:len(push)-1])
	bob(413, "POST", "/v1/push", strings.Repeat("x", 5000))

	bob(204, "POST", "$/wake", "")
	if by := bob(204, "POST", "$/sync", ""); by != "keepers" || !strings.Contains(bob(200, "GET", "$/messages/"+id+"?wait=60&until=kept", ""), `"kept":true`) {
		t.Errorf("synced by %q, or the message is not kept", by)
	}
	bob(204, "PUT", "$/subscription", `{"endpoint": ""}`)
	bob(204, "PUT", "$/subscription", `{"endpoint": "", "all_devices": true}`)
	bob(400, "PUT", "$/subscription", `{"endpoint": "`+gateway+`/bob", "all_devices": true}`)
}

func BenchmarkWake(b *testing.B) {
	p := NewKeptPair(b, "")
	bob := caller(b, p.Bob)
	p.TimeWakes(b, func() {
		for _, call := range []string{"wake", "sync?by=keepers", "sleep"} {
			bob(204, "POST", "/v1/node/"+call, "")
		}
	})
}

// After a rejoin a node knows its earlier messages by their keys, also while its log lacks them.
func TestAKeptMessageThatTheLogLacksIsCalledKept(t *testing.T) {
	p, ctx := NewKeptPair(t, ""), Context(t)
	p.Bob.Node.Wake()
	id, invite := Must(p.Bob.Send(ctx, "key", []byte("hello"))), p.Ann.Invite()
	Check(p.Bob.WaitKept(ctx, id))
	Check(p.Bob.Node.Discard(p.Bob.ID()))
	p.Bob.Channel = Must(p.Bob.Node.Join(invite, skein.Retain(50_000, 0)))
	Eventually(t, "the recovery", func() bool { _, err := p.Bob.Send(ctx, "another key", []byte("again")); return err == nil })
	Check(p.Bob.WaitKept(ctx, id))
	p.Ann.Keep(slices.Repeat([]string{strings.Repeat("x", 50_000)}, 4)...)
	Eventually(t, "the trimming", func() bool { _, err := p.Bob.Message(id); return err != nil })
	if got := caller(t, p.Bob)(200, "GET", "$/messages/"+id.String()+"?wait=5&until=kept", ""); !strings.Contains(got, `"kept":true`) {
		t.Errorf("the reply is %s", got)
	}
}
