// Package webpush posts a keeper's pushes by Web Push (RFC 8030), encrypted for their device (RFC 8291). It posts to
// the operator's own gateway, and to the browsers' and phones' services that the operator lists, which take VAPID (RFC 8292).
package webpush

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/pushbody"
	"kestrel.example/skein/internal/proto/feed/push"
)

const (
	// postTimeout bounds one request. The push is then tried again.
	postTimeout = 5 * time.Second
	// dialTimeout is shared among the gateway's addresses. A dial that outlasts its request serves the next.
	dialTimeout = 10 * time.Second
	// throttledWait is what a service asks for by a 429 with no Retry-After.
	throttledWait = time.Minute
	// timeToLive is for how many seconds a gateway holds a push for a phone that is off.
	timeToLive = "86400"
	// idleConnections lets each of a keeper's posts keep its connection.
	idleConnections = 256
)

// Gateway posts to one push service and to nothing else, so that no member can aim a keeper at another host or path.
type Gateway struct {
	// The host of base may begin with "*.", which stands for any subdomain.
	base *url.URL
	// authorize returns the Authorization header for an origin, or "".
	authorize func(origin string) (string, error)
	client    *http.Client
	// service is true for a browser's or a phone's own, and false for the operator's.
	service bool
	// proxy is the one that HTTPS_PROXY names, or nil. Routes says for which hosts it is used.
	proxy  *url.URL
	routes routes
	// params holds the names of the query parameters that are passed on from an endpoint.
	params []string
	// hasToken is true if authorize gives the operator's.
	hasToken bool
	identity identity
}

// NewGateway returns the gateway whose endpoints lie under a URL. Token, unless empty, is sent as a bearer token.
// If the gateway is ntfy, the token goes only to its push topics, whose names begin with "up".
//
// A post carries only the query parameters "up", "unifiedpush", "auth" and "token" of its endpoint, and those that params names.
// Members choose their endpoints, so name only parameters by which the gateway identifies a device.
func NewGateway(address, token string, params ...string) (*Gateway, error) {
	base, ok := parseBase(address)
	if !ok || strings.Contains(base.Host, "*") {
		return nil, errors.New("the push gateway is no URL like https://push.example.org/, with no password or query") // it may hold a secret
	}
	header := ""
	if token = strings.TrimSpace(token); token != "" {
		header = "Bearer " + token
	}
	g := newGateway(base, func(string) (string, error) { return header, nil }, params)
	g.hasToken = header != ""
	return g, nil
}

func parseBase(address string) (base *url.URL, ok bool) {
	base, err := url.Parse(strings.TrimSuffix(address, "/") + "/")
	return base, err == nil && (base.Scheme == "http" || base.Scheme == "https") && base.Host != "" && base.User == nil && base.RawQuery+base.Fragment == ""
}

func newGateway(base *url.URL, authorize func(origin string) (string, error), params []string) *Gateway {
	g := &Gateway{base: base, authorize: authorize, params: slices.Concat(defaultParams, params)}
	if base.Scheme == "https" { // a proxy could read the token otherwise
		g.proxy, _ = http.ProxyFromEnvironment(&http.Request{URL: base}) // without one it posts directly
	}
	g.client = &http.Client{
		Timeout:       postTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy: g.currentProxy, DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, TLSHandshakeTimeout: dialTimeout,
			ForceAttemptHTTP2: true, MaxIdleConns: idleConnections, MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: time.Minute,
			// A request that times out leaves an HTTP/2 connection in use, so only a ping finds a dead one.
			HTTP2: &http.HTTP2Config{SendPingTimeout: postTimeout, PingTimeout: postTimeout},
		},
	}
	return g
}

func (g *Gateway) currentProxy(request *http.Request) (proxy *url.URL, _ error) {
	if g.routes.proxied(request.URL.Host) {
		proxy = g.proxy
	}
	return proxy, nil
}

