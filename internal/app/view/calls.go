package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/store"
)

// Retain checks retention limits that come from another language.
func Retain(bytes, seconds int64) (skein.JoinOption, error) {
	if bytes < 0 || !isDuration(seconds) {
		return nil, fmt.Errorf("%w: a retention limit is negative or too large", ErrBadRequest)
	}
	return skein.Retain(bytes, time.Duration(seconds)*time.Second), nil
}

// GiveUpAfter checks a time that comes from another language.
func GiveUpAfter(seconds int64) (skein.JoinOption, error) {
	if !isDuration(seconds) {
		return nil, fmt.Errorf("%w: the time after which to give up is negative or too large", ErrBadRequest)
	}
	return skein.GiveUpAfter(time.Duration(seconds) * time.Second), nil
}

func isDuration(seconds int64) bool {
	return 0 <= seconds && seconds <= math.MaxInt64/int64(time.Second)
}

// SetDiskBudget checks a budget that comes from another language, and sets it.
func SetDiskBudget(node *skein.Node, bytes int64) error {
	if bytes < 0 {
		return fmt.Errorf("%w: the disk budget is negative", ErrBadRequest)
	}
	return node.SetDiskBudget(bytes)
}

// BadRequest marks an error, if there is one, as the caller's.
func BadRequest(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrBadRequest, err)
}

// ParsePosition is [skein.ParsePosition] of a caller's text.
func ParsePosition(text string) (skein.Position, error) {
	position, err := skein.ParsePosition(text)
	return position, BadRequest(err)
}

// ParseID is [skein.ParseID] of a caller's text.
func ParseID(text string) (skein.ID, error) {
	id, err := skein.ParseID(text)
	return id, BadRequest(err)
}

// ParseIDs reads a list of IDs, as [Fields] splits it.
func ParseIDs(list string) (ids []skein.ID, err error) {
	for _, text := range Fields(list) {
		id, err := ParseID(text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// Fields splits a list at commas and spaces.
func Fields(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }

// Find returns the channel with an ID, or says why the node has none to use.
func Find(node *skein.Node, id skein.ChannelID) (*skein.Channel, error) {
	if c, ok := node.Channel(id); ok {
		return c, nil
	}
	for _, aside := range node.Status().SetAside {
		if aside.ID == id {
			return nil, fmt.Errorf("%w: %s", ErrSetAside, aside.Reason)
		}
	}
	return nil, fmt.Errorf("%w: this node is not in channel %v", ErrNotFound, id)
}

// Within makes a call with a context that ends after wait.
func Within(ctx context.Context, wait time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return call(ctx)
}

// Invite returns the text with which others join c.
func Invite(c *skein.Channel) (string, error) {
	inv, err := liveInvite(c)
	if err := cmp.Or(Ended(c), err); err != nil {
		return "", err
	}
	return inv.String(), nil
}

// Ended fails after Leave or Close. The Go API's getters give zero values then, which are no answers.
func Ended(c *skein.Channel) error {
	if _, err := c.Message(skein.ID{}); errors.Is(err, skein.ErrLeft) || errors.Is(err, skein.ErrClosed) {
		return err
	}
	return nil
}

// State returns the state of the message with that ID, once it is confirmed or wait has passed.
func State(ctx context.Context, c *skein.Channel, id skein.ID, wait time.Duration) (string, error) {
	err := Within(ctx, wait, func(ctx context.Context) error { return c.WaitConfirmed(ctx, id) })
	if errors.Is(err, skein.ErrClosed) || errors.Is(err, store.ErrUnreadable) {
		return "", err
	}
	return c.State(id).String(), nil
}
