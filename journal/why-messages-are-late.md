# How does an operator see why messages are late?

**The problem.** A keeper had only counters and gauges. They showed that it turned calls away, but not which calls were slow, whether the disk or the engine was the cause, or which channels made the load.

**The choice.** Each front counts delays in plain arrays, under the lock that it already holds, and a scrape adds them up. One count takes 6 to 7 ns (real, on a busy machine). A look that the board answers reads no further clock: its delay is
the wait in the socket, and for any handshake. A request for the engine costs two small closures. We did not measure wakes a second before and after.

| Option | Verdict, by argument |
| --- | --- |
| Prometheus's own histograms | All cores would share their atomic counters, and phones would link the library. |
| Timing in the engine | It sees neither the wait in the socket and the inbox, nor the looks that the board answers. |
| A label for each channel | 6,000 series for each keeper. It names its ten busiest instead, which costs a scrape one pass over the channels under the engine's lock. |
| Timing a catch-up until its stream ends | That mostly measures the phone's line. The histogram ends when the stream opens, and the dashboard shows the uplink beside it. |

**Does it find a cause?** Prometheus 2.42 scraped three real keepers under 400 messages a second, and each query of the dashboard gave a series. Then every sync of one keeper was delayed by 0.3 s.
Its medians were 624 ms for a send, 375 ms for a commit and 0.2 ms for the queue, while the others' sends took under 1 ms. A killed keeper made the two expected alerts pending. The dashboard has not been opened in Grafana.

**systemd and ntfy.** The advice on both comes from their source and release notes. The unit was not run under systemd, and no ntfy after 2.21 was run.
