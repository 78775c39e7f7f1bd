package webpush

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

// At ntfy a device's endpoint is a topic like any of the operator's, and only its name tells the two apart. Members choose their
// endpoints, so a keeper shows ntfy its token only for a push topic. Other gateways name their endpoints as they like.

const (
	// pushTopicPrefix begins the name of each topic that ntfy's apps make for pushes.
	pushTopicPrefix = "up"
	// A gateway that has not proved to be ntfy is asked again after askAgainAfter, since a proxy may have answered for it.
	askAgainAfter, askTimeout = time.Minute, 2 * time.Second
)

// identity is what is known of a gateway's make.
type identity struct {
	mu      sync.Mutex
	ntfy    bool
	askedAt time.Time
}

// doubt follows a post that has failed. The last question may have failed for the same reason.
func (id *identity) doubt() {
	id.mu.Lock()
	defer id.mu.Unlock()
	id.askedAt = time.Time{}
}

// withholdsToken reports whether an endpoint must be posted to as a stranger would.
func (g *Gateway) withholdsToken(endpoint *url.URL) bool {
	return g.hasToken && !strings.HasPrefix(endpoint.Path, g.base.Path+pushTopicPrefix) && g.isNtfy()
}

func (g *Gateway) isNtfy() bool {
	id := &g.identity
	id.mu.Lock()
	defer id.mu.Unlock()
	if !id.ntfy && time.Since(id.askedAt) >= askAgainAfter {
		id.ntfy, id.askedAt = g.hasNtfysHealthPage(), time.Now()
	}
	return id.ntfy
}

func (g *Gateway) hasNtfysHealthPage() bool {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, g.base.JoinPath("v1/health").String(), nil) // the URL has been parsed
	response, err := g.client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var page struct {
		Healthy *bool `json:"healthy"`
	}
	return json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&page) == nil && page.Healthy != nil
}