// Accepts implements push.Gateway.
func (g *Gateway) Accepts(target push.Target) bool {
	u, err := url.Parse(target.Endpoint)
	_, keyErr := ecdh.P256().NewPublicKey(target.PublicKey)
	if err != nil || keyErr != nil || len(target.Auth) != pushbody.AuthSize {
		return false
	}
	name := strings.TrimSuffix(u.Path, "/") // Windows' endpoints end with one, before their query
	return u.Scheme == g.base.Scheme && hostMatches(g.base.Host, u.Host) && u.User == nil &&
		name == path.Clean(name) && strings.HasPrefix(name, g.base.Path) && name != g.base.Path && !strings.Contains(name, `\`)
}

var unlisted = push.Result{Outcome: push.Refused, Cause: "an endpoint is not at this keeper's gateway, or at a service that it lists"}

// Post implements push.Gateway. A sibling with another gateway may have accepted the target, so it is checked again.
func (g *Gateway) Post(p push.Push) push.Result {
	if !g.Accepts(p.Target) {
		return unlisted
	}
	endpoint, shortened := withOnlyParams(p.Endpoint, g.params)
	p.Endpoint = endpoint
	a, err := g.post(p)
	if a.status == http.StatusRequestEntityTooLarge { // one that passes pushes on may have less room than Web Push asks for
		p.Text = p.ShortText()
		a, err = g.post(p)
	}
	if err != nil {
		return push.Result{Outcome: push.Unanswered, Cause: cmp.Or(errors.Unwrap(err), err).Error()} // the outer error quotes the endpoint
	}
	result := a.result()
	if g.service && a.status == http.StatusTooManyRequests {
		result.Wait = cmp.Or(result.Wait, throttledWait)
	}
	if a.anonymous && result.Outcome == push.Refused {
		result.Cause += `, since ntfy is shown the token only for topics that begin with "up"`
	}
	if shortened && (result.Outcome == push.Gone || result.Outcome == push.Refused) {
		// The gateway has not seen the whole endpoint, so its answer must not end the subscription.
		return push.Result{Outcome: push.Refused, Wait: result.Wait, Cause: fmt.Sprintf("the gateway answers %d to an endpoint whose query was shortened; --push-param lists the parameters to keep", a.status)}
	}
	return result
}

// answer is the gateway's to one request.
type answer struct {
	status int
	header http.Header
	// anonymous is true if the token was withheld.
	anonymous bool
}

func (a answer) result() push.Result {
	r := push.Result{Outcome: push.Later, Wait: a.retryAfter(), Cause: fmt.Sprintf("the gateway answers %d %s", a.status, http.StatusText(a.status))}
	switch {
	case a.status/100 == 2:
		return push.Result{Outcome: push.Sent}
	case a.status == http.StatusNotFound || a.status == http.StatusGone:
		r.Outcome, r.Cause = push.Gone, r.Cause+", which ends a subscription"
	case a.status/100 == 4 && a.status != http.StatusTooManyRequests && a.status != http.StatusRequestTimeout:
		r.Outcome = push.Refused
	}
	return r
}

// retryAfter measures a date by the gateway's own clock.
func (a answer) retryAfter() time.Duration {
	text := a.header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	then, _ := http.ParseTime(text) // one that cannot be read is long past
	now, err := http.ParseTime(a.header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return max(0, then.Sub(now))
}

func (g *Gateway) post(p push.Push) (answer, error) {
	body, err := pushbody.Encrypt(p.PublicKey, p.Auth, p.Text)
	if err != nil {
		return answer{}, err
	}
	request, err := http.NewRequest(http.MethodPost, p.Endpoint, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	request.Header = http.Header{
		"Content-Encoding": {"aes128gcm"}, "Content-Type": {"application/octet-stream"},
		"Ttl": {timeToLive}, "Urgency": {"high"},
	}
	if !g.service || !p.First {
		request.Header.Set("Topic", topicOf(p))
	}
	proxied := g.routes.proxied(request.URL.Host)
	a, err := g.do(request)
	g.routes.note(request.URL.Host, proxied, err == nil)
	if err != nil || a.status >= http.StatusInternalServerError {
		g.identity.doubt()
	}
	return a, err
}

// topicOf returns the header that lets a channel's later push replace one that still waits. It links no two devices.
//
// FCM stores only four topics for a device, and delays all pushes with a topic once there have been twenty. So a service gets
// one only with a push that the device can do without.
func topicOf(p push.Push) string {
	topic := hmac.New(sha256.New, p.Auth)
	topic.Write(p.Channel[:])
	if p.Mention { // only its own reminder may replace it
		topic.Write(p.ID.Hash[:])
	}
	return base64.RawURLEncoding.EncodeToString(topic.Sum(nil)[:12])
}

func (g *Gateway) do(request *http.Request) (answer, error) {
	header, err := g.authorize(request.URL.Scheme + "://" + request.URL.Host)
	if err != nil {
		return answer{}, err
	}
	anonymous := g.withholdsToken(request.URL)
	if header != "" && !anonymous {
		request.Header.Set("Authorization", header)
	}
	response, err := g.client.Do(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 1<<16) // reading the body lets the connection be used again
	return answer{response.StatusCode, response.Header, anonymous}, nil
}

// Close closes the idle connections.
func (g *Gateway) Close() { g.client.CloseIdleConnections() }
