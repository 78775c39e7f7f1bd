package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"kestrel.example/skein/tunnel"
)

// tunnels reports on server, unless that is nil.
func tunnels(server *tunnel.Server) collector {
	return func(out chan<- prometheus.Metric) {
		if server != nil {
			report(out, tunnelFigures, server.Stats(), nil)
		}
	}
}

var tunnelFigures = []figure[tunnel.Stats]{
	{"skein_tunnel_members", "Tunnels that are open.",
		func(s tunnel.Stats) float64 { return float64(s.Members) }},
	{"skein_tunnel_opened_total", "Requests for a tunnel that were taken.",
		func(s tunnel.Stats) float64 { return float64(s.Opened) }},
	{"skein_tunnel_refused_total", "Requests for a tunnel that a quota refused.",
		func(s tunnel.Stats) float64 { return float64(s.Refused) }},
	{"skein_tunnel_bytes_in_total", "Bytes of packets passed on from members in tunnels.",
		func(s tunnel.Stats) float64 { return float64(s.BytesIn) }},
	{"skein_tunnel_bytes_out_total", "Bytes of packets passed on to them.",
		func(s tunnel.Stats) float64 { return float64(s.BytesOut) }},
	{"skein_tunnel_dropped_total", "Packets for a member whose stream was blocked or over its rate.",
		func(s tunnel.Stats) float64 { return float64(s.Dropped) }},
	{"skein_tunnel_barred_total", "Packets for an address that is out of bounds, or has not answered and has had its share.",
		func(s tunnel.Stats) float64 { return float64(s.Barred) }},
}
