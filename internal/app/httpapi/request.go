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
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

const (
	// maxJSON bounds a request's JSON, in bytes: room for an invite inside a long mail, or for the
	// positions of 15,000 channels.
	maxJSON = 1 << 20
	// A page holds defaultLimit messages unless asked, and at most maxLimit.
	defaultLimit = 100
	maxLimit     = 1000
	// A request waits for at most maxWait, and a sync for defaultSyncWait unless asked.
	maxWait         = time.Hour
	defaultSyncWait = 30 * time.Second
)

// decode reads a JSON body. An unknown key is an error, so that a misspelt one cannot pass for a default.
func decode(w http.ResponseWriter, r *http.Request, into any) error {
	body, err := readPayload(w, r, maxJSON)
	if err != nil {
		return err
	}
	if !utf8.Valid(body) { // the decoder would replace such bytes in silence
		return fmt.Errorf("%w: the body is not UTF-8", view.ErrBadRequest)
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
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), skein.MaxPayload)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, limit))
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return nil, fmt.Errorf("%w: the limit is %d bytes", skein.ErrTooLarge, limit)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// The node itself may have been frozen. Clients retry after a broken connection, and never after a 400.
		panic(http.ErrAbortHandler)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: reading the body: %w", view.ErrBadRequest, err)
	}
	return body.Bytes(), nil
}

// parameters returns the query, which may hold only the names given: a misspelt "after" that was ignored
// would deliver the whole log again. Only "answers" and "mentions" are lists.
func parameters(r *http.Request, names ...string) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", view.ErrBadRequest, err)
	}
	for name, values := range query {
		if !slices.Contains(names, name) || len(values) > 1 && name != "answers" && name != "mentions" {
			return nil, fmt.Errorf("%w: parameter %q is unknown or repeated; this request takes %q", view.ErrBadRequest, name, names)
		}
	}
	return query, nil
}

// idempotencyKey returns the key of a request. The header's standard quotes it, and most clients do not,
// so both forms name one key.
func idempotencyKey(r *http.Request) (string, error) {
	if len(r.Header.Values("Idempotency-Key")) > 1 {
		return "", fmt.Errorf("%w: the request has several Idempotency-Key headers", view.ErrBadRequest)
	}
	key := r.Header.Get("Idempotency-Key")
	if len(key) >= 2 && key[0] == '"' && key[len(key)-1] == '"' {
		key = unescape.Replace(key[1 : len(key)-1])
	}
	return key, nil
}

var unescape = strings.NewReplacer(`\"`, `"`, `\\`, `\`)

func channelID(r *http.Request) (skein.ChannelID, error) {
	id, err := skein.ParseChannelID(r.PathValue("channel"))
	if err != nil {
		return id, fmt.Errorf("%w: %w", view.ErrNotFound, err)
	}
	return id, nil
}

// waitOf returns the time that a request whose only parameter is "wait" asks for, or else usual.
func waitOf(w http.ResponseWriter, r *http.Request, usual time.Duration, others ...string) (time.Duration, error) {
	// A wait must end when its client goes, and the server notices that only once the body has been read.
	if _, err := readPayload(w, r, maxJSON); err != nil {
		return 0, err
	}
	query, err := parameters(r, append(others, "wait")...)
	if err != nil || query.Get("wait") == "" {
		return usual, err
	}
	seconds, err := strconv.ParseFloat(query.Get("wait"), 64)
	if inRange := seconds >= 0 && seconds <= maxWait.Seconds(); err != nil || !inRange {
		return 0, fmt.Errorf("%w: wait is %q, not a number of seconds from 0 to %v", view.ErrBadRequest, query.Get("wait"), maxWait.Seconds())
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

func limitOf(query url.Values) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(defaultLimit)))
	if err != nil || limit < 1 || limit > maxLimit {
		return 0, fmt.Errorf("%w: limit is %q, not a number from 1 to %d", view.ErrBadRequest, query.Get("limit"), maxLimit)
	}
	return limit, nil
}
