// Package webpush posts a keeper's pushes by Web Push (RFC 8030), encrypted for their device (RFC 8291).
package webpush

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/pushbody"
	"kestrel.example/skein/internal/proto/push"
)

const (
	// postTimeout bounds one request. The push is then tried again.
	postTimeout = 5 * time.Second
	// timeToLive is for how many seconds a gateway holds a push for a phone that is off.
	timeToLive = "86400"
	// idleConnections lets each of a keeper's posts keep its connection.
	idleConnections = 256
)

// Gateway posts to one push service and to nothing else, so that no member can aim a keeper at another host or path.
type Gateway struct {
	base   *url.URL
	token  string
	client *http.Client
}

// NewGateway returns the gateway whose endpoints lie under a URL. Token, unless empty, is sent as a bearer token.
func NewGateway(address, token string) (*Gateway, error) {
	base, err := url.Parse(strings.TrimSuffix(address, "/") + "/")
	if err != nil || base.Scheme != "http" && base.Scheme != "https" || base.Host == "" || base.User != nil || base.RawQuery+base.Fragment != "" {
		return nil, errors.New("the push gateway is no URL like https://push.example.org/, with no password or query") // it may hold a secret
	}
	return &Gateway{base, strings.TrimSpace(token), &http.Client{
		Timeout:       postTimeout,
		Transport:     &http.Transport{ForceAttemptHTTP2: true, MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// Accepts implements push.Gateway.
func (g *Gateway) Accepts(target push.Target) bool {
	u, err := url.Parse(target.Endpoint)
	_, keyErr := ecdh.P256().NewPublicKey(target.PublicKey)
	return err == nil && keyErr == nil && len(target.Auth) == pushbody.AuthSize && u.Scheme == g.base.Scheme && u.Host == g.base.Host && u.User == nil &&
		u.Path == path.Clean(u.Path) && strings.HasPrefix(u.Path, g.base.Path) && u.Path != g.base.Path && !strings.Contains(u.Path, `\`)
}

// Post implements push.Gateway. A sibling with another gateway may have accepted the target, so it is checked again.
func (g *Gateway) Post(p push.Push) push.Outcome {
	if !g.Accepts(p.Target) {
		return push.Later
	}
	switch status, err := g.post(p); {
	case err == nil && status/100 == 2:
		return push.Sent
	case status == http.StatusNotFound || status == http.StatusGone:
		return push.Gone
	}
	return push.Later
}

func (g *Gateway) post(p push.Push) (status int, err error) {
	body, err := pushbody.Encrypt(p.PublicKey, p.Auth, p.Text)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequest(http.MethodPost, p.Endpoint, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	// The topic lets a channel's later push replace one that still waits, and links no two devices.
	topic := hmac.New(sha256.New, p.Auth)
	topic.Write(p.Channel[:])
	request.Header = http.Header{
		"Content-Encoding": {"aes128gcm"}, "Content-Type": {"application/octet-stream"},
		"Ttl": {timeToLive}, "Urgency": {"high"}, "Topic": {base64.RawURLEncoding.EncodeToString(topic.Sum(nil)[:12])},
	}
	if g.token != "" {
		request.Header.Set("Authorization", "Bearer "+g.token)
	}
	response, err := g.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, 1<<16)) // only so that the connection can be used again
	return response.StatusCode, nil
}

// Close closes the idle connections.
func (g *Gateway) Close() { g.client.CloseIdleConnections() }
