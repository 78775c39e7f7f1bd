package session

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// This file has the tickets that a caller holds. A phone's system ends sleeping apps, so its owner may store them for the next run.
//
//	stored tickets  caller's key[32] | { server's key[32] | when it came, in Unix seconds[8] | secret[32] | ticket }

// maxHeldTickets bounds the servers for which a caller holds a ticket.
const maxHeldTickets = 1024

// heldTicket is a ticket as its caller stores it.
type heldTicket struct {
	sealed []byte
	secret secret
	cameAt mono.Time
}

func (e *Endpoint) storeTicket(server wire.Key, ticket heldTicket) {
	if len(ticket.sealed) == ticketSize && len(e.tickets) < maxHeldTickets {
		ticket.sealed = slices.Clone(ticket.sealed)
		e.tickets[server] = ticket
		e.ticketsChanged(false)
	}
}

// spendTicket precedes a hello that shows the server's ticket.
func (e *Endpoint) spendTicket(server wire.Key) {
	delete(e.tickets, server)
	e.ticketsChanged(true)
}

func (e *Endpoint) ticketsChanged(shown bool) {
	if e.config.OnTickets != nil {
		e.config.OnTickets(shown)
	}
}

// ExportTickets encodes those that it has not shown yet. Wall is the wall clock's time now. The result holds secrets. Its owner
// replaces it once a ticket has been shown, since an observer could link two sessions by the same ticket.
func (e *Endpoint) ExportTickets(now mono.Time, wall time.Time) (stored []byte) {
	if len(e.tickets) > 0 {
		stored = slices.Clone(e.self.key[:])
	}
	for _, server := range slices.SortedFunc(maps.Keys(e.tickets), func(a, b wire.Key) int { return bytes.Compare(a[:], b[:]) }) {
		ticket := e.tickets[server]
		cameAt := binary.BigEndian.AppendUint64(nil, uint64(wall.Add(ticket.cameAt.Sub(now)).Round(time.Second).Unix()))
		stored = append(stored, slices.Concat(server[:], cameAt, ticket.secret[:], ticket.sealed)...)
	}
	return stored
}

// ImportTickets takes what an earlier run has exported, apart from the tickets that have expired. It takes none of a run with
// another key, since a server would take this caller for that one.
func (e *Endpoint) ImportTickets(now mono.Time, wall time.Time, stored []byte) {
	stored, own := bytes.CutPrefix(stored, e.self.key[:])
	for r := wire.NewReader(stored); own && r.Len() > 0; {
		var server wire.Key
		var ticket heldTicket
		r.Fill(server[:])
		age := wall.Sub(time.Unix(int64(r.Uint64()), 0))
		r.Fill(ticket.secret[:])
		if ticket.sealed = r.Bytes(ticketSize); r.Err() != nil {
			return
		}
		if age.Abs() < ticketLife {
			ticket.cameAt = now.Add(-age)
			e.storeTicket(server, ticket)
		}
	}
}
