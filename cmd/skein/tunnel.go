package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/httpapi"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/tunnel"
)

// rereadEvery is how soon a renewed certificate is served.
const rereadEvery = 10 * time.Second

// wayFlags are those of a member whose network may block UDP.
type wayFlags struct {
	Proxy    string `placeholder:"URL" help:"The HTTP or SOCKS5 proxy for a tunnel, where UDP is blocked (default: as HTTPS_PROXY and NO_PROXY say)."`
	NoTunnel bool   `help:"Stay on UDP even where that is blocked."`
}

// tunnelFlags are those of the servers that take members whose network blocks UDP.
type tunnelFlags struct {
	Tunnel           string `placeholder:"HOST:PORT" help:"Take WebSockets over TLS from members whose network blocks UDP. They look for :443."`
	TunnelCert       string `type:"existingfile" and:"certificate" xor:"tls" placeholder:"FILE" help:"The certificate chain, in PEM. It is read again when it is renewed. A keeper needs none."`
	TunnelKey        string `type:"existingfile" and:"certificate" placeholder:"FILE" help:"That certificate's private key, in PEM."`
	TunnelPlain      bool   `xor:"tls" help:"Leave TLS to a reverse proxy in front of --tunnel, such as nginx."`
	TunnelMembers    uint   `placeholder:"N" help:"The most tunnels at once (default: 4096)."`
	TunnelPerAddress uint   `placeholder:"N" help:"The most tunnels from one address (default: 256)."`
	TunnelMbit       uint   `placeholder:"N" help:"The Mbit/s of all tunnels, both ways together (default: 400)."`
	TunnelMemberMbit uint   `placeholder:"N" help:"The Mbit/s of each (default: 16)."`

	TunnelAllow []netip.Prefix `placeholder:"CIDR" help:"Let tunnels reach these private networks, such as 10.1.0.0/16. By default they reach no private address but those of a keeper's fleet."`

	TunnelOrigin []string `placeholder:"ORIGIN" help:"Let a web app on this origin open tunnels, such as https://chat.example.org. One on the tunnel's own host always may."`
}

// serveTunnel serves tunnels, if the flags ask for it, and otherwise returns a nil server. For an introducer, keeper is nil and keeperDir is empty.
func (f tunnelFlags) serveTunnel(keeper *skein.Keeper, keeperDir string) (server *tunnel.Server, stop func(), err error) {
	if reflect.ValueOf(f).IsZero() {
		return nil, func() {}, nil
	}
	if f.Tunnel == "" {
		return nil, nil, errors.New("the other --tunnel flags need --tunnel, as in --tunnel :443")
	}
	listener, err := f.listen(keeperDir)
	if err != nil {
		return nil, nil, fmt.Errorf("--tunnel: %w", err)
	}
	allow := func(to netip.AddrPort) bool {
		return keeper != nil && keeper.Lists(to) || slices.ContainsFunc(f.TunnelAllow, func(p netip.Prefix) bool { return p.Contains(to.Addr()) })
	}
	server = tunnel.NewServer(tunnel.Limits{Members: f.TunnelMembers, PerAddress: f.TunnelPerAddress, Mbit: f.TunnelMbit, MemberMbit: f.TunnelMemberMbit, AllowPrivate: allow, Origins: asBrowsersSend(f.TunnelOrigin)})
	mux := http.NewServeMux()
	mux.Handle("GET "+tunnel.Path, server)
	slog.Info("serving tunnels", "listen", listener.Addr(), "tls", !f.TunnelPlain)
	front := httpapi.NewPublicServer(mux)
	front.ErrorLog = slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug) // scanners, and dials that lose a race, break off handshakes
	return server, serve(listener, front), nil
}

func (f tunnelFlags) listen(keeperDir string) (listener net.Listener, err error) {
	var config *tls.Config
	switch {
	case f.TunnelPlain:
		return tunnel.Listen(f.Tunnel)
	case f.TunnelCert != "":
		config, err = renewedTLS(f.TunnelCert, f.TunnelKey)
	case keeperDir != "":
		config, err = keeperTLS(keeperDir)
	default:
		err = errors.New("give --tunnel-cert and --tunnel-key, or --tunnel-plain behind a reverse proxy")
	}
	if err != nil {
		return nil, err
	}
	if listener, err = tunnel.Listen(f.Tunnel); err != nil {
		return nil, err
	}
	return tls.NewListener(listener, config), nil
}

func keeperTLS(keeperDir string) (*tls.Config, error) {
	key, err := folder.PeekKey(disk.Peek(keeperDir))
	if err != nil {
		return nil, err
	}
	cert, err := tunnel.KeeperCertificate(key)
	return &tls.Config{Certificates: []tls.Certificate{cert}}, err
}

// renewedTLS serves the latest certificate that the two files have held.
func renewedTLS(certFile, keyFile string) (*tls.Config, error) {
	var latest atomic.Pointer[tls.Certificate]
	read := func() error {
		cert, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err == nil {
			latest.Store(&cert)
		}
		return err
	}
	reread := &rate.Sometimes{Interval: rereadEvery}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reread.Do(func() {
			if err := read(); err != nil {
				slog.Warn("cannot read the certificate again, so serving the last", "error", err)
			}
		})
		return latest.Load(), nil
	}}, read()
}
