package webpush

import (
	"bytes"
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

// kind is what a gateway has shown itself to be.
type kind struct {
	sync.Mutex
	ntfy    bool
	otherAt time.Time
}

// verdict is what one question has shown of that.
type verdict uint8

const (
	unsure verdict = iota
	isNtfy
	isOther
)

// disarm takes from an endpoint at ntfy all parameters but those that mark it as a device's, or log that in.
// It reports whether it has left some only because the gateway would not say what it is.
func (g *Gateway) disarm(endpoint *url.URL) (guessed bool) {
	query, _ := url.ParseQuery(endpoint.RawQuery) // what cannot be read is left out
	maps.DeleteFunc(query, func(name string, _ []string) bool { return name != "up" && name != "unifiedpush" && name != "auth" })
	if query.Encode() == endpoint.RawQuery {
		return false
	}
	v := g.kind.get()
	if v == unsure {
		v = g.askKind()
		g.kind.set(v)
	}
	if v == isNtfy || v == unsure && query.Has("up") {
		endpoint.RawQuery = query.Encode()
		return false
	}
	return v == unsure
}

func (g *Gateway) askKind() verdict {
	switch a, err := g.do(&http.Request{Method: http.MethodGet, URL: g.base.JoinPath("v1", "health"), Header: http.Header{}}); {
	case err != nil || a.status >= http.StatusBadGateway || a.status == http.StatusUnauthorized || a.status == http.StatusTooManyRequests:
		return unsure
	case string(bytes.TrimSpace(a.body)) == `{"healthy":true}`:
		return isNtfy
	}
	return isOther
}

func (k *kind) get() verdict {
	k.Lock()
	defer k.Unlock()
	if k.ntfy {
		return isNtfy
	} else if time.Since(k.otherAt) < otherLife {
		return isOther
	}
	return unsure
}

func (k *kind) set(v verdict) {
	k.Lock()
	defer k.Unlock()
	if k.ntfy = k.ntfy || v == isNtfy; v == isOther {
		k.otherAt = time.Now()
	}
}
