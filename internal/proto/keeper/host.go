package keeper

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/keeper/replica"
	"kestrel.example/skein/internal/proto/shared/metadata"
)

// mostWanted is how many IDs one want names.
const mostWanted = 64

// host is a keeper as its seats see it.
type host Keeper

func (h *host) Call(to fleet.Keeper, request []byte, done func(mono.Time, []byte)) (cancel func()) {
	return h.node.Call(&session.Call{To: session.Server(to), Request: request, Done: done})
}

func (h *host) Redial(to fleet.Keeper) { h.node.Redial(session.Server(to)) }

func (h *host) Save(r replica.Record, done func(mono.Time, error)) {
	h.node.InCommit(func() error { return save(h.config.FS, r) }, func(err error) { done(h.node.Now(), err) })
}

func (h *host) Wall() time.Time { return h.config.Wall() }

func (h *host) Heads(id wire.ChannelID) []wire.ID { return h.channels[id].SharedHeads() }

func (h *host) Ticket(id wire.ChannelID) []byte { return h.channels[id].Settings().Ticket }

func (h *host) Has(channel wire.ChannelID, id wire.ID) bool { return h.channels[channel].Had(id) }

// Open goes by no limit, since the sibling may have given receipts in the channel.
func (h *host) Open(raw []byte) {
	ticket, err := fleet.ParseTicket(raw)
	if err != nil || !h.seats.Seated(ticket.Secret.Channel()) || h.seats.Unopened(ticket.Secret.Channel()) {
		return
	}
	if c := h.channels[ticket.Secret.Channel()]; c == nil {
		if p, err := h.quotas.open(ticket.Token); err == nil {
			(*Keeper)(h).open(ticket, p)
		}
	} else if c.Channel != nil {
		(*Keeper)(h).addPasses(c, ticket.Token, ticket.Spare)
	}
}

func (h *host) Metadata(id wire.ChannelID) metadata.Metadata { return h.channels[id].metadata }

// AskRecords also links to a sibling whose answer is not whole, since a long record may keep it from ever being so.
func (h *host) AskRecords(id wire.ChannelID, from fleet.Keeper, done func(whole bool)) (cancel func()) {
	c := h.channels[id]
	return c.Hosted().AskRecords(from, func(whole bool) {
		c.linksForRecords = !whole
		if done(whole); !whole {
			c.FetchFrom(from, nil)
		}
	})
}

func (h *host) Want(id wire.ChannelID, heads []wire.ID) replica.Want {
	c := h.channels[id]
	top, lacking := c.Lacking(heads)
	// What is parked and waits for no bundle may wait for a void pass, which only a link brings. Wants in vain lead to one.
	if len(lacking) == 0 && c.owned && !c.Mending() {
		logged := c.Hosted().LogHeads()
		lacking = slices.DeleteFunc(slices.Clone(heads), func(head wire.ID) bool { return c.Had(head) || slices.Contains(logged, head) })
	}
	return replica.Want{Channel: id, Above: top, IDs: lacking[:min(len(lacking), mostWanted)]}
}

func (h *host) Supply(w replica.Want, bytes int) (bundles [][]byte, expired []wire.ID) {
	for _, id := range w.IDs {
		if h.channels[w.Channel].Expired(id) {
			expired = append(expired, id)
		}
	}
	return h.bundlesFor(w, bytes), expired
}

// bundlesFor gives nothing if that is more than it may, since none of the newest part could be delivered.
func (h *host) bundlesFor(w replica.Want, bytes int) (raws [][]byte) {
	var bundles []*wire.Bundle
	seen := map[wire.ID]bool{}
	for queue := w.IDs; len(queue) > 0; queue = queue[1:] {
		if seen[queue[0]] {
			continue
		}
		if seen[queue[0]] = true; bytes <= 0 {
			return nil
		}
		if b := h.channels[w.Channel].Bundle(queue[0]); b != nil {
			bundles, bytes = append(bundles, b), bytes-len(b.Raw)
			queue = append(queue, slices.DeleteFunc(slices.Clone(b.Parents), func(id wire.ID) bool { return id.Height <= w.Above })...)
		}
	}
	slices.SortFunc(bundles, func(a, b *wire.Bundle) int { return a.ID.Compare(b.ID) })
	for _, b := range bundles {
		raws = append(raws, b.Raw)
	}
	return raws
}

func (h *host) Take(id wire.ChannelID, from wire.Key, bundles [][]byte, expired []wire.ID) {
	h.channels[id].TakeFromSibling(from, bundles)
	for _, head := range expired {
		h.channels[id].TakeExpired(head)
	}
}

func (h *host) Fetch(id wire.ChannelID, from fleet.Keeper, heads []wire.ID) {
	h.channels[id].FetchFrom(from, heads)
}

func (h *host) Listed() {
	k, now := (*Keeper)(h), h.node.Now()
	k.released = nil // the seats decide anew
	k.advertise(now)
	for _, c := range k.node.Channels() {
		k.follow(now, k.channels[c.ID()])
	}
}

func (h *host) Release(id wire.ChannelID) {
	h.released, h.seekAt = append(h.released, id), max(h.seekAt, h.node.Now())
}

// countFull counts the channels that take no more. It measures only those whose last measure is at a limit, since a new
// message is never charged more than that.
func (k *Keeper) countFull() (full int) {
	var atLimit []*kept
	for _, c := range k.channels {
		if c.Channel != nil && k.quotas.refuses(k.List().Policy, c.tenant) != 0 {
			atLimit = append(atLimit, c)
		}
	}
	slices.SortFunc(atLimit, func(a, b *kept) int { return strings.Compare(a.ID().String(), b.ID().String()) }) // one may move to another pass
	for _, c := range atLimit {
		if k.RefusesDeposit(c.Channel) != 0 {
			full++
		}
	}
	return full
}

func (h *host) Usage() replica.Usage {
	k := (*Keeper)(h)
	usage := replica.Usage{Channels: len(k.channels) + k.seats.UnopenedCount(), Bytes: k.quotas.bytes + k.quotas.past, Accounts: k.quotas.byAccount()}
	unreadable := func(id wire.ChannelID, err error) {
		usage.Broken, usage.Unreadable = usage.Broken+1, fmt.Sprintf("channel %v: %v", id, err)
	}
	for _, a := range k.node.SetAside() {
		unreadable(a.Channel, a.Err)
	}
	for _, c := range k.toReview {
		if !k.isOpen(c) {
			continue
		}
		if err := c.Hosted().Fault(); err != nil {
			unreadable(c.ID(), err)
		} else if c.Mending() {
			usage.Broken++
		}
	}
	usage.Full = k.countFull()
	k.mirrors.Count(&usage)
	if fault := cmp.Or(k.node.Stall(), k.node.DiskFault()); fault != nil {
		usage.DiskError = fault.Error()
	}
	pushes := k.node.Pushes().Outcomes
	usage.Pushed, usage.PushesPutOff = pushes[push.Sent], pushes[push.Later]+pushes[push.Unanswered]+pushes[push.Refused]
	usage.PushesRefused, usage.PushesGone, usage.PushError = pushes[push.Refused], pushes[push.Gone], k.node.Pushes().Cause
	usage.Stored, usage.Load = k.stored, k.node.Load()
	if k.config.FrontsLoad != nil {
		usage.Load = usage.Plus(k.config.FrontsLoad())
	}
	return usage
}
