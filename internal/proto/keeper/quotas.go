package keeper

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/seat"
)

// leastBytes is what a channel counts as at least, since its small files take that much of a disk.
const leastBytes = 32 << 10

// quotas counts what each account stores on this keeper.
type quotas struct {
	fleet wire.Key
	// bytes is the size of all channels, and limit its bound or 0.
	bytes, limit int64
	accounts     map[string]*seat.Account
	// tokens holds those that were checked. Only the operator can make more.
	tokens map[string]*pass
}

// tenant is one channel's part in the quotas.
type tenant struct {
	pass  *pass
	bytes int64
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
		q.tokens, q.accounts = map[string]*pass{}, map[string]*seat.Account{}
	}
	if q.tokens[string(token)] = newPass(token, admission); q.accounts[admission.Account] == nil {
		q.accounts[admission.Account] = new(seat.Account)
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
	case reached(t.bytes, policy.ChannelBytes) || reached(q.accounts[a.Account].Bytes, a.Bytes) || reached(q.bytes, q.limit):
		return fleet.Full
	}
	return 0
}

func reached(amount, limit int64) bool { return limit > 0 && amount >= limit }

func (q *quotas) enter(a *pass) tenant {
	q.add(a, 1, leastBytes)
	return tenant{pass: a}
}

func (q *quotas) resize(t *tenant, bytes int64) {
	q.add(t.pass, 0, max(bytes, leastBytes)-max(t.bytes, leastBytes))
	t.bytes = bytes
}

// move charges a channel to another pass.
func (q *quotas) move(t *tenant, to *pass) {
	q.leave(*t)
	t.pass = to
	q.add(to, 1, max(t.bytes, leastBytes))
}

func (q *quotas) leave(t tenant) { q.add(t.pass, -1, -max(t.bytes, leastBytes)) }

func (q *quotas) add(a *pass, channels, bytes int64) {
	account := q.accounts[a.Account]
	account.Channels += channels
	account.Bytes += bytes
	q.bytes += bytes
}

func (q *quotas) byAccount() map[string]seat.Account {
	used := map[string]seat.Account{}
	for name, account := range q.accounts {
		if account.Channels > 0 {
			used[name] = *account
		}
	}
	return used
}
