// Package view is what the HTTP API, the command line and phones share: a node's state as JSON, its errors as
// codes, and calls that take and give plain values.
package view

import (
	"fmt"
	"time"

	"kestrel.example/skein"
)

// Node describes a node.
type Node struct {
	Key    string `json:"key"`
	Listen string `json:"listen"`
	// Public is the node's address as others see it, or empty.
	Public    string `json:"public"`
	Reachable bool   `json:"reachable"`
	Metered   bool   `json:"metered"`
	Asleep    bool   `json:"asleep"`
}

// Channel describes a channel.
type Channel struct {
	ID            string      `json:"id"`
	Name          string      `json:"name"`
	Start         string      `json:"start"`
	End           string      `json:"end"`
	Messages      uint64      `json:"messages"`
	Trimmed       uint64      `json:"trimmed"`
	Neighbours    []Neighbour `json:"neighbours"`
	CatchingUp    bool        `json:"catching_up"`
	Behind        int         `json:"behind"`
	Missing       []string    `json:"missing"`
	Outbox        int         `json:"outbox"`
	Stranded      int         `json:"stranded"`
	OutboxLost    uint64      `json:"outbox_lost"`
	Parked        int         `json:"parked"`
	Heads         int         `json:"heads"`
	Busy          bool        `json:"busy"`
	Carrying      bool        `json:"carrying"`
	Floor         uint64      `json:"floor"`
	Skipped       uint64      `json:"skipped"`
	RetainBytes   int64       `json:"retain_bytes"`
	RetainSeconds int64       `json:"retain_seconds"`
}

// Neighbour describes a link.
type Neighbour struct {
	Key     string  `json:"key"`
	Addr    string  `json:"addr"`
	RTTMs   float64 `json:"rtt_ms"`
	Relayed bool    `json:"relayed"`
}

// ChannelOf describes c, whose status is s.
func ChannelOf(c *skein.Channel, s skein.Status) Channel {
	start, end := c.Start(), c.End()
	bytes, age := c.Retention()
	v := Channel{
		ID: c.ID().String(), Name: c.Name(), Start: start.String(), End: end.String(),
		Messages: max(end.Index, start.Index) - start.Index, Trimmed: start.Index,
		Neighbours: []Neighbour{}, CatchingUp: s.CatchingUp, Behind: s.Behind, Missing: []string{},
		Outbox: s.Outbox, Stranded: s.Stranded, OutboxLost: s.Counters.OutboxLost,
		Parked: s.Parked, Heads: s.Heads, Busy: s.Busy, Carrying: s.Carrying,
		Floor: s.Floor, Skipped: s.Skipped, RetainBytes: bytes, RetainSeconds: int64(age / time.Second),
	}
	for _, n := range s.Neighbours {
		v.Neighbours = append(v.Neighbours, Neighbour{n.Key.String(), n.Addr.String(), float64(n.RTT.Microseconds()) / 1000, n.Relayed})
	}
	for _, id := range s.Missing {
		v.Missing = append(v.Missing, id.String())
	}
	return v
}

// Summary says in a few words how the channel is doing.
func (c Channel) Summary() string {
	text := "up to date"
	switch {
	case len(c.Neighbours) == 0:
		text = "no other member in reach"
	case c.CatchingUp && c.Behind > 0:
		text = fmt.Sprintf("catching up, %d behind", c.Behind)
	case c.CatchingUp:
		text = "catching up"
	}
	if len(c.Missing) > 0 {
		text += fmt.Sprintf("; %d missing", len(c.Missing))
	}
	if c.Stranded > 0 {
		text += fmt.Sprintf("; %d of yours too old for any neighbour to take", c.Stranded)
	}
	if c.OutboxLost > 0 {
		text += fmt.Sprintf("; %d of yours lost to disk damage before being confirmed", c.OutboxLost)
	}
	return text
}
