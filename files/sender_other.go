//go:build !js

package files

import "net/http"

// sender returns a function that makes a request and follows no redirect.
func sender(transport http.RoundTripper) func(*http.Request) (*http.Response, error) {
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return client.Do
}
