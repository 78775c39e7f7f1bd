package node

import (
	"bytes"
	"time"

	"kestrel.example/skein/internal/store/smallfile"
)

// A phone's system ends most apps between two wakes. The node stores its resumption tickets, so that the next run's first calls
// do not cost each keeper a full handshake. The file is a cache: it is never synced, and no backup has it.

const (
	ticketsName = "tickets"
	// ticketsDelay lets the tickets of one wake share a write.
	ticketsDelay = 2 * time.Second
)

// ticketFile is what the node shares with storeTickets.
type ticketFile struct {
	// used is false on a keeper, which holds tickets only of other keepers.
	used bool
	// stored is what the file held at the start.
	stored []byte
	// Each asks for a write: due within ticketsDelay, and urgent at once.
	due, urgent chan struct{}
}

func newTicketFile() ticketFile {
	return ticketFile{due: make(chan struct{}, 1), urgent: make(chan struct{}, 1)}
}

func (f *ticketFile) changed(urgent bool) {
	signal := f.due
	if urgent {
		signal = f.urgent
	}
	select {
	case signal <- struct{}{}:
	default:
	}
}

// loadTickets follows the engine's start on a phone.
func (d *Driver) loadTickets() {
	stored, _ := smallfile.Peek(d.Disk, ticketsName) // without them, the next handshakes are full ones
	d.tickets.used, d.tickets.stored = true, stored
	d.Engine.ImportTickets(d.alarm.now(), stored)
}

// storeTickets keeps the file up to date until the node closes. No call waits for it.
func (d *Driver) storeTickets() {
	f, stored := &d.tickets, d.tickets.stored
	var delay <-chan time.Time
	for open := f.used; open; {
		select {
		case <-f.due:
			if delay == nil {
				delay = time.After(ticketsDelay)
			}
			continue
		case <-delay:
		case <-f.urgent:
		case <-d.Done:
			open = false
		}
		d.Mu.Lock()
		held := d.Engine.ExportTickets(d.alarm.now())
		d.Mu.Unlock()
		if delay = nil; bytes.Equal(held, stored) {
			continue
		}
		stored = held
		if err := smallfile.WriteNote(d.Disk, ticketsName, held, false); err != nil {
			_ = d.Disk.Remove(ticketsName) // it may hold one that has been shown
		}
	}
}
