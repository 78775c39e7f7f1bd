package view

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"kestrel.example/skein"
)

// Retain checks retention limits that come from another language.
func Retain(bytes, seconds int64) (skein.JoinOption, error) {
	if bytes < 0 || seconds < 0 || seconds > math.MaxInt64/int64(time.Second) {
		return nil, fmt.Errorf("%w: a retention limit is negative or too large", ErrBadRequest)
	}
	return skein.Retain(bytes, time.Duration(seconds)*time.Second), nil
}

// Invite returns the text with which others join c.
func Invite(c *skein.Channel) (string, error) {
	inv := c.Invite()
	if inv.Check() != nil { // a channel that has ended gives the zero Invite
		return "", skein.ErrClosed
	}
	return inv.String(), nil
}

// State returns the state of the message with that ID, once it is confirmed or wait has passed.
func State(ctx context.Context, c *skein.Channel, id skein.ID, wait time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := c.WaitConfirmed(ctx, id); errors.Is(err, skein.ErrClosed) {
		return "", err
	}
	return c.State(id).String(), nil
}
