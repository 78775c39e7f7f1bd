package view

import (
	"context"
	"errors"
	"syscall"

	"kestrel.example/skein"
	"kestrel.example/skein/files"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/fallback"
	"kestrel.example/skein/internal/store/disk"
)

// These errors are the caller's, not the node's.
var (
	ErrBadRequest   = errors.New("bad request")
	ErrNotFound     = errors.New("not found")
	ErrUnauthorized = errors.New("unauthorized")
	ErrListener     = errors.New("the listener failed")
)

// ErrSetAside means that a channel cannot be used, since its files could not be opened.
var ErrSetAside = errors.New("the channel is set aside")

// ErrNoFileStore means that the node was started without an object store for attachments.
var ErrNoFileStore = errors.New("the node has no file store")

// kinds is searched in order, since some errors are also others.
var kinds = []struct {
	err  error
	code string
}{
	{hosts.ErrSyntax, "bad_request"},
	{fallback.ErrBadProxy, "bad_request"},
	{skein.ErrBadInvite, "bad_invite"},
	{skein.ErrNotAdmitted, "not_admitted"},
	{skein.ErrBadFleet, "bad_fleet"},
	{skein.ErrBadPush, "bad_request"},
	{skein.ErrOtherFleet, "other_fleet"},
	{skein.ErrOverQuota, "over_quota"},
	{skein.ErrNoKeepers, "no_keepers"},
	{ErrBadRequest, "bad_request"},
	{ErrUnauthorized, "unauthorized"},
	{ErrListener, "listener"},
	{ErrNotFound, "not_found"},
	{skein.ErrLeft, "not_found"},
	{skein.ErrUnknownMessage, "not_found"},
	{skein.ErrUnknownInvite, "not_found"},
	{skein.ErrForbidden, "not_allowed"},
	{skein.ErrPartial, "partial"},
	{ErrSetAside, "set_aside"},
	{skein.ErrKeyReused, "key_reused"},
	{skein.ErrUnknownAnswer, "unknown_answer"},
	{skein.ErrForgottenAnswer, "forgotten_answer"},
	{skein.ErrAsleep, "asleep"},
	{skein.ErrNotSynced, "not_synced"},
	{skein.ErrWrongKey, "wrong_key"},
	{skein.ErrForeignFolder, "foreign_folder"},
	{skein.ErrNoNode, "no_node"},
	{skein.ErrStalePosition, "stale_position"},
	{skein.ErrLocked, "locked"},
	{skein.ErrTrimmed, "trimmed"},
	{skein.ErrTooLarge, "too_large"},
	{skein.ErrBusy, "busy"},
	{skein.ErrFull, "full"},
	{disk.ErrFull, "full"},
	{skein.ErrDamaged, "damaged"},
	{skein.ErrClosed, "closed"},
	{ErrNoFileStore, "no_file_store"},
	{files.ErrBadRef, "bad_request"},
	{files.ErrTooLarge, "too_large"},
	{files.ErrMissing, "not_found"},
	{files.ErrDamaged, "file_damaged"},
	{files.ErrRefused, "file_refused"},
	{files.ErrHostNotAllowed, "host_not_allowed"},
	{files.ErrUnavailable, "file_store_unavailable"},
	{syscall.ENOSPC, "full"},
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
