package skein

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// debugEvery is how often the debug log looks at each channel. A state that lasts less long may not show.
	debugEvery = 200 * time.Millisecond
	// longWait is the age at which parked messages are worth a line. Ordinary repairs take less.
	longWait = time.Second
)

// logChanges logs how the channels' status changes, until the node closes. It polls, since no event
// tells that a message has waited long.
func (n *Node) logChanges() {
	var last map[*Channel]Status
	for tick := time.Tick(debugEvery); ; {
		select {
		case <-tick:
		case <-n.done:
			return
		}
		now := map[*Channel]Status{}
		for _, c := range n.Channels() {
			status, err := c.snapshot(func(mono.Time) {})
			if err == nil {
				now[c] = status
				logChange(n.log.With("channel", c.id.String()), last[c], status)
			}
		}
		last = now
	}
}

func logChange(log *slog.Logger, was, is Status) {
	logLinks(log, "link down", linksOnlyIn(was, is))
	logLinks(log, "link up", linksOnlyIn(is, was))
	switch {
	case is.Carrier == was.Carrier:
	case is.Busy:
		log.Debug("new carrier", "key", is.Carrier.String(), "self", is.Carrying)
	default:
		log.Debug("no carrier")
	}
	if is.CatchingUp != was.CatchingUp || is.Synced != was.Synced || is.Paused != was.Paused {
		log.Debug("state changed", "catching_up", is.CatchingUp, "behind", is.Behind, "synced", is.Synced, "paused", is.Paused)
	}
	switch {
	case is.ParkedFor >= longWait && was.ParkedFor < longWait:
		log.Debug("messages wait for an earlier one", "parked", is.Parked)
		logLinks(log, "link", is.Neighbours)
	case is.ParkedFor < longWait && was.ParkedFor >= longWait:
		log.Debug("messages no longer wait", "waited", was.ParkedFor.Round(debugEvery))
	}
}

// linksOnlyIn returns the links that a has and b lacks. One that has moved to another address counts as new.
func linksOnlyIn(a, b Status) []Neighbour {
	return slices.DeleteFunc(slices.Clone(a.Neighbours), func(n Neighbour) bool {
		return slices.ContainsFunc(b.Neighbours, func(m Neighbour) bool { return m.Key == n.Key && m.Addr == n.Addr })
	})
}

func logLinks(log *slog.Logger, message string, links []Neighbour) {
	for _, n := range links {
		log.Debug(message, "key", n.Key.String(), "addr", n.Addr, "relayed", n.Relayed, "rtt", n.RTT.Round(time.Millisecond),
			"loss", math.Round(100*n.Loss)/100, "rate_in", int(n.RateIn), "rate_out", int(n.RateOut))
	}
}
