// Package view is what the HTTP API, the command line and phones share: a node's state as JSON, its errors as
// codes, and calls that take and give plain values.
package view

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein"
)

// Node describes a node.
type Node struct {
	Key    string `json:"key"`
	Device string `json:"device"`
	Listen string `json:"listen"`
	// Public is the node's address as others see it, or empty.
	Public    string `json:"public"`
	Reachable bool   `json:"reachable"`
	Metered   bool   `json:"metered"`
	Asleep    bool   `json:"asleep"`
	Way       Way    `json:"way"`

	DiskBytes  int64      `json:"disk_bytes"`
	DiskBudget int64      `json:"disk_budget"`
	LeftBytes  int64      `json:"left_bytes"`
	DiskError  string     `json:"disk_error"`
	Leaving    []Leaving  `json:"leaving"`
	SetAside   []SetAside `json:"set_aside"`

	Introducers []Introducer `json:"introducers"`
}

// Way says how a node's packets travel.
type Way struct {
	State  string `json:"state"`
	Tunnel string `json:"tunnel"`
	Error  string `json:"error"`
}

// Summary says that in a few words, and is empty while UDP works.
func (w Way) Summary() string {
	switch w.State {
	case "tunnel":
		return "UDP seems blocked, so through " + w.Tunnel
	case "blocked":
		return "UDP seems blocked, and no tunnel opens (" + w.Error + ")"
	}
	return ""
}

// Introducer says whether an introducer answers.
type Introducer struct {
	Name  string `json:"name"`
	State string `json:"state"`
}

func introducerOf(s skein.IntroducerStatus) Introducer { return Introducer(s) }

// Leaving describes a channel that the app has left, and in which the node is still sending.
type Leaving struct {
	ID       skein.ChannelID `json:"id"`
	Name     string          `json:"name"`
	Outbox   int             `json:"outbox"`
	Members  int             `json:"members"`
	Replaced int             `json:"replaced"`
	AlsoOwed int             `json:"also_owed"`
}

// Summary says in a few words what the departure waits for.
func (l Leaving) Summary() string {
	text := fmt.Sprintf("%d still to be confirmed, %d members may be owed the log", l.Outbox+l.AlsoOwed, l.Members)
	if l.Replaced > 0 {
		text += fmt.Sprintf(", of whom %d were replaced by another folder and may never return", l.Replaced)
	}
	return text
}

// SetAside describes a channel whose files could not be opened.
type SetAside struct {
	ID     skein.ChannelID `json:"id"`
	Name   string          `json:"name"`
	Reason string          `json:"reason"`
}

// NodeOf describes node.
func NodeOf(node *skein.Node) Node {
	s := node.Status()
	v := Node{
		Key: node.Key().String(), Device: s.Device, Listen: node.LocalAddr().String(), Metered: s.Metered, Asleep: s.Asleep, Way: Way(s.Way),
		DiskBytes: s.DiskBytes, DiskBudget: s.DiskBudget, LeftBytes: s.LeftBytes, DiskError: s.DiskError,
		Introducers: list(s.Introducers, introducerOf),
		Leaving:     list(s.Leaving, func(l skein.Leaving) Leaving { return Leaving(l) }),
		SetAside:    list(s.SetAside, func(a skein.SetAside) SetAside { return SetAside(a) }),
	}
	if s.Public.IsValid() {
		v.Public, v.Reachable = s.Public.String(), s.Reachable
	}
	return v
}

// list converts each of from. It never returns nil, which JSON would show as null.
func list[From, To any](from []From, one func(From) To) []To {
	to := make([]To, len(from))
	for i, value := range from {
		to[i] = one(value)
	}
	return to
}

// Channel describes a channel.
type Channel struct {
	ID            string      `json:"id"`
	Name          string      `json:"name"`
	Start         string      `json:"start"`
	End           string      `json:"end"`
	Messages      uint64      `json:"messages"`
	Trimmed       uint64      `json:"trimmed"`
	Online        bool        `json:"online"`
	Neighbours    []Neighbour `json:"neighbours"`
	CatchingUp    bool        `json:"catching_up"`
	Behind        int         `json:"behind"`
	Missing       []string    `json:"missing"`
	Outbox        int         `json:"outbox"`
	Owed          int         `json:"owed"`
	Stranded      int         `json:"stranded"`
	OutboxLost    uint64      `json:"outbox_lost"`
	Parked        int         `json:"parked"`
	ParkedMs      int64       `json:"parked_ms"`
	Heads         int         `json:"heads"`
	Busy          bool        `json:"busy"`
	Carrying      bool        `json:"carrying"`
	Floor         uint64      `json:"floor"`
	Skipped       uint64      `json:"skipped"`
	RetainBytes   int64       `json:"retain_bytes"`
	RetainSeconds int64       `json:"retain_seconds"`

	GiveUpAfterSeconds int64 `json:"give_up_after_seconds"`
	SkipBehind         int   `json:"skip_behind"`

	Owner         skein.Key  `json:"owner,omitzero"`
	Role          skein.Role `json:"role"`
	RecordsSynced bool       `json:"records_synced"`
	RecordsFull   bool       `json:"records_full"`

	Synced        bool           `json:"synced"`
	Paused        bool           `json:"paused"`
	Gaps          []string       `json:"gaps"`
	Unverified    []string       `json:"unverified"`
	DiskBytes     int64          `json:"disk_bytes"`
	DiskError     string         `json:"disk_error"`
	Recovering    string         `json:"recovering"`
	Overtaken     []string       `json:"overtaken"`
	Shelved       int            `json:"shelved"`
	OtherVersions []OtherVersion `json:"other_versions"`
	TopAuthors    []Author       `json:"top_authors"`
	Introducers   []Introducer   `json:"introducers"`
	Way           Way            `json:"way"`
	Fleet         *Fleet         `json:"fleet,omitempty"`
}

