//go:build js

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"syscall/js"

	"kestrel.example/skein/internal/base/jscall"
)

// fetcher is an http.RoundTripper on the browser's fetch. It sends no cookies and follows no redirect.
type fetcher struct{}

func (fetcher) RoundTrip(r *http.Request) (*http.Response, error) {
	aborter := js.Global().Get("AbortController").New()
	context.AfterFunc(r.Context(), func() { aborter.Call("abort") })
	init := map[string]any{
		"method": r.Method, "headers": pairsOf(r.Header), "signal": aborter.Get("signal"),
		"redirect": "manual", "credentials": "omit", "cache": "no-store",
	}
	if r.Body != nil {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return nil, err
		}
		init["body"] = jscall.Array(body)
	}
	response, err := jscall.Await(js.Global(), "fetch", r.URL.String(), init)
	if err != nil && !js.Global().Get("navigator").Get("onLine").Bool() {
		return nil, syscall.ENETDOWN // for which a transfer waits longer
	} else if err != nil {
		return nil, fmt.Errorf("%s is out of reach, or its CORS rules do not allow this page (%v)", r.URL.Host, err) //nolint:errorlint // a caller that unwraps would lose the host
	}
	reply := &http.Response{StatusCode: response.Get("status").Int(), ContentLength: -1, Body: http.NoBody}
	if response.Get("type").String() == "opaqueredirect" { // the browser hides its status
		reply.StatusCode = http.StatusFound
	}
	if body := response.Get("body"); !body.IsNull() {
		reply.Body = io.NopCloser(&bodyReader{reader: body.Call("getReader")})
	}
	return reply, nil
}

// bodyReader reads a ReadableStream. The end of the request's context frees that.
type bodyReader struct {
	reader js.Value
	unread []byte
}

func (b *bodyReader) Read(into []byte) (int, error) {
	for len(b.unread) == 0 {
		next, err := jscall.Await(b.reader, "read")
		if err != nil {
			return 0, err
		}
		if next.Get("done").Bool() {
			return 0, io.EOF
		}
		b.unread = jscall.Bytes(next.Get("value"))
	}
	n := copy(into, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}
