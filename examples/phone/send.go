package main

import (
	"crypto/rand"
	"errors"
	"slices"
)

// Draft is a message that the user has written, and that Skein may not have yet.
type Draft struct {
	Key      string // the idempotency key
	Channel  string
	Text     string
	ReplyTo  string // the ID of the message that it answers, if any
	Mentions string // the keys of the members to notify, if any
}

// Send is called when the user taps "Send". It returns the message's ID.
func (a *App) Send(draft Draft) (id string, err error) {
	a.sending.Lock()
	defer a.sending.Unlock()
	draft.Key = rand.Text()
	err = a.db.Update(func(t *Tables) { t.Drafts = append(t.Drafts, draft) })
	if err != nil {
		return "", err
	}
	return a.submitAll(draft.Channel)
}

// submitAll submits a channel's drafts in order, and returns the last one's ID. It stops at a failure, so that none overtakes another.
func (a *App) submitAll(channel string) (id string, err error) {
	for _, draft := range a.db.Read().Drafts {
		if draft.Channel == channel && err == nil {
			id, err = a.submit(draft)
		}
	}
	return id, err
}

// submit hands a stored draft to Skein, and deletes the draft once Skein has it on disk.
func (a *App) submit(draft Draft) (string, error) {
	channel, err := a.node.Channel(draft.Channel)
	if err != nil {
		return "", err
	}
	sent, err := channel.SendDraft(draft.Key, []byte(draft.Text), draft.ReplyTo, draft.Mentions)
	if err != nil {
		return "", err
	}
	return sent.ID, a.db.Update(func(t *Tables) {
		t.Drafts = slices.DeleteFunc(t.Drafts, func(d Draft) bool { return d.Key == draft.Key })
	})
}

// RetryDrafts sends the drafts that a crash or an error has left behind.
func (a *App) RetryDrafts() error {
	a.sending.Lock()
	defer a.sending.Unlock()
	var failures []error
	channels := a.node.Channels()
	for i := range channels.Len() {
		_, err := a.submitAll(channels.Get(i).ID())
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
