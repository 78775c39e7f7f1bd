package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel.example/skein"
	"kestrel.example/skein/tunnel"
)

// Keeper returns the handler that reports on k, and on its tunnels unless those are nil.
func Keeper(k *skein.Keeper, server *tunnel.Server) http.Handler {
	return handler(tunnels(server), func(out chan<- prometheus.Metric) {
		status, traffic := k.Status()
		report(out, socketFigures, traffic, nil)
		report(out, keeperFigures, status, nil)
		reportLoad(out, k.Load())
	})
}

var keeperFigures = []figure[skein.KeeperStatus]{
	{"skein_keeper_list", "The number of the keeper's list.",
		func(s skein.KeeperStatus) float64 { return float64(s.List) }},
	{"skein_keeper_seats", "Shards in which the list gives it a seat.",
		func(s skein.KeeperStatus) float64 { return float64(s.Seats) }},
	{"skein_keeper_seats_ready", "Seats in which it counts for every channel.",
		func(s skein.KeeperStatus) float64 { return float64(s.Ready) }},
	{"skein_keeper_seats_stuck", "Seats of shards that have lost two disks. They wait for the operator.",
		func(s skein.KeeperStatus) float64 { return float64(s.Stuck) }},
	{"skein_keeper_silent_keepers", "Other keepers that it has not heard for 5 s.",
		func(s skein.KeeperStatus) float64 { return float64(len(s.Silent)) }},
	{"skein_keeper_losses_accepted", "Possible losses that the operator has accepted on this disk, up to 16.",
		func(s skein.KeeperStatus) float64 { return float64(len(s.Losses)) }},
	{"skein_keeper_channels", "Channels that it holds.",
		func(s skein.KeeperStatus) float64 { return float64(s.Channels) }},
	{"skein_keeper_channels_behind", "Channels in which a sibling has more.",
		func(s skein.KeeperStatus) float64 { return float64(s.Behind) }},
	{"skein_keeper_channels_full", "Channels that take no more, for a quota or a revoked account.",
		func(s skein.KeeperStatus) float64 { return float64(s.Full) }},
	{"skein_keeper_channels_broken", "Channels whose files are damaged.",
		func(s skein.KeeperStatus) float64 { return float64(s.Broken) }},
	{"skein_keeper_bytes", "The size of all channels.",
		func(s skein.KeeperStatus) float64 { return float64(s.Bytes) }},
	{"skein_keeper_mirroring_channels", "Other keepers' channels that it serves as a mirror.",
		func(s skein.KeeperStatus) float64 { return float64(s.Mirroring) }},
	{"skein_keeper_mirror_bytes", "The memory that the messages of those channels take.",
		func(s skein.KeeperStatus) float64 { return float64(s.MirrorBytes) }},
	{"skein_keeper_mirrored_channels", "Its own channels that have mirrors.",
		func(s skein.KeeperStatus) float64 { return float64(s.Mirrored) }},
	{"skein_keeper_messages_total", "Messages that it has stored.",
		func(s skein.KeeperStatus) float64 { return float64(s.Stored) }},
	{"skein_keeper_sessions", "Callers that it has heard within 25 s.",
		func(s skein.KeeperStatus) float64 { return float64(s.Sessions) }},
	{"skein_keeper_handshakes_total", "Sessions that have begun: about one for each wake.",
		func(s skein.KeeperStatus) float64 { return float64(s.Handshakes) }},
	{"skein_keeper_resumed_total", "Those of the sessions whose callers had a resumption ticket, which spares the handshake's arithmetic.",
		func(s skein.KeeperStatus) float64 { return float64(s.Resumed) }},
	{"skein_keeper_board_answers_total", "Looks that were answered on any core, without waiting for the keeper's engine.",
		func(s skein.KeeperStatus) float64 { return float64(s.BoardAnswers) }},
	{"skein_keeper_turned_away_total", "Packets and requests for which it had no time or room. Phones send them again.",
		func(s skein.KeeperStatus) float64 { return float64(s.TurnedAway) }},
	{"skein_keeper_pushes_total", "Pushes that the gateway has taken.",
		func(s skein.KeeperStatus) float64 { return float64(s.Pushed) }},
	{"skein_keeper_pushes_put_off_total", "Pushes that the gateway could not take, and that are tried again.",
		func(s skein.KeeperStatus) float64 { return float64(s.PushesPutOff) }},
	{"skein_keeper_pushes_refused_total", "Those of the pushes put off that the gateway will not take as things stand, as with a bad token.",
		func(s skein.KeeperStatus) float64 { return float64(s.PushesRefused) }},
	{"skein_keeper_pushes_gone_total", "Pushes whose endpoints were gone, which has ended their subscriptions.",
		func(s skein.KeeperStatus) float64 { return float64(s.PushesGone) }},
	{"skein_disk_failing", "1 while the node's disk is full or failing.",
		func(s skein.KeeperStatus) float64 { return flag(s.DiskError != "") }},
}
