package files

import (
	"context"
	"net/http"
)

// sender makes requests, and follows no redirect. A browser's client must have a transport:
// an [http.Client] would link Go's own HTTP and TLS, which cannot run there.
type sender struct{ transport http.RoundTripper }

func newSender(transport http.RoundTripper) sender { return sender{transport} }

func (s sender) send(request *http.Request) (*http.Response, error) {
	return s.transport.RoundTrip(request)
}

// trace returns a line that tells nothing, since a browser minds its own connections.
func (sender) trace(ctx context.Context) (context.Context, line) { return ctx, hiddenLine{} }

type hiddenLine struct{}

func (hiddenLine) moved() bool     { return false }
func (hiddenLine) abandoned() bool { return false }
func (hiddenLine) hangUp()         {}
