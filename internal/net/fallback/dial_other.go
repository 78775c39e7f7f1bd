//go:build !js

package fallback

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/coder/websocket"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/tcpqueue"
	"kestrel.example/skein/internal/net/websock"
)

// dial opens a server's tunnel. Its error names the proxy, if one was used.
func (w *Way) dial(ctx context.Context, server Server) (*stream, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	proxy, err := w.proxyFor(server)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	transport := &http.Transport{Proxy: http.ProxyURL(proxy), DialContext: w.connect, TLSClientConfig: w.tlsConfig(server), TLSHandshakeTimeout: dialTimeout}
	if proxy != nil && proxy.Scheme == "https" { // its certificate is not the server's
		transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := w.connect(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return tls.Client(conn, &tls.Config{RootCAs: w.config.Roots, ServerName: proxy.Hostname()}), nil
		}
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	var line *net.TCPConn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { line = tcpqueue.Under(got.Conn) }})
	socket, response, err := websocket.Dial(ctx, server.url()+websock.Path, &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{websock.Protocol}})
	if err != nil {
		if err = cause(err, response); proxy != nil {
			err = fmt.Errorf("through the proxy %s: %w", proxy.Host, err)
		}
		return nil, err
	}
	s := &stream{url: server.url(), conn: websock.New(socket), took: time.Since(began)}
	s.conn.Shape(func() int { return tcpqueue.Unacknowledged(line) })
	s.named = server.Key == (wire.Key{}) || w.verify(server, *response.TLS) == nil
	w.start(s)
	return s, nil
}

func (w *Way) proxyFor(server Server) (*url.URL, error) {
	if proxy := w.proxy.Load(); proxy != nil {
		return proxy, nil
	}
	return http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: strings.TrimPrefix(server.url(), hosts.TunnelScheme)}})
}

// connect opens a TCP connection. The addresses of a name share the time, so that a silent one does not take it all.
func (w *Way) connect(ctx context.Context, network, address string) (net.Conn, error) {
	if addr, err := netip.ParseAddrPort(address); err == nil && w.config.NAT64 != nil {
		if translated, needed := w.config.NAT64(addr); needed {
			address = translated.String()
		}
	}
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	websock.Bound(conn)
	return conn, err
}

// cause returns the part of a dial's error that a person can act on.
func cause(err error, response *http.Response) error {
	request, failed := errors.AsType[*url.Error](err)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("no answer in %v", dialTimeout)
	case failed:
		return request.Err
	case response != nil && response.StatusCode != http.StatusSwitchingProtocols:
		return fmt.Errorf("the server answers a WebSocket with %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return err
}

// tlsConfig takes a certificate that an authority has signed for the host. At a keeper's address it also takes one for any
// keeper's key, since the port may be a successor's, or another keeper's on that server. The packets inside are sealed anyway.
func (w *Way) tlsConfig(server Server) *tls.Config {
	config := &tls.Config{RootCAs: w.config.Roots, ClientSessionCache: w.sessions}
	if server.Key == (wire.Key{}) {
		return config
	}
	config.InsecureSkipVerify = true // VerifyConnection takes its place
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.PeerCertificates[0].PublicKeyAlgorithm == x509.Ed25519 {
			return nil
		}
		return w.verify(server, state)
	}
	return config
}

// verify fails unless a certificate is for that very keeper's key, or an authority has signed it for its address.
func (w *Way) verify(keeper Server, state tls.ConnectionState) error {
	leaf, intermediates := state.PeerCertificates[0], x509.NewCertPool()
	if ed25519.PublicKey(keeper.Key[:]).Equal(leaf.PublicKey) {
		return nil
	}
	for _, cert := range state.PeerCertificates[1:] {
		intermediates.AddCert(cert)
	}
	if _, err := leaf.Verify(x509.VerifyOptions{DNSName: keeper.Addrs[0].Addr().String(), Roots: w.config.Roots, Intermediates: intermediates}); err != nil {
		return fmt.Errorf("the certificate is not for the keeper's key, and %w", err)
	}
	return nil
}