// OtherVersion describes a member that speaks another version of the protocol.
type OtherVersion struct {
	Addr    netip.AddrPort `json:"addr"`
	Version int            `json:"version"`
}

// Author describes what a member has lately added to the log.
type Author struct {
	Key      skein.Key `json:"key"`
	Messages uint64    `json:"messages"`
	Bytes    uint64    `json:"bytes"`
}

// Neighbour describes a link, or a keeper that the node is catching up from.
type Neighbour struct {
	Key     string  `json:"key"`
	Addr    string  `json:"addr"`
	RTTMs   float64 `json:"rtt_ms"`
	Relayed bool    `json:"relayed"`
	Loss    float64 `json:"loss"`
	RateIn  int64   `json:"rate_in"`
	RateOut int64   `json:"rate_out"`
	Keeper  bool    `json:"keeper"`
	Linked  bool    `json:"linked"`
}

// ChannelOf describes c, whose status is s.
func ChannelOf(c *skein.Channel, s skein.Status) Channel {
	return Channel{
		ID: c.ID().String(), Name: s.Name, Start: s.Start.String(), End: s.End.String(),
		Messages: max(s.End.Index, s.Start.Index) - s.Start.Index, Trimmed: s.Start.Index,
		Online: s.Online, Neighbours: list(s.Neighbours, neighbourOf), CatchingUp: s.CatchingUp, Behind: s.Behind, Missing: list(s.Missing, skein.ID.String),
		Outbox: s.Outbox, Owed: s.Owed, Stranded: s.Stranded, Recovering: s.Recovering, OutboxLost: s.Counters.OutboxLost,
		Parked: s.Parked, ParkedMs: s.ParkedFor.Milliseconds(), Heads: s.Heads, Busy: s.Busy, Carrying: s.Carrying,
		Floor: s.Floor, Skipped: s.Skipped, RetainBytes: s.RetainBytes, RetainSeconds: int64(s.RetainAge / time.Second),
		Unverified: list(s.Unverified, skein.ID.String), Overtaken: list(s.Overtaken, skein.ID.String), GiveUpAfterSeconds: int64(s.GiveUpAfter / time.Second),
		SkipBehind: s.SkipBehind, Synced: s.Synced, Paused: s.Paused, Gaps: list(s.Gaps, skein.ID.String), DiskBytes: s.DiskBytes, DiskError: s.DiskError, Shelved: s.Shelved,
		OtherVersions: list(s.OtherVersions, func(o skein.OtherVersion) OtherVersion { return OtherVersion(o) }),
		Owner:         s.Owner, Role: s.Role, RecordsSynced: s.RecordsSynced, RecordsFull: s.RecordsFull,
		Introducers: list(s.Introducers, introducerOf),
		Way:         Way(s.Way),
		Fleet:       fleetOf(s.Fleet),
		TopAuthors:  list(s.TopAuthors, func(a skein.Author) Author { return Author(a) }),
	}
}

func neighbourOf(n skein.Neighbour) Neighbour {
	return Neighbour{n.Key.String(), n.Addr.String(), float64(n.RTT.Microseconds()) / 1000, n.Relayed, n.Loss, int64(n.RateIn), int64(n.RateOut), n.Keeper, n.Linked}
}

// Summary says in a line how the link is doing.
func (n Neighbour) Summary() string {
	if n.Keeper && !n.Linked {
		return fmt.Sprintf("%.6s at %s: %.0f ms, a keeper", n.Key, n.Addr, n.RTTMs)
	}
	way := "at"
	if n.Relayed {
		way = "through"
	}
	return fmt.Sprintf("%.6s %s %s: %.0f ms, %.0f%% lost, %.1f kbit/s in, %.1f out",
		n.Key, way, n.Addr, n.RTTMs, 100*n.Loss, float64(n.RateIn)/125, float64(n.RateOut)/125)
}

// Summary says in a few words how the channel is doing.
func (c Channel) Summary() string {
	text := "up to date"
	switch {
	case c.Owner != skein.Key{} && c.Role == skein.None:
		text = "you are banned, or your invite was revoked"
	case c.Paused && len(c.Neighbours) == 0:
		text = "paused"
	case len(c.Neighbours) == 0 && (c.Fleet == nil || !c.Synced):
		text = "no other member in reach"
	case c.CatchingUp && c.Behind > 0:
		text = fmt.Sprintf("catching up, %d behind", c.Behind)
	case c.CatchingUp:
		text = "catching up"
	case !c.Synced:
		text = "not yet up to date"
	}
	if len(c.Introducers) > 0 && !slices.ContainsFunc(c.Introducers, func(in Introducer) bool { return in.State != "unreachable" }) {
		text += "; no introducer answers"
	}
	if way := c.Way.Summary(); way != "" {
		text += "; " + way
	}
	if c.Fleet != nil && c.Fleet.Error != "" {
		text += "; the keepers refuse: " + c.Fleet.Error
	}
	if c.DiskError != "" {
		text += "; the disk fails: " + c.DiskError
	}
	if c.Recovering != "" {
		text += "; sending waits for your earlier messages, since " + c.Recovering
	}
	if len(c.Overtaken) > 0 {
		text += fmt.Sprintf("; %d of yours came back after you had written later ones", len(c.Overtaken))
	}
	if c.Shelved > 0 {
		text += fmt.Sprintf("; %d unreadable files kept aside", c.Shelved)
	}
	if len(c.OtherVersions) > 0 {
		text += fmt.Sprintf("; %d out of reach, on another version of Skein", len(c.OtherVersions))
	}
	if c.Skipped > 0 {
		text += fmt.Sprintf("; %d skipped or given up", c.Skipped)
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
