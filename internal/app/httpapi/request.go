package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

const (
	// maxJSON bounds a request's JSON, in bytes: room for an invite inside a long mail.
	maxJSON = 1 << 20
	// A page holds defaultLimit messages unless asked, and at most maxLimit.
	defaultLimit = 100
	maxLimit     = 1000
)

// decode reads a JSON body. An unknown key is an error, so that a misspelt one cannot pass for a default.
func decode(w http.ResponseWriter, r *http.Request, into any) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxJSON))
	if err != nil {
		return fmt.Errorf("%w: reading the body: %w", view.ErrBadRequest, err)
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the body is not the JSON expected: %w", view.ErrBadRequest, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the body goes on after its JSON object", view.ErrBadRequest)
	}
	return nil
}

// readPayload reads a raw body of at most limit bytes.
func readPayload(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), limit)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, limit))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return nil, fmt.Errorf("%w: the limit is %d bytes", skein.ErrTooLarge, limit)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: reading the body: %w", view.ErrBadRequest, err)
	}
	return body.Bytes(), nil
}

// parameters returns the query, which may hold only the names given: a misspelt "after" that was ignored
// would deliver the whole log again.
func parameters(r *http.Request, names ...string) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", view.ErrBadRequest, err)
	}
	for name, values := range query {
		if !slices.Contains(names, name) || len(values) > 1 {
			return nil, fmt.Errorf("%w: parameter %q is unknown or repeated; this request takes %q", view.ErrBadRequest, name, names)
		}
	}
	return query, nil
}

func limitOf(query url.Values) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(defaultLimit)))
	if err != nil || limit < 1 || limit > maxLimit {
		return 0, fmt.Errorf("%w: limit is %q, not a number from 1 to %d", view.ErrBadRequest, query.Get("limit"), maxLimit)
	}
	return limit, nil
}

func parsePosition(text string) (skein.Position, error) {
	position, err := skein.ParsePosition(text)
	if err != nil {
		return position, fmt.Errorf("%w: %w", view.ErrBadRequest, err)
	}
	return position, nil
}
