package main

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/skein/internal/app/httpapi"
	"kestrel.example/skein/internal/app/page"
	"kestrel.example/skein/tunnel"
)

// webFlags let a local fleet serve browsers.
type webFlags struct {
	Web  string `type:"existingdir" placeholder:"DIR" help:"Serve the chat page for browsers from this folder, which \"npm run build\" makes as web/site, and a tunnel."`
	HTTP string `name:"http" default:"127.0.0.1:7410" placeholder:"HOST:PORT" help:"The loopback address for --web (default: ${default})."`
	attachmentFlags
}

// webConfig is the Config of web/src/page.ts.
type webConfig struct {
	Introducers []string  `json:"introducers"`
	Fleet       string    `json:"fleet"`
	Files       *webFiles `json:"files,omitempty"`
}

type webFiles struct {
	Signer  string   `json:"signer"`
	Allow   []string `json:"allow"`
	Token   string   `json:"token"`
	MaxSize int64    `json:"maxSize"`
}

// serveWeb serves the static page, its configuration and a tunnel, if the flags ask for it. It returns a line with the page's address.
func (f webFlags) serveWeb(introducer net.Addr, pass string) (line string, stop func(), err error) {
	if f.Web == "" {
		return "", func() {}, nil
	}
	if _, err := os.Stat(filepath.Join(f.Web, "index.html")); err != nil {
		return "", nil, fmt.Errorf("--web: %w", err)
	}
	config := webConfig{Introducers: []string{introducer.String()}, Fleet: pass}
	if f.FilesSigner != "" {
		config.Files = &webFiles{Signer: f.FilesSigner, Allow: f.FilesAllow, MaxSize: f.FilesMaxSize}
		if config.Files.Token, err = f.filesToken(); err != nil {
			return "", nil, err
		}
	}
	listener, err := listenLoopback(f.HTTP)
	if err != nil {
		return "", nil, fmt.Errorf("--http: %w", err)
	}

	static, mux := http.FileServer(http.Dir(f.Web)), http.NewServeMux()
	mux.Handle("GET /", static)
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", page.Policy)
		static.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /config.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(config) // a client that has gone can be told nothing
	})
	fleetHost := introducer.(*net.UDPAddr).AddrPort().Addr().Unmap()
	mux.Handle("GET "+tunnel.Path, tunnel.NewServer(tunnel.Limits{
		AllowPrivate: func(to netip.AddrPort) bool { return to.Addr().IsLoopback() || to.Addr() == fleetHost },
		Origins:      []string{"http://localhost:*", "http://127.0.0.1:*"}, // such as Vite's development server
	}))
	return fmt.Sprintf("\nchat page: http://%v", listener.Addr()), serve(listener, httpapi.NewPublicServer(onlyAsLoopback(mux))), nil
}

// onlyAsLoopback refuses requests that name another host. They come from a page whose owner has pointed its name at this machine,
// and the browser would let that page read the answers.
func onlyAsLoopback(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
		addr, _ := netip.ParseAddr(host)
		if addr.IsLoopback() || host == "localhost" || strings.HasSuffix(host, ".localhost") {
			next.ServeHTTP(w, r)
		} else {
			http.Error(w, "this page is served only as localhost, or at a loopback address", http.StatusMisdirectedRequest)
		}
	})
}
