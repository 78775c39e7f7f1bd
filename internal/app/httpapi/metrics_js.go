package httpapi

import (
	"fmt"
	"net/http"

	"kestrel.example/skein/internal/app/view"
)

// metrics leaves Prometheus out of a browser's download, since nothing can scrape a tab.
func (*server) metrics() handler {
	return func(http.ResponseWriter, *http.Request) error {
		return fmt.Errorf("%w: a node in a browser has no metrics", view.ErrNotFound)
	}
}
