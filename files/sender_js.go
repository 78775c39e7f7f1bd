package files

import "net/http"

// sender returns a function that makes a request and follows no redirect. A browser's client must have a transport:
// an [http.Client] would link Go's own HTTP and TLS, which cannot run there.
func sender(transport http.RoundTripper) func(*http.Request) (*http.Response, error) {
	return transport.RoundTrip
}
