package webpush

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// ntfy takes orders from a URL's query: a title, a link, an address to mail to. A member could give those in the keepers' name.
// Other gateways need their queries as they are, so only ntfy's are cut down.

// otherLife is for how long a gateway that has not answered like ntfy is not asked again.
const otherLife = time.Minute

var errUnknownKind = errors.New("the gateway is too busy to say whether it is ntfy")

// kind is what a gateway has shown itself to be.
type kind struct {
	sync.Mutex
	ntfy    bool
	otherAt time.Time
}

// disarm takes from an endpoint at ntfy all parameters but those that mark it as a device's, or log that in.
func (g *Gateway) disarm(endpoint *url.URL) error {
	query, _ := url.ParseQuery(endpoint.RawQuery) // what cannot be read is left out
	maps.DeleteFunc(query, func(name string, _ []string) bool { return name != "up" && name != "unifiedpush" && name != "auth" })
	if query.Encode() == endpoint.RawQuery {
		return nil
	}
	ntfy, err := g.isNtfy()
	if ntfy {
		endpoint.RawQuery = query.Encode()
	}
	return err
}

func (g *Gateway) isNtfy() (bool, error) {
	g.kind.Lock()
	ntfy, otherAt := g.kind.ntfy, g.kind.otherAt
	if g.kind.Unlock(); ntfy || time.Since(otherAt) < otherLife {
		return ntfy, nil
	}
	a, err := g.do(&http.Request{Method: http.MethodGet, URL: g.base.JoinPath("v1", "health"), Header: http.Header{}})
	g.kind.Lock()
	defer g.kind.Unlock()
	switch {
	case err != nil:
	case a.status == http.StatusTooManyRequests:
		err = errUnknownKind
	case string(bytes.TrimSpace(a.body)) == `{"healthy":true}`:
		g.kind.ntfy = true
	case a.status < http.StatusBadGateway && a.status != http.StatusUnauthorized: // those may hide an ntfy that is down, or lacks the token
		g.kind.otherAt = time.Now()
	}
	return g.kind.ntfy, err
}
