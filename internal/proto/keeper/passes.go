package keeper

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// A channel has all the passes that it was attached with, and is charged to one. It moves to another only once that one
// takes no more. Otherwise any member could stop it, with a pass that is nearly used up.

// maxPasses bounds those of one channel. The roomiest stay.
const maxPasses = 32

// pass is a token that has been checked. There is one value for each token.
type pass struct {
	fleet.Admission
	token fleet.Token
	hash  uint64
}

func newPass(token fleet.Token, a fleet.Admission) *pass {
	sum := sha256.Sum256(token)
	return &pass{a, slices.Clone(token), binary.BigEndian.Uint64(sum[:])}
}

func room(limit int64) int64 { return cmp.Or(limit, math.MaxInt64) }

// serves reports whether p takes a channel whenever another pass would.
func (p *pass) serves(other *pass) bool {
	return p.Account == other.Account && room(p.Bytes) >= room(other.Bytes) && room(p.Channels) >= room(other.Channels)
}

// best returns the passes that are worth storing, the roomiest first. All keepers choose alike.
func best(policy fleet.Policy, passes []*pass) (chosen []*pass) {
	worth := func(p *pass) int64 {
		if slices.Contains(policy.Revoked, p.Account) {
			return room(p.Bytes) + math.MinInt64
		}
		return room(p.Bytes)
	}
	for _, p := range slices.SortedFunc(slices.Values(passes), func(a, b *pass) int {
		return cmp.Or(cmp.Compare(worth(b), worth(a)), cmp.Compare(room(b.Channels), room(a.Channels)), bytes.Compare(a.token, b.token))
	}) {
		if len(chosen) < maxPasses && !slices.ContainsFunc(chosen, func(better *pass) bool { return better.serves(p) }) {
			chosen = append(chosen, p)
		}
	}
	return chosen
}

// wallet holds a channel's passes.
type wallet struct {
	passes []*pass
	// writes counts those of the settings that are under way, and unsaved is true if the last has failed.
	writes  int
	unsaved bool
}

func (w *wallet) Storing() bool { return w.writes > 0 || w.unsaved }

func (w *wallet) Digest() (sum uint64) {
	for _, p := range w.passes {
		sum += p.hash
	}
	return sum
}

func (w *wallet) Items() (hashes []uint64, _ func(int) []byte) {
	for _, p := range w.passes {
		hashes = append(hashes, p.hash)
	}
	return hashes, func(i int) []byte { return w.passes[i].token }
}

// passesPart is a wallet as a metadata.Part.
type passesPart struct {
	*wallet
	keeper  *Keeper
	channel *kept
}

func (p passesPart) Take(items [][]byte) {
	for _, token := range items {
		p.keeper.addPasses(p.channel, token)
	}
}

// addPasses stores those that are good, and add to what an open channel has.
func (k *Keeper) addPasses(c *kept, tokens ...fleet.Token) {
	if passes := best(k.List().Policy, append(k.quotas.openAll(tokens...), c.passes...)); !slices.Equal(passes, c.passes) {
		c.passes = passes
		k.savePasses(c)
	}
}

// savePasses puts the best spare in the ticket, where a keeper of the first release looks for it.
func (k *Keeper) savePasses(c *kept) {
	c.writes, c.unsaved = c.writes+1, false
	c.Amend(func(s *engine.Settings) {
		ticket, _ := fleet.ParseTicket(s.Ticket) // opening the channel has checked it
		ticket.Token, ticket.Spare, s.Spares = c.pass.token, nil, nil
		for _, p := range slices.Backward(c.passes) {
			if p != c.pass {
				ticket.Spare, s.Spares = p.token, append(s.Spares, p.token)
			}
		}
		if raw := ticket.Append(nil); len(raw) <= fleet.MaxTicket {
			s.Ticket = raw
		} else {
			s.Spares = append(s.Spares, c.pass.token)
		}
	}, func(err error) {
		if c.writes, c.unsaved = c.writes-1, err != nil; err == nil && k.channels[c.ID()] == c {
			k.Stored(c.ID())
		}
	})
}

// AdmitTicket implements engine.Keeper.
func (k *Keeper) AdmitTicket(ticket fleet.Ticket) fleet.Refusal {
	id := ticket.Secret.Channel()
	if _, _, refusal := k.Seat(id); refusal != 0 && refusal != fleet.NoTicket {
		return refusal
	}
	p, refusal := k.quotas.check(ticket.Token, k.config.Wall())
	c := k.channels[id]
	if c == nil {
		if refusal == 0 && k.seats.UnopenedCount() > 0 { // the account's other channels may not be counted yet
			refusal = fleet.Opening
		}
		if refusal == 0 {
			refusal = k.quotas.refusesAnother(k.List().Policy, p)
		}
		if refusal == 0 {
			refusal = k.siblingsRefuse(id, p)
		}
		// A ticket's owner cannot be proved, so one that a sibling has stored comes first.
		if refusal == 0 && (ticket.Secret.Traits()&wire.Owned == 0 || k.seats.View(id) != fleet.View{}) {
			ticket.Spare = nil // it may have expired
			k.open(ticket, p)
		}
		return cmp.Or(refusal, fleet.Opening)
	}
	if refusal == 0 {
		k.addPasses(c, ticket.Token)
		refusal = k.quotas.refusesMove(k.List().Policy, c.tenant, p)
	}
	switch full := k.RefusesDeposit(c.Channel); {
	case full != 0 && (p == nil || !reached(c.bytes, k.List().Policy.ChannelBytes)): // the list's limit is no fault of a pass's
		return cmp.Or(refusal, full)
	case c.unsaved:
		return fleet.Broken
	case c.writes > 0:
		return fleet.Opening
	}
	return 0
}

// RefusesDeposit returns why a channel takes no new message, or 0.
func (k *Keeper) RefusesDeposit(c *engine.Channel) fleet.Refusal {
	return k.Refuses(c, &newest)
}

// newest stands for any new message.
var newest = wire.Bundle{ID: wire.ID{Height: wire.MaxHeight}}

// Refuses implements engine.Keeper.
func (k *Keeper) Refuses(channel *engine.Channel, next *wire.Bundle) fleet.Refusal {
	c, policy := k.channels[channel.ID()], k.List().Policy
	if k.seats.UnopenedCount() > 0 && (c.pass.Bytes > 0 || k.quotas.limit > 0) { // the channels that are not open may have used that up
		return fleet.Opening
	}
	defer k.quotas.measure(c, nil)
	k.quotas.measure(c, next) // one commit may log a whole parked branch
	refusal := k.quotas.refuses(policy, c.tenant)
	for i := 0; refusal != 0 && i < len(c.passes); i++ {
		if k.quotas.refusesMove(policy, c.tenant, c.passes[i]) == 0 {
			k.quotas.move(&c.tenant, c.passes[i])
			k.savePasses(c)
			return 0
		}
	}
	return refusal
}
