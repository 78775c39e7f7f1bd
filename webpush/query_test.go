package webpush

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrel.example/skein/internal/proto/feed/push"
)

// recording returns a function that posts to a path, and gives the result and the query that the gateway has received.
func recording(t *testing.T, other http.HandlerFunc, params ...string) func(path string) (push.Result, string) {
	posted := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			other(w, r)
			return
		}
		posted <- r.URL.RawQuery
		if r.URL.Path == "/unknown" {
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	g, _ := NewGateway(server.URL, "token", params...)
	return func(path string) (push.Result, string) {
		return g.Post(push.Push{Target: target(server.URL + path)}), <-posted
	}
}

func TestNoGatewayGetsAParameterThatIsNotListed(t *testing.T) {
	queries := map[string]string{
		"up=1": "up=1", "t=abc": "", "up=1&title=hi&X-Click=a": "up=1", "%65mail=a&auth=b": "auth=b", "up=1;t=hi": "",
		"token=a%2fb=&up=1": "token=a%2fb=&up=1", "up=1%26title=hi": "up=1%26title=hi", "title=hi&up": "up",
	}
	for _, health := range []string{`{"healthy":true}`, `{"healthy":true,"role":"active"}`, "no such page"} {
		post := recording(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, health) })
		for query, want := range queries {
			if result, got := post("/bob?" + query); result.Outcome != push.Sent || got != want {
				t.Errorf("where other pages say %q, %q goes as %q: %v", health, query, got, result)
			}
		}
	}
}

func TestAGatewayThatDropsOtherRequestsGetsItsPushesWithTheListedParameters(t *testing.T) {
	post := recording(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, "t")
	for query, want := range map[string]string{"up=1&title=hi": "up=1", "t=abc": "t=abc"} {
		if result, got := post("/bob?" + query); result.Outcome != push.Sent || got != want {
			t.Errorf("%q goes as %q: %v", query, got, result)
		}
	}
}

func TestAParameterThatWasLeftOutEndsNoSubscription(t *testing.T) {
	post := recording(t, http.NotFound)
	if result, _ := post("/unknown?id=secret"); result.Outcome != push.Refused || !strings.Contains(result.Cause, "--push-param") || strings.Contains(result.Cause, "secret") {
		t.Errorf("without its parameter: %v", result)
	}
	if result, _ := post("/unknown?up=1"); result.Outcome != push.Gone {
		t.Errorf("with its whole query: %v", result)
	}
}
