package metrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel.example/skein"
)

// figure is one metric of a T. It is a counter if its name ends in _total, and else a gauge.
type figure[T any] struct {
	name, help string
	read       func(T) float64
}

func (f figure[T]) kind() prometheus.ValueType {
	if strings.HasSuffix(f.name, "_total") {
		return prometheus.CounterValue
	}
	return prometheus.GaugeValue
}

func (f figure[T]) metric(value float64, labels prometheus.Labels) prometheus.Metric {
	return prometheus.MustNewConstMetric(prometheus.NewDesc(f.name, f.help, nil, labels), f.kind(), value)
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

type nodeState struct {
	skein.NodeStatus
	channels int
}

var socketFigures = []figure[skein.Traffic]{
	{"skein_packets_in_total", "UDP packets received.",
		func(t skein.Traffic) float64 { return float64(t.PacketsIn) }},
	{"skein_packets_out_total", "UDP packets sent.",
		func(t skein.Traffic) float64 { return float64(t.PacketsOut) }},
	{"skein_bytes_in_total", "Bytes received in UDP packets, without their headers.",
		func(t skein.Traffic) float64 { return float64(t.BytesIn) }},
	{"skein_bytes_out_total", "Bytes sent in UDP packets, without their headers.",
		func(t skein.Traffic) float64 { return float64(t.BytesOut) }},
	{"skein_write_errors_total", "Packets that the operating system refused to send.",
		func(t skein.Traffic) float64 { return float64(t.WriteErrors) }},
}

var nodeFigures = []figure[nodeState]{
	{"skein_channels", "Channels that the node is in.",
		func(s nodeState) float64 { return float64(s.channels) }},
	{"skein_channels_set_aside", "Channels that do not run, because their files are damaged or not theirs.",
		func(s nodeState) float64 { return float64(len(s.SetAside)) }},
	{"skein_disk_failing", "1 while the node's disk is full or failing.",
		func(s nodeState) float64 { return flag(s.DiskError != "") }},
	{"skein_disk_budget_bytes", "The most disk that the node is to use, or 0 for no limit.",
		func(s nodeState) float64 { return float64(s.DiskBudget) }},
	{"skein_channels_leaving", "Channels that were left, in which the node is still sending unconfirmed messages.",
		func(s nodeState) float64 { return float64(len(s.Leaving)) }},
	{"skein_tunnelled", "1 while the node's packets go through a tunnel.",
		func(s nodeState) float64 { return flag(s.Way.State == "tunnel") }},
	{"skein_blocked", "1 while nobody answers over UDP, and no tunnel opens.",
		func(s nodeState) float64 { return flag(s.Way.State == "blocked") }},
}

var reachFigures = []figure[skein.IntroducerStatus]{
	{"skein_introducer_unreachable", "1 while an introducer that the node uses does not answer, or its name has no address.",
		func(s skein.IntroducerStatus) float64 { return flag(s.State == "unreachable") }},
}

// channelFigures have help texts that are true of one channel, and of the sum of all.
var channelFigures = []figure[skein.Status]{
	{"skein_delivered_total", "Messages that have entered the log.",
		func(s skein.Status) float64 { return float64(s.End.Index) }},
	{"skein_trimmed_total", "Messages that retention has removed, or a start from now has hidden.",
		func(s skein.Status) float64 { return float64(s.Start.Index) }},
	{"skein_skipped_total", "Messages that were given up or skipped.",
		func(s skein.Status) float64 { return float64(s.Skipped) }},
	{"skein_neighbours", "Links to other members.",
		func(s skein.Status) float64 { return float64(links(s)) }},
	{"skein_behind", "Messages still to fetch, estimated.",
		func(s skein.Status) float64 { return float64(s.Behind) }},
	{"skein_missing", "Messages that no reachable member holds.",
		func(s skein.Status) float64 { return float64(len(s.Missing)) }},
	{"skein_outbox", "Own messages that are not yet confirmed.",
		func(s skein.Status) float64 { return float64(s.Outbox) }},
	{"skein_stranded", "Own unconfirmed messages that no neighbour can take.",
		func(s skein.Status) float64 { return float64(s.Stranded) }},
	{"skein_recovering", "1 while a restored or damaged channel refuses new messages.",
		func(s skein.Status) float64 { return flag(s.Recovering != "") }},
	{"skein_parked", "Messages that wait for an earlier one.",
		func(s skein.Status) float64 { return float64(s.Parked) }},
	{"skein_heads", "Bundles that no other cites yet.",
		func(s skein.Status) float64 { return float64(s.Heads) }},
	{"skein_disk_bytes", "Bytes of disk that logs and outboxes take.",
		func(s skein.Status) float64 { return float64(s.DiskBytes) }},
	{"skein_disk_errors", "Channels that cannot store messages, because the disk is full or failing.",
		func(s skein.Status) float64 { return flag(s.DiskError != "") }},
	{"skein_other_versions", "Peers lately met that speak another version of the protocol.",
		func(s skein.Status) float64 { return float64(len(s.OtherVersions)) }},
	{"skein_synced", "Channels whose log has all that the neighbours have.",
		func(s skein.Status) float64 { return flag(s.Synced) }},
	{"skein_alone", "Channels with no link to another member.",
		func(s skein.Status) float64 { return flag(links(s) == 0) }},
	{"skein_paused", "Channels that are paused.",
		func(s skein.Status) float64 { return flag(s.Paused) }},
	{"skein_catching_up", "Channels in which the node is catching up.",
		func(s skein.Status) float64 { return flag(s.CatchingUp) }},
	{"skein_busy", "Channels whose messages go through a carrier.",
		func(s skein.Status) float64 { return flag(s.Busy) }},
	{"skein_carrying", "Channels whose carrier is this node.",
		func(s skein.Status) float64 { return flag(s.Carrying) }},
	{"skein_channel_delivered_total", "Bundles delivered.",
		func(s skein.Status) float64 { return float64(s.Counters.Delivered) }},
	{"skein_channel_published_total", "Bundles that this node published.",
		func(s skein.Status) float64 { return float64(s.Counters.Published) }},
	{"skein_channel_repaired_total", "Bundles that came only after a request.",
		func(s skein.Status) float64 { return float64(s.Counters.Repaired) }},
	{"skein_channel_requests_total", "Requests sent for what this node lacks.",
		func(s skein.Status) float64 { return float64(s.Counters.Requests) }},
	{"skein_channel_repair_bytes_total", "Bytes sent to fill other members' live gaps.",
		func(s skein.Status) float64 { return float64(s.Counters.RepairBytes) }},
	{"skein_channel_history_bytes_total", "Bytes of history sent to members that are catching up.",
		func(s skein.Status) float64 { return float64(s.Counters.HistoryBytes) }},
	{"skein_channel_spread_bytes_total", "Bytes sent to spread new bundles.",
		func(s skein.Status) float64 { return float64(s.Counters.SpreadBytes) }},
	{"skein_channel_summary_bytes_total", "Bytes sent to compare holdings with neighbours.",
		func(s skein.Status) float64 { return float64(s.Counters.SummaryBytes) }},
	{"skein_channel_handed_total", "Own messages handed to a carrier.",
		func(s skein.Status) float64 { return float64(s.Counters.Handed) }},
	{"skein_channel_fallbacks_total", "Own messages that were handed to a carrier, and that this node had to publish after all.",
		func(s skein.Status) float64 { return float64(s.Counters.Fallbacks) }},
	{"skein_channel_rosters_total", "Rosters of carriers heard of or issued.",
		func(s skein.Status) float64 { return float64(s.Counters.Rosters) }},
	{"skein_channel_evicted_total", "Parked bundles dropped for want of room, to be fetched again.",
		func(s skein.Status) float64 { return float64(s.Counters.Evicted) }},
	{"skein_channel_rejected_total", "Frames and bundles that were malformed or badly signed.",
		func(s skein.Status) float64 { return float64(s.Counters.Rejected) }},
	{"skein_channel_over_quota_total", "Requests ignored because their link was over its quota.",
		func(s skein.Status) float64 { return float64(s.Counters.OverQuota) }},
	{"skein_channel_throttled_total", "Messages turned away for now, because their author was over its limit.",
		func(s skein.Status) float64 { return float64(s.Counters.Throttled) }},
	{"skein_channel_packed_twice_total", "At a keeper, messages that came in a keeper's bundle although the log had them already.",
		func(s skein.Status) float64 { return float64(s.Counters.PackedTwice) }},
	{"skein_channel_outbox_lost_total", "Saved messages that disk damage destroyed before they were confirmed.",
		func(s skein.Status) float64 { return float64(s.Counters.OutboxLost) }},
}

// storedCounters are those of channelFigures that a restart does not set to zero.
var storedCounters = []string{"skein_delivered_total", "skein_trimmed_total", "skein_skipped_total"}

// labelledFigures have no sum.
var labelledFigures = []figure[skein.Status]{
	{"skein_floor", "The height below which history is not fetched.",
		func(s skein.Status) float64 { return float64(s.Floor) }},
}

var introducerFigures = []figure[skein.IntroducerStats]{
	{"skein_introducer_channels", "Channels that have a member registered.",
		func(s skein.IntroducerStats) float64 { return float64(s.Channels) }},
	{"skein_introducer_members", "Registrations held, over all channels.",
		func(s skein.IntroducerStats) float64 { return float64(s.Members) }},
	{"skein_introducer_clients", "Addresses that have a registration.",
		func(s skein.IntroducerStats) float64 { return float64(s.Clients) }},
	{"skein_introducer_registrations_total", "Registrations answered.",
		func(s skein.IntroducerStats) float64 { return float64(s.Registrations) }},
	{"skein_introducer_unlisted_total", "Registrations answered but not stored, because the table was full.",
		func(s skein.IntroducerStats) float64 { return float64(s.Unlisted) }},
	{"skein_introducer_relayed_packets_total", "Packets relayed between members.",
		func(s skein.IntroducerStats) float64 { return float64(s.RelayedPackets) }},
	{"skein_introducer_relayed_bytes_total", "Bytes relayed between members.",
		func(s skein.IntroducerStats) float64 { return float64(s.RelayedBytes) }},
	{"skein_introducer_over_quota_total", "Packets not relayed, because a quota was used up.",
		func(s skein.IntroducerStats) float64 { return float64(s.OverQuota) }},
}

// links counts a channel's neighbours, without the keepers that it only calls.
func links(s skein.Status) (count int) {
	for _, n := range s.Neighbours {
		if n.Linked {
			count++
		}
	}
	return count
}
