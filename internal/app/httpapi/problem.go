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
	// Start is where what is left of a trimmed log begins.
	Start string `json:"start,omitempty"`
}

var statusOfCode = map[string]int{
	"bad_invite":     http.StatusBadRequest,
	"bad_request":    http.StatusBadRequest,
	"unauthorized":   http.StatusUnauthorized,
	"not_found":      http.StatusNotFound,
	"stale_position": http.StatusConflict,
	"trimmed":        http.StatusGone,
	"too_large":      http.StatusRequestEntityTooLarge,
	"busy":           http.StatusTooManyRequests,
	"full":           http.StatusInsufficientStorage,
	"damaged":        http.StatusServiceUnavailable,
	"closed":         http.StatusServiceUnavailable,
}

func problemOf(err error) (status int, p problem) {
	p = problem{Code: view.Code(err), Error: err.Error()}
	if t, ok := errors.AsType[trimmedError](err); ok {
		p.Start = t.start.String()
	}
	return cmp.Or(statusOfCode[p.Code], http.StatusInternalServerError), p
}

type trimmedError struct {
	error
	start skein.Position
}

func (t trimmedError) Unwrap() error { return t.error }

// withStart adds to an ErrTrimmed where the reader can go on.
func withStart(err error, c *skein.Channel) error {
	if errors.Is(err, skein.ErrTrimmed) {
		return trimmedError{err, c.Start()}
	}
	return err
}
