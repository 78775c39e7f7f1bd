package webpush

import "sync"

// maxHosts bounds the hosts whose route is remembered. Under a wildcard, members choose them.
const maxHosts = 1024

// routes says for each host whether posts go through the proxy. A post that gets no answer changes that for its own host alone.
type routes struct {
	mu     sync.Mutex
	byHost map[string]bool
	// usual is the route of the last post that was answered, which a new host begins with.
	usual bool
}

func (r *routes) proxied(host string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if proxied, known := r.byHost[host]; known {
		return proxied
	}
	return r.usual
}

func (r *routes) note(host string, proxied, answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byHost == nil || len(r.byHost) >= maxHosts {
		r.byHost = map[string]bool{}
	}
	if answered {
		r.byHost[host], r.usual = proxied, proxied
	} else {
		r.byHost[host] = !proxied
	}
}
