package webpush

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/unmet"
)

// locked is a gateway at which only the token may write, and that to any topic.
func locked(health string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/health" {
			_, _ = io.WriteString(w, health)
		} else if r.Header.Get("Authorization") != "Bearer token" {
			w.WriteHeader(http.StatusForbidden)
		}
	}
}

func TestNothingIsPostedToTheOperatorsOwnTopic(t *testing.T) {
	for _, health := range []string{`{"healthy":true}`, `{"role":"standby","healthy":false}`} {
		_, post := serve(t, locked(health))
		for _, path := range []string{"/alerts", "/alerts?up=1", "/alerts/upAbc", "/v1/account/token"} {
			if got := post(path, nil); got.Outcome != push.Refused || !strings.Contains(got.Cause, `"up"`) {
				t.Errorf("%s gives %v", path, got)
			}
		}
		if got := post("/upAbc?up=1", nil); got.Outcome != push.Sent {
			t.Errorf("a push topic gives %v", got)
		}
	}
}

func TestAnotherGatewayGetsTheTokenWithAnyEndpoint(t *testing.T) {
	for _, health := range []string{"ok", `{"status":"up"}`} {
		_, post := serve(t, locked(health))
		if got := post("/device", nil); got.Outcome != push.Sent {
			t.Errorf("where the health page says %q: %v", health, got)
		}
	}
}

func TestAnOutageDoesNotHideNtfy(t *testing.T) {
	var back atomic.Bool
	_, post := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if back.Load() {
			locked(`{"healthy":true}`)(w, r)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	})
	post("/alerts", nil)
	back.Store(true)
	if got := post("/alerts", nil); got.Outcome != push.Refused {
		t.Error(got)
	}
}

// A keeper cannot tell a device's endpoint there from a path of the operator's.
func TestNothingIsPostedToTheOperatorsOwnPathAtAnotherGateway(t *testing.T) {
	_, post := serve(t, locked("no such page"))
	unmet.Bound(t, post("/alerts", nil).Outcome != push.Sent, "a member's endpoint should get nothing posted to the operator's own path, and does")
}
