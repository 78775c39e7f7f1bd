// Package metrics serves the figures of a node or an introducer to Prometheus.
package metrics

import (
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrel.example/skein"
	"kestrel.example/skein/tunnel"
)

// Version returns the version that the Go tools gave this build: its tag, or else its commit and date.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

// Node returns the handler that reports on node. It adds up the channels' figures, unless the request has
// ?by=channel: a label for each multiplies the series by the number of channels.
func Node(node *skein.Node) http.Handler {
	whole := func(out chan<- prometheus.Metric) {
		report(out, socketFigures, node.Traffic(), nil)
		status := node.Status()
		report(out, nodeFigures, nodeState{status, len(node.Channels())}, nil)
		for _, in := range status.Introducers {
			report(out, reachFigures, in, prometheus.Labels{"introducer": in.Name})
		}
	}
	totals := newTotals(node)
	handlers := map[string]http.Handler{
		"": handler(whole, totals.collect),
		"channel": handler(whole, func(out chan<- prometheus.Metric) {
			for _, c := range node.Channels() {
				s, labels := c.Status(), prometheus.Labels{"channel": c.ID().String()}
				report(out, channelFigures, s, labels)
				report(out, labelledFigures, s, labels)
			}
		}),
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if h, ok := handlers[r.URL.Query().Get("by")]; ok {
			h.ServeHTTP(w, r)
		} else {
			http.Error(w, `the parameter "by" can only be "channel"`, http.StatusBadRequest)
		}
	})
}

// Introducer returns the handler that reports on in, and on its tunnels unless those are nil.
func Introducer(in *skein.Introducer, server *tunnel.Server) http.Handler {
	return handler(tunnels(server), func(out chan<- prometheus.Metric) {
		stats, traffic := in.Stats()
		report(out, socketFigures, traffic, nil)
		report(out, introducerFigures, stats, nil)
	})
}

// totals adds up the channels. A counter keeps the share of a channel that was left, since a fall would read as a restart.
type totals struct {
	node *skein.Node

	mu   sync.Mutex
	sums []float64
	last map[skein.ChannelID][]float64 // each channel's counters at the last scrape
}

// newTotals leaves out the counts that the folder brings from earlier runs. A sum that began at them would,
// once a channel had been left, begin lower than it ended, and all of it would read as new.
func newTotals(node *skein.Node) *totals {
	t := &totals{node: node, sums: make([]float64, len(channelFigures))}
	t.update()
	for i, f := range channelFigures {
		if slices.Contains(storedCounters, f.name) {
			t.sums[i] = 0
		}
	}
	return t
}

// update adds to the sums what has happened since its last call, and returns the sums of the present values.
func (t *totals) update() []float64 {
	gauges, now := make([]float64, len(channelFigures)), map[skein.ChannelID][]float64{}
	for _, c := range t.node.Channels() {
		s, last := c.Status(), t.last[c.ID()]
		if last == nil {
			last = make([]float64, len(channelFigures))
		}
		for i, f := range channelFigures {
			value := f.read(s)
			gauges[i] += value
			t.sums[i] += max(value-last[i], 0)
			last[i] = value
		}
		now[c.ID()] = last
	}
	t.last = now
	return gauges
}

func (t *totals) collect(out chan<- prometheus.Metric) {
	t.mu.Lock()
	defer t.mu.Unlock()
	gauges := t.update()
	for i, f := range channelFigures {
		if f.kind() == prometheus.CounterValue {
			out <- f.metric(t.sums[i], nil)
		} else {
			out <- f.metric(gauges[i], nil)
		}
	}
}

func handler(parts ...collector) http.Handler {
	build := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "skein_build_info", Help: "Always 1. Its labels give the version of Skein, and of Go.",
		ConstLabels: prometheus.Labels{"version": Version(), "go_version": runtime.Version()},
	})
	build.Set(1)
	registry := prometheus.NewRegistry()
	registry.MustRegister(build, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for _, part := range parts {
		registry.MustRegister(part)
	}
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// collector reads its figures at each scrape, so that they cost nothing in between.
type collector func(chan<- prometheus.Metric)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) { c(out) }

func report[T any](out chan<- prometheus.Metric, figures []figure[T], of T, labels prometheus.Labels) {
	for _, f := range figures {
		out <- f.metric(f.read(of), labels)
	}
}
