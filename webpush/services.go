package webpush

import (
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/skein/internal/proto/feed/push"
)

// NewService returns the gateway for a browser's or a phone's own push service, whose endpoints lie under a URL. Its host may begin
// with "*.", which stands for any subdomain. The URL must use HTTPS, unless its host is a loopback address.
//
// Params is as for [NewGateway].
func NewService(address string, vapid *VAPID, params ...string) (*Gateway, error) {
	base, ok := parseBase(address)
	if !ok {
		return nil, errors.New("a push service is no URL like https://push.example.org/, with no password or query") // it may hold a secret
	}
	domain, wild := strings.CutPrefix(base.Hostname(), "*.")
	ip, _ := netip.ParseAddr(base.Hostname()) // a name gives the zero Addr
	switch {
	case vapid == nil:
		return nil, errors.New("a push service needs a VAPID key")
	case base.Scheme != "https" && !ip.IsLoopback():
		return nil, errors.New("a push service must use https")
	case strings.Contains(domain, "*") || wild && !wildcardDomain.MatchString(domain):
		return nil, errors.New("a push service's wildcard must be its first label, before a domain, as in https://*.push.example.org/")
	}
	g := newGateway(base, vapid.header, params)
	g.service = true
	return g, nil
}

var (
	// wildcardDomain has two labels or more, and cannot be the end of an IP address.
	wildcardDomain = regexp.MustCompile(`^([a-z0-9-]+\.)+[a-z][a-z0-9-]*$`)
	subdomain      = regexp.MustCompile(`^([a-z0-9-]+\.)+$`)
)

// hostMatches compares two hosts, with their ports.
func hostMatches(pattern, host string) bool {
	domain, wild := strings.CutPrefix(pattern, "*.")
	if !wild {
		return host == pattern
	}
	labels, under := strings.CutSuffix(host, domain)
	return under && subdomain.MatchString(labels)
}

// Gateways posts each push through the first gateway that accepts its endpoint, and refuses all others.
type Gateways []*Gateway

func (all Gateways) find(target push.Target) int {
	return slices.IndexFunc(all, func(g *Gateway) bool { return g.Accepts(target) })
}

// Accepts implements push.Gateway.
func (all Gateways) Accepts(target push.Target) bool { return all.find(target) >= 0 }

// Post implements push.Gateway.
func (all Gateways) Post(p push.Push) push.Result {
	at := all.find(p.Target)
	if at < 0 {
		return unlisted
	}
	return all[at].Post(p)
}

// Close closes the idle connections.
func (all Gateways) Close() {
	for _, g := range all {
		g.Close()
	}
}
