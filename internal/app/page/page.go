// Package page serves the chat page, and lets it use the HTTP API without ever holding the node's token.
package page

import (
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"io"
	"net"
	"net/http"
)

//go:embed files
var files embed.FS

// Policy lets the page run its own files and nothing else, whatever a message holds.
const Policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; " +
	"img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Gate stands in front of the API on one listener. It serves the page, and lets this run's pass stand for the token.
type Gate struct {
	*http.ServeMux
	token, run string
	key        key
}

// NewGate returns the gate of api, which takes token and is served at addr.
func NewGate(api http.Handler, token string, addr net.Addr) *Gate {
	g := &Gate{ServeMux: http.NewServeMux(), token: token, run: rand.Text(), key: keyFor(token, addr.String())}
	g.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, "index.html") })
	g.HandleFunc("GET /page/{file}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, r.PathValue("file")) })
	g.HandleFunc("GET /page/hello", g.greet)
	g.HandleFunc("GET /page/key", g.giveKey)
	pass := g.Pass()
	g.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if shows(r, pass) {
			r = r.Clone(r.Context())
			r.Header.Set("Authorization", "Bearer "+token)
		}
		api.ServeHTTP(w, r)
	})
	return g
}

// Pass returns what stands for the token until the process ends.
func (g *Gate) Pass() string { return g.key.pass(g.run) }

// Link returns the address that opens the page of the node at url.
func Link(url, pass string) string { return url + "/#token=" + pass }

func serveFile(w http.ResponseWriter, r *http.Request, name string) {
	w.Header().Set("Content-Security-Policy", Policy)
	http.ServeFileFS(w, r, files, "files/"+name)
}

func (g *Gate) greet(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(hello{g.run, g.key.proof(g.run, r.URL.Query().Get("nonce"))})
}

// giveKey answers a page that has just been opened from a link.
func (g *Gate) giveKey(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	if !shows(r, g.Pass()) && !shows(r, g.token) {
		http.Error(w, "this link is not of the running node", http.StatusUnauthorized)
		return
	}
	_, _ = io.WriteString(w, string(g.key))
}

func shows(r *http.Request, secret string) bool {
	return subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+secret)) == 1
}
