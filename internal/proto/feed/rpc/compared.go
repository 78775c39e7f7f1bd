package rpc

import "slices"

// RecordsCompared reports whether the member has compared its records with two keepers' in a look, or in a later one.
// Unlike the end of that look, it does not wait for any message.
func (v *Client) RecordsCompared(look Round) bool {
	return v.Ended(look) || slices.ContainsFunc(v.rounds, func(r *round) bool {
		_, _, compared := r.agreed(func(seat int) bool { return r.records[seat] == 0 })
		return r.debt.number >= look && compared
	})
}
