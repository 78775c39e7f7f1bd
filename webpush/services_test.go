package webpush_test

import (
	"crypto/ecdh"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/webpush"
)

func targetAt(endpoint string) push.Target {
	return push.Target{Endpoint: endpoint, PublicKey: Must(ecdh.P256().GenerateKey(rand.Reader)).PublicKey().Bytes(), Auth: make([]byte, 16)}
}

func newVAPID() (vapid *webpush.VAPID, public string) {
	private, public, err := webpush.NewVAPIDKey()
	Check(err)
	return Must(webpush.NewVAPID(private, "mailto:ops@example.org")), public
}

// Nothing is sent here.
func TestOnlyEndpointsAtListedServicesAreAccepted(t *testing.T) {
	vapid, _ := newVAPID()
	all := webpush.Gateways{Must(webpush.NewService("https://one.example/send", vapid)), Must(webpush.NewService("https://*.push.two.example", vapid))}
	for endpoint, want := range map[string]bool{
		"https://one.example/send/bob": true, "https://a.push.two.example/bob": true, "https://a.b.push.two.example/w/?token=x": true,
		"https://one.example/other/bob": false, "https://a.one.example/send/bob": false, "https://three.example/bob": false,
		"https://push.two.example/bob": false, "https://.push.two.example/bob": false, "https://apush.two.example/bob": false,
		"https://*.push.two.example/bob": false, "https://a.push.two.example:8/bob": false, "http://a.push.two.example/bob": false,
		"https://a.push.two.example.three.example/bob": false, "https://a.push.two.example@three.example/bob": false,
		"https://three.example#.push.two.example/bob": false, "https://three.example/.push.two.example/bob": false, "": false,
	} {
		if all.Accepts(targetAt(endpoint)) != want {
			t.Errorf("%q: accepted is %v", endpoint, !want)
		}
	}
	for _, bad := range []string{"", "one.example", "http://one.example", "https://*", "https://*.example", "https://a.*.two.example", "https://*a.two.example", "https://*.0.0.1", "https://a:b@one.example"} {
		if _, err := webpush.NewService(bad, vapid); err == nil {
			t.Errorf("the service %q is accepted", bad)
		}
	}
	if _, err := webpush.NewService("https://one.example", nil); err == nil {
		t.Error("a service with no VAPID key is accepted")
	}
}

func TestBadVAPIDSettingsAreRefused(t *testing.T) {
	private, public, err := webpush.NewVAPIDKey()
	Check(err)
	for _, bad := range [][2]string{{"", "mailto:a@example.org"}, {public, "mailto:a@example.org"}, {private, ""}, {private, "a@example.org"}, {private, "http://example.org"}} {
		if _, err := webpush.NewVAPID(bad[0], bad[1]); err == nil {
			t.Errorf("a key of %d characters with the contact %q is accepted", len(bad[0]), bad[1])
		}
	}
}

func TestEachServiceGetsItsOwnTokenAndAnUnlistedOneNothing(t *testing.T) {
	vapid, public := newVAPID()
	one, two, unlisted := StartPushService(t, public), StartPushService(t, public), StartPushService(t, public)
	own := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer secret" {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer own.Close()
	all := webpush.Gateways{Must(webpush.NewGateway(own.URL, "secret")), Must(webpush.NewService(one.URL, vapid)), Must(webpush.NewService(two.URL, vapid))}
	defer all.Close()
	for range 2 {
		for url, want := range map[string]push.Outcome{own.URL: push.Sent, one.URL: push.Sent, two.URL: push.Sent, unlisted.URL: push.Refused} {
			if got := all.Post(push.Push{Target: targetAt(url + "/bob"), Text: make([]byte, push.MaxText)}); got.Outcome != want {
				t.Errorf("%s: %+v", url, got)
			}
		}
	}
	if unlisted.Requests() != 0 || one.Tokens() != 1 {
		t.Errorf("the unlisted service has had %d requests, and a listed one %d different tokens", unlisted.Requests(), one.Tokens())
	}
}

func TestAServiceRefusesAnotherKey(t *testing.T) {
	vapid, _ := newVAPID()
	_, other := newVAPID()
	service := StartPushService(t, other)
	g := Must(webpush.NewService(service.URL, vapid))
	defer g.Close()
	if got := g.Post(push.Push{Target: targetAt(service.URL + "/bob")}); got.Outcome != push.Refused {
		t.Errorf("%+v", got)
	}
}

func TestAServiceReplacesAChannelsWaitingPushButNoMention(t *testing.T) {
	vapid, public := newVAPID()
	service := StartPushService(t, public)
	g := Must(webpush.NewService(service.URL, vapid))
	defer g.Close()
	for mention, want := range map[bool]int{false: 1, true: 2} {
		target := targetAt(service.URL + "/bob").OnlyMentions()
		for _, message := range []byte{1, 2, 2} {
			g.Post(push.Push{Target: target, ID: wire.ID{Height: 1, Hash: [wire.HashSize]byte{message}}, Mention: mention})
		}
		if got := len(service.Take("/bob")); got != want {
			t.Errorf("mention is %v: %d pushes wait", mention, got)
		}
	}
}
