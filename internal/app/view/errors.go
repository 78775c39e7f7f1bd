package view

import (
	"context"
	"errors"

	"kestrel.example/skein"
)

// These errors are the caller's, not the node's.
var (
	ErrBadRequest   = errors.New("bad request")
	ErrNotFound     = errors.New("not found")
	ErrUnauthorized = errors.New("unauthorized")
)

// kinds is searched in order, since some errors are also others.
var kinds = []struct {
	err  error
	code string
}{
	{skein.ErrBadInvite, "bad_invite"},
	{ErrBadRequest, "bad_request"},
	{ErrUnauthorized, "unauthorized"},
	{ErrNotFound, "not_found"},
	{skein.ErrLeft, "not_found"},
	{skein.ErrStalePosition, "stale_position"},
	{skein.ErrLocked, "locked"},
	{skein.ErrTrimmed, "trimmed"},
	{skein.ErrTooLarge, "too_large"},
	{skein.ErrBusy, "busy"},
	{skein.ErrFull, "full"},
	{skein.ErrDamaged, "damaged"},
	{skein.ErrClosed, "closed"},
	{context.Canceled, "closed"},
}

// Code returns the name by which other languages know err.
func Code(err error) string {
	for _, kind := range kinds {
		if errors.Is(err, kind.err) {
			return kind.code
		}
	}
	return "internal"
}
