package keeper

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// leastBytes is what a channel counts as at least, since its small files take that much of a disk.
const leastBytes = 32 << 10

// quotas counts what each account stores on this keeper.
type quotas struct {
	fleet wire.Key
	// bytes and past are the sums of the tenants', and limit is their bound or 0.
	bytes, past, limit int64
	accounts           map[string]*replica.Account
	// tokens holds those that were checked. Only the operator can make more.
	tokens map[string]*pass
}

// tenant is one channel's part in the quotas.
type tenant struct {
	pass  *pass
	bytes int64
	// past is the size of its record of expired IDs. That never shrinks, so it would fill any quota for good.
	past int64
}

func (q *quotas) open(token fleet.Token) (*pass, error) {
	if known := q.tokens[string(token)]; known != nil {
		return known, nil
	}
	admission, err := token.Open(q.fleet)
	if err != nil {
		return nil, err
	}
	if q.tokens == nil {
		q.tokens, q.accounts = map[string]*pass{}, map[string]*replica.Account{}
	}
	if q.tokens[string(token)] = newPass(token, admission); q.accounts[admission.Account] == nil {
		q.accounts[admission.Account] = new(replica.Account)
	}
	return q.tokens[string(token)], nil
}

// openAll returns the passes of those tokens that are good.
func (q *quotas) openAll(tokens ...fleet.Token) (passes []*pass) {
	for _, token := range tokens {
		if p, err := q.open(token); err == nil {
			passes = append(passes, p)
		}
	}
	return passes
}

// check returns the pass of a token that a phone shows, or why it is none.
func (q *quotas) check(token fleet.Token, wall time.Time) (*pass, fleet.Refusal) {
	switch a, err := q.open(token); {
	case err != nil:
		return nil, fleet.BadToken
	case !a.Expires.IsZero() && wall.After(a.Expires):
		return nil, fleet.Expired
	default:
		return a, 0
	}
}

// refusesAnother returns why an account takes no further channel, or 0.
func (q *quotas) refusesAnother(policy fleet.Policy, a *pass) fleet.Refusal {
	if reached(q.accounts[a.Account].Channels, a.Channels) {
		return fleet.TooManyChannels
	}
	return q.refuses(policy, tenant{pass: a})
}

// refusesMove returns why a channel would take no more under another pass, or 0.
func (q *quotas) refusesMove(policy fleet.Policy, t tenant, to *pass) fleet.Refusal {
	if to.Account != t.pass.Account && reached(q.accounts[to.Account].Channels, to.Channels) {
		return fleet.TooManyChannels
	}
	defer q.move(&t, t.pass)
	q.move(&t, to)
	return q.refuses(policy, t)
}

// refuses returns why a channel takes no more, or 0.
func (q *quotas) refuses(policy fleet.Policy, t tenant) fleet.Refusal {
	switch a := t.pass; {
	case slices.Contains(policy.Revoked, a.Account):
		return fleet.Revoked
	case reached(t.bytes, policy.ChannelBytes) || reached(q.accounts[a.Account].Bytes, a.Bytes) || reached(q.bytes+min(q.past, q.limit/2), q.limit):
		return fleet.Full
	}
	return 0
}

func reached(amount, limit int64) bool { return limit > 0 && amount >= limit }

func (q *quotas) enter(a *pass) tenant {
	q.add(tenant{pass: a}, 1)
	return tenant{pass: a}
}

// measure takes a channel's size, as it counts when a bundle or nil is to be logged.
func (q *quotas) measure(c *kept, next *wire.Bundle) {
	q.leave(c.tenant)
	c.bytes, c.past = c.Charged(next)
	q.add(c.tenant, 1)
}

// move charges a channel to another pass.
func (q *quotas) move(t *tenant, to *pass) {
	q.leave(*t)
	t.pass = to
	q.add(*t, 1)
}

func (q *quotas) leave(t tenant) { q.add(t, -1) }

// add counts a tenant, or with -1 takes it off.
func (q *quotas) add(t tenant, sign int64) {
	account, bytes := q.accounts[t.pass.Account], sign*max(t.bytes, leastBytes)
	account.Channels += sign
	account.Bytes += bytes
	q.bytes += bytes
	q.past += sign * t.past
}

func (q *quotas) byAccount() map[string]replica.Account {
	used := map[string]replica.Account{}
	for name, account := range q.accounts {
		if account.Channels > 0 {
			used[name] = *account
		}
	}
	return used
}
