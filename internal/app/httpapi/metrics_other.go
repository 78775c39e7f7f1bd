//go:build !js

package httpapi

import (
	"net/http"

	"kestrel.example/skein/internal/app/metrics"
)

func (s *server) metrics() handler {
	scrape := metrics.Node(s.node)
	return func(w http.ResponseWriter, r *http.Request) error {
		scrape.ServeHTTP(w, r)
		return nil
	}
}
