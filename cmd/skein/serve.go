package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"kestrel.example/skein/internal/app/httpapi"
)

// stopGrace is how long requests in progress have to finish when the process stops.
const stopGrace = 2 * time.Second

// serve answers on listener in the background. The function that it returns ends all requests and waits.
func serve(listener net.Listener, server *http.Server) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	go func() {
		if err := server.Serve(listener); ctx.Err() == nil {
			slog.Error("HTTP has stopped", "listen", listener.Addr(), "error", err)
		}
	}()
	return func() {
		cancel()
		grace, done := context.WithTimeout(context.Background(), stopGrace)
		defer done()
		if server.Shutdown(grace) != nil {
			server.Close()
		}
	}
}

// serveMetrics serves metrics at /metrics and health at /healthz, if the flag asks for it.
func (f serviceFlags) serveMetrics(metrics, health http.Handler) (stop func(), err error) {
	if f.Metrics == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", f.Metrics)
	if err != nil {
		return nil, fmt.Errorf("--metrics: %w", err)
	}
	slog.Info("serving metrics", "url", fmt.Sprintf("http://%v/metrics", listener.Addr()))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metrics)
	mux.Handle("GET /healthz", health)
	return serve(listener, httpapi.NewPublicServer(mux)), nil
}
