package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

var errNoToken = fmt.Errorf(`%w: send "Authorization: Bearer TOKEN", with the file "token" in the node's folder`, view.ErrUnauthorized)

// problem is the body of every error.
type problem struct {
	Code  string `json:"code"`
	Error string `json:"error"`
	// Channel is the channel at fault, in a request about several.
	Channel string `json:"channel,omitempty"`
	// Start is where what is left of a trimmed log begins.
	Start string `json:"start,omitempty"`
}

var statusOfCode = map[string]int{
	"bad_invite":       http.StatusBadRequest,
	"bad_fleet":        http.StatusBadRequest,
	"not_admitted":     http.StatusForbidden,
	"other_fleet":      http.StatusConflict,
	"over_quota":       http.StatusInsufficientStorage,
	"no_keepers":       http.StatusGatewayTimeout,
	"bad_request":      http.StatusBadRequest,
	"unauthorized":     http.StatusUnauthorized,
	"not_allowed":      http.StatusForbidden,
	"partial":          http.StatusConflict,
	"not_found":        http.StatusNotFound,
	"stale_position":   http.StatusConflict,
	"unknown_answer":   http.StatusConflict,
	"forgotten_answer": http.StatusConflict,
	"asleep":           http.StatusConflict,
	"key_reused":       http.StatusUnprocessableEntity,
	"not_synced":       http.StatusGatewayTimeout,
	"set_aside":        http.StatusServiceUnavailable,
	"trimmed":          http.StatusGone,
	"too_large":        http.StatusRequestEntityTooLarge,
	"busy":             http.StatusTooManyRequests,
	"full":             http.StatusInsufficientStorage,
	"damaged":          http.StatusServiceUnavailable,
	"closed":           http.StatusServiceUnavailable,

	"no_file_store":          http.StatusNotImplemented,
	"file_damaged":           http.StatusBadGateway,
	"file_refused":           http.StatusBadGateway,
	"host_not_allowed":       http.StatusBadGateway,
	"file_store_unavailable": http.StatusBadGateway,
}

func problemOf(err error) (status int, p problem) {
	p = problem{Code: view.Code(err), Error: err.Error()}
	if in, ok := errors.AsType[*skein.ChannelError](err); ok {
		if p.Channel = in.Channel.String(); errors.Is(err, skein.ErrTrimmed) {
			p.Start = in.Start.String()
		}
	}
	return cmp.Or(statusOfCode[p.Code], http.StatusInternalServerError), p
}

// withStart adds to an ErrTrimmed where the reader can go on.
func withStart(err error, c *skein.Channel) error {
	if errors.Is(err, skein.ErrTrimmed) {
		return &skein.ChannelError{Channel: c.ID(), Start: c.Start(), Err: err}
	}
	return err
}
