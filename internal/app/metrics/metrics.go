// Package metrics serves the figures of a node or an introducer to Prometheus.
package metrics

import (
	"net/http"
	"reflect"
	"regexp"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrel.example/skein"
)

// Node returns the handler that reports on node and each of its channels.
func Node(node *skein.Node) http.Handler {
	return handler(func(r report) {
		r.fields("skein_", "Of the node's socket.", node.Traffic())
		channels := node.Channels()
		r.gauge("skein_channels", "Channels that the node is in.", float64(len(channels)))
		for _, c := range channels {
			r.labels = prometheus.Labels{"channel": c.ID().String()}
			r.channel(c)
		}
	})
}

// Introducer returns the handler that reports on in.
func Introducer(in *skein.Introducer) http.Handler {
	return handler(func(r report) {
		stats, traffic := in.Stats()
		r.fields("skein_", "Of the introducer's socket.", traffic)
		r.fields("skein_introducer_", "Of the introducer.", stats)
	})
}

func (r report) channel(c *skein.Channel) {
	s := c.Status()
	r.counter("skein_delivered_total", "Messages that have entered the log.", float64(c.End().Index))
	r.counter("skein_trimmed_total", "Messages that retention has removed, or a start from now has hidden.", float64(c.Start().Index))
	r.counter("skein_skipped_total", "Messages seen, but under the floor.", float64(s.Skipped))
	r.gauge("skein_neighbours", "Links to other members.", float64(len(s.Neighbours)))
	r.gauge("skein_behind", "Messages still to fetch, estimated.", float64(s.Behind))
	r.gauge("skein_missing", "Messages that no reachable member holds.", float64(len(s.Missing)))
	r.gauge("skein_outbox", "Own messages that are not yet confirmed.", float64(s.Outbox))
	r.gauge("skein_stranded", "Own messages too old for any neighbour to take.", float64(s.Stranded))
	r.gauge("skein_parked", "Messages that wait for an earlier one.", float64(s.Parked))
	r.gauge("skein_heads", "Bundles that no other cites yet.", float64(s.Heads))
	r.gauge("skein_floor", "The height below which history will not come.", float64(s.Floor))
	r.flag("skein_catching_up", "1 while the node is catching up.", s.CatchingUp)
	r.flag("skein_busy", "1 while the channel has a working crew of carriers.", s.Busy)
	r.flag("skein_carrying", "1 while this node is the channel's carrier.", s.Carrying)
	r.fields("skein_channel_", "Of the protocol, since the node started.", s.Counters)
}

func handler(collect collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collect, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// collector reads its figures at each scrape, so that they cost nothing in between.
type collector func(report)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) { c(report{out: out}) }

type report struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (r report) counter(name, help string, value float64) {
	r.out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, r.labels), prometheus.CounterValue, value)
}

func (r report) gauge(name, help string, value float64) {
	r.out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, r.labels), prometheus.GaugeValue, value)
}

func (r report) flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	r.gauge(name, help, value)
}

var wordStart = regexp.MustCompile(`([a-z])([A-Z])`)

// fields reports each unsigned field of a struct as a counter, and each signed one as a gauge.
func (r report) fields(prefix, help string, figures any) {
	for field, value := range reflect.ValueOf(figures).Fields() {
		name := prefix + strings.ToLower(wordStart.ReplaceAllString(field.Name, "${1}_${2}"))
		switch {
		case value.CanUint():
			r.counter(name+"_total", help, float64(value.Uint()))
		case value.CanInt():
			r.gauge(name, help, float64(value.Int()))
		}
	}
}
