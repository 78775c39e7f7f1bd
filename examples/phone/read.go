package main

import (
	"log"
	"slices"

	"kestrel.example/skein/mobile"
)

// Row is a message in the app's database.
type Row struct{ Post, ID, Author, Text string }

// reader copies one channel's log into the database. It is a mobile.Listener.
type reader struct {
	db      *Database
	channel *mobile.Channel
}

// follow reads a channel from the stored position, until the node closes.
func (a *App) follow(channel *mobile.Channel) error {
	position := a.db.Read().Positions[channel.ID()] // empty at first
	_, err := channel.Follow(position, reader{a.db, channel})
	return err
}

// OnMessages stores the messages and the new position in one transaction.
func (r reader) OnMessages(page *mobile.Page) error {
	return r.db.Update(func(t *Tables) {
		for i := range page.Len() {
			m := page.Get(i)
			t.Positions[m.Channel] = m.Position
			// In SQL, a unique index on Post does this.
			stored := slices.ContainsFunc(t.Rows[m.Channel], func(row Row) bool { return row.Post == m.Post })
			if !stored && len(m.Payload) > 0 {
				t.Rows[m.Channel] = append(t.Rows[m.Channel], Row{m.Post, m.ID, m.Author, string(m.Payload)})
			}
		}
	})
}

// OnEnd is called when no more messages follow.
func (r reader) OnEnd(message string) error {
	switch mobile.ErrorCode(message) {
	case "stale_position", "trimmed":
		// The log no longer has the stored position. Read all that it does have.
		_, err := r.channel.Follow(r.channel.Start(), r)
		return err
	case "closed":
		return nil
	default:
		log.Print("reading has stopped until the next start: ", message)
		return nil
	}
}

// OnStatus takes the channel's status, from which an app shows "Offline" or "Catching up".
func (r reader) OnStatus(string) error { return nil }

// OnEphemeral takes messages that are not stored, such as typing notices.
func (r reader) OnEphemeral(*mobile.Ephemeral) error { return nil }
