//go:build js

package main

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"syscall/js"

	"kestrel.example/skein/internal/base/jscall"
)

// chunkBytes is how much of a reply is gathered before it goes to the tab, unless it is flushed sooner.
const chunkBytes = 64 << 10

// serve answers one Exchange of web/src/host.ts.
func serve(api http.Handler, exchange js.Value) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	abort := js.FuncOf(func(js.Value, []js.Value) any {
		cancel()
		return nil
	})
	defer abort.Release()
	signal := exchange.Get("signal")
	signal.Set("onabort", abort)
	defer signal.Set("onabort", nil)
	defer func() {
		// As in an HTTP server, this one panic cuts a reply short. Any other ends the worker, which then starts afresh.
		if reason := recover(); reason == http.ErrAbortHandler { //nolint:errorlint // it is never wrapped
			exchange.Call("fail", "interrupted", "the reply was cut short")
		} else if reason != nil {
			panic(reason)
		}
	}()
	if signal.Get("aborted").Bool() {
		return
	}

	r, err := http.NewRequestWithContext(ctx, exchange.Get("method").String(), exchange.Get("path").String(), bytes.NewReader(jscall.Bytes(exchange.Get("body"))))
	if err != nil {
		exchange.Call("fail", "bad_request", err.Error())
		return
	}
	r.Header = headerFrom(exchange.Get("headers"))
	r.Header.Set("Authorization", "Bearer "+token)
	w := &reply{exchange: exchange, header: http.Header{}}
	api.ServeHTTP(w, r)
	_ = w.send(true) // a tab that has gone can be told nothing
}

// reply is an http.ResponseWriter. It waits while the tab reads nothing.
type reply struct {
	exchange js.Value
	header   http.Header
	status   int
	unsent   []byte
}

func (w *reply) Header() http.Header { return w.header }

func (w *reply) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *reply) Write(data []byte) (int, error) {
	// The last bytes always wait for the last chunk, so that a client that has all of a file also knows that.
	if len(w.unsent) >= chunkBytes {
		if err := w.FlushError(); err != nil {
			return 0, err
		}
	}
	w.unsent = append(w.unsent, data...)
	return len(data), nil
}

// FlushError is what an http.ResponseController calls.
func (w *reply) FlushError() error { return w.send(false) }

func (w *reply) send(last bool) error {
	w.WriteHeader(http.StatusOK)
	chunk := map[string]any{"status": w.status, "headers": pairsOf(w.header), "data": jscall.Array(w.unsent), "last": last}
	w.unsent, w.header = w.unsent[:0], http.Header{} // only the first chunk has headers
	_, err := jscall.Await(w.exchange, "write", chunk)
	return err
}

// headerFrom reads an array of [name, value].
func headerFrom(pairs js.Value) http.Header {
	header := http.Header{}
	for i := range pairs.Length() {
		header.Add(pairs.Index(i).Index(0).String(), pairs.Index(i).Index(1).String())
	}
	return header
}

func pairsOf(header http.Header) []any {
	pairs := []any{}
	for name, values := range header {
		for _, value := range values {
			pairs = append(pairs, []any{name, value})
		}
	}
	return pairs
}
