package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/base/latency"
)

// reportLoad gives the figures that say why a keeper's messages are late.
func reportLoad(out chan<- prometheus.Metric, load skein.KeeperLoad) {
	out <- histogram("skein_keeper_wake_seconds", "Time from the arrival of a look until its answer. A phone that wakes sends one for each channel.", load.Looks)
	out <- histogram("skein_keeper_send_seconds", "Time from the arrival of a deposit until its answer, which follows the commit.", load.Deposits)
	out <- histogram("skein_keeper_catch_up_seconds", "Time from the arrival of a request for history until its page is ready or its stream opens.", load.Backlogs)
	out <- histogram("skein_keeper_queue_seconds", "Time for which a request waited for the engine, and for the check of its signature.", load.Queue)
	out <- histogram("skein_keeper_commit_seconds", "Time that a commit took to write and sync.", load.Commits)
	out <- histogram("skein_keeper_push_seconds", "Time that the gateway took to answer a push, or until the post failed.", load.Pushes)
	out <- figure[int]{name: "skein_keeper_pushes_waiting_channels", help: "Channels whose pushes wait for their turn at the gateway."}.metric(float64(load.PushesWaiting), nil)
	busiest := figure[int]{name: "skein_keeper_busiest_channel_messages_per_second", help: "The rate of the last 30 to 60 s, for the ten channels with the most messages."}
	for _, busy := range load.Busiest {
		out <- busiest.metric(busy.Rate, prometheus.Labels{"channel": busy.Channel.String()})
	}
}

func histogram(name, help string, h latency.Histogram) prometheus.Metric {
	count, upTo := uint64(0), map[float64]uint64{}
	for bucket, bound := range latency.Bounds {
		count += h.Counts[bucket]
		upTo[bound.Seconds()] = count
	}
	return prometheus.MustNewConstHistogram(prometheus.NewDesc(name, help, nil, nil), count+h.Counts[len(latency.Bounds)], h.Seconds, upTo)
}
