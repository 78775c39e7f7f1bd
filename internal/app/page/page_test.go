package page

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
)

const token = "sesame"

// serve starts a gate in front of an API that repeats the credential that it is shown.
func serve(t *testing.T) *httptest.Server {
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = NewGate(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Header.Get("Authorization"))
	}), token, server.Listener.Addr())
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func get(handler http.Handler, path, credential string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+credential)
	handler.ServeHTTP(w, r)
	return w
}

func TestPageNeedsNoTokenAndRunsOnlyItsOwnScripts(t *testing.T) {
	gate := serve(t).Config.Handler
	for _, path := range []string{"/", "/page/app.js"} {
		if w := get(gate, path, ""); w.Code != http.StatusOK || w.Header().Get("Content-Security-Policy") != Policy {
			t.Errorf("%s: %d, %v", path, w.Code, w.Header())
		}
	}
}

func TestPassStandsForTheTokenInOneRunOnly(t *testing.T) {
	server := serve(t)
	pass, first := Must(Pass(Context(t), server.URL, token)), server.Config.Handler
	if got := get(first, "/v1/node", pass).Body.String(); got != "Bearer "+token {
		t.Errorf("the API was shown %q", got)
	}
	for credential, want := range map[string]int{pass: 200, token: 200, "": 401, pass + "0": 401} {
		if got := get(first, "/page/key", credential).Code; got != want {
			t.Errorf("the key for %q: %d, want %d", credential, got, want)
		}
	}
	var shown string
	next := NewGate(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { shown = r.Header.Get("Authorization") }), token, server.Listener.Addr())
	if get(next, "/v1/node", pass); shown != "Bearer "+pass || get(next, "/page/key", pass).Code != http.StatusUnauthorized {
		t.Errorf("the next run took the pass of the last, and showed the API %q", shown)
	}
}

func TestOnlyTheNodeAtItsOwnAddressProvesItself(t *testing.T) {
	node := serve(t)
	relay := httptest.NewServer(httputil.NewSingleHostReverseProxy(Must(url.Parse(node.URL))))
	defer relay.Close()
	for name, c := range map[string]struct{ url, token string }{"a relay": {relay.URL, token}, "another node": {node.URL, "other"}} {
		if _, err := Pass(Context(t), c.url, c.token); !errors.Is(err, ErrNotTheNode) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
