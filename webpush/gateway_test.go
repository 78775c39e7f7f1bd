package webpush

import (
	"crypto/ecdh"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"testing"

	"kestrel.example/skein/internal/proto/feed/push"
)

func target(endpoint string) push.Target {
	key, _ := ecdh.P256().GenerateKey(rand.Reader)
	return push.Target{Endpoint: endpoint, PublicKey: key.PublicKey().Bytes(), Auth: make([]byte, 16)}
}

// Nothing is sent here.
func TestOnlyEndpointsUnderTheGatewayAreAccepted(t *testing.T) {
	g, _ := NewGateway("https://push.example/up", "")
	for endpoint, want := range map[string]bool{
		"https://push.example/up/bob?up=1": true, "http://push.example/up/bob": false, "https://push.example:8/up/bob": false,
		"https://push.example.other.example/up/bob": false, "https://push.example@other.example/up/bob": false, "https://a@push.example/up/bob": false,
		"https://push.example/upper": false, "https://push.example/up/../admin": false, "https://push.example/up/%2e%2e/admin": false, "": false,
	} {
		if g.Accepts(target(endpoint)) != want {
			t.Errorf("%q: accepted is %v", endpoint, !want)
		}
	}
	if g.Accepts(push.Target{Endpoint: "https://push.example/up/bob"}) {
		t.Error("a target with no keys is accepted")
	}
	if _, err := NewGateway("push.example", ""); err == nil {
		t.Error("a gateway with no scheme is accepted")
	}
}

func TestStatusesBecomeOutcomesAndNoRedirectIsFollowed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/health" {
			return
		}
		if r.Header.Get("Authorization") != "Bearer token" || r.Header.Get("TTL") == "" || r.Header.Get("Content-Encoding") != "aes128gcm" {
			t.Errorf("the headers are %v", r.Header)
		}
		status, _ := strconv.Atoi(path.Base(r.URL.Path))
		w.Header().Set("Location", "/201")
		w.WriteHeader(status)
	}))
	defer server.Close()
	g, _ := NewGateway(server.URL, "token\n")
	for status, want := range map[string]push.Outcome{"201": push.Sent, "410": push.Gone, "429": push.Later, "503": push.Later, "307": push.Later} {
		if got := g.Post(push.Push{Target: target(server.URL + "/" + status)}); got.Outcome != want {
			t.Errorf("%s gave %v", status, got)
		}
	}
}
