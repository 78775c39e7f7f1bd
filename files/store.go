package files

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"kestrel.example/skein/internal/format/filesign"
)

const (
	// A request that fails with ErrUnavailable is tried this many times, with a delay that starts at firstDelay and doubles.
	// Tries that fail for lack of a network do not count until they have gone on for as long as a stall may last.
	attempts   = 4
	firstDelay = 200 * time.Millisecond
	// maxReply bounds what is read of a signer's reply, and maxReason what is quoted of an error's body.
	maxReply  = 16 << 10
	maxReason = 300
)

// store reads and writes objects through presigned URLs. It makes all of the package's network requests.
type store struct {
	signer  string
	allowed []string
	token   func() string
	sender  sender
	// tick is stallTick, except in tests.
	tick time.Duration
}

func newStore(config Config) (*store, error) {
	if _, err := originOf(config.Signer); err != nil {
		return nil, fmt.Errorf("the signer %q: %w", config.Signer, err)
	}
	if len(config.Allow) == 0 {
		return nil, errors.New("no origin of an object store is allowed")
	}
	s := &store{signer: config.Signer, token: config.Token, sender: newSender(config.Transport), tick: stallTick}
	for _, address := range config.Allow {
		origin, err := originOf(address)
		if err != nil {
			return nil, fmt.Errorf("the allowed origin %q: %w", address, err)
		}
		if strings.Count(strings.TrimSuffix(address, "/"), "/") > 2 {
			return nil, fmt.Errorf("the allowed origin %q has a path; give only %q", address, origin)
		}
		s.allowed = append(s.allowed, origin)
	}
	return s, nil
}

// originOf returns a URL's scheme, host and port in one spelling.
func originOf(address string) (string, error) {
	u, err := url.Parse(address)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return "", errors.New("not an http or https URL")
	}
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	return u.Scheme + "://" + net.JoinHostPort(strings.ToLower(u.Hostname()), port), nil
}

// do performs a request on one object, and returns at most limit bytes of the reply.
func (s *store) do(ctx context.Context, request filesign.Request, body []byte, limit int64) ([]byte, error) {
	for failed, offline := 0, 0; ; {
		reply, err := s.try(ctx, request, body, limit)
		if err != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		delay := firstDelay << failed
		if isOffline(err) && offline < stallTicks {
			offline, delay = offline+1, s.tick
		} else {
			failed++
		}
		if !errors.Is(err, ErrUnavailable) || failed == attempts {
			return reply, err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// isOffline reports whether a request has failed because the machine is between two networks.
func isOffline(err error) bool {
	lookup, isLookup := errors.AsType[*net.DNSError](err)
	return isLookup && !lookup.IsNotFound && !lookup.IsTimeout ||
		errors.Is(err, errNetworkLeft) || errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.ENETDOWN)
}

func (s *store) try(ctx context.Context, request filesign.Request, body []byte, limit int64) ([]byte, error) {
	address, err := s.presign(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("asking the signer: %w", err)
	}
	origin, err := originOf(address)
	if err != nil || !slices.Contains(s.allowed, origin) {
		return nil, fmt.Errorf("%w: the signer gave a URL at %q", ErrHostNotAllowed, origin)
	}
	status, reply, err := s.exchange(ctx, request.Method, address, http.Header{}, body, limit)
	if err != nil {
		return nil, err
	}
	if status == http.StatusNotFound && request.Method != http.MethodPut {
		return nil, fmt.Errorf("%w: %s", ErrMissing, request.File)
	}
	return reply, statusError(status, reply)
}

func (s *store) presign(ctx context.Context, request filesign.Request) (string, error) {
	header := http.Header{"Content-Type": {"application/json"}}
	if s.token != nil {
		header.Set("Authorization", "Bearer "+s.token())
	}
	body, _ := json.Marshal(request) // strings and numbers always encode
	status, body, err := s.exchange(ctx, http.MethodPost, s.signer, header, body, maxReply)
	if err != nil {
		return "", err
	}
	if err := statusError(status, body); err != nil {
		return "", err
	}
	var reply filesign.Reply
	if err := json.Unmarshal(body, &reply); err != nil {
		return "", fmt.Errorf("%w: the reply is not a signer's: %w", ErrUnavailable, err)
	}
	return reply.URL, nil
}

// exchange makes one HTTP request.
func (s *store) exchange(ctx context.Context, method, address string, header http.Header, body []byte, limit int64) (status int, reply []byte, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ctx, line := s.sender.trace(ctx)
	stall := &stallWatch{line: line}
	go stall.run(ctx, s.tick, cancel)
	// The outer error of a request quotes the URL, whose signature should stay out of logs.
	unavailable := func(err error) error {
		return fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(context.Cause(ctx), errors.Unwrap(err), err))
	}

	request, err := http.NewRequestWithContext(ctx, method, address, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Header = header
	if len(body) > 0 {
		request.Body, request.ContentLength = io.NopCloser(stall.watched(bytes.NewReader(body))), int64(len(body))
	}
	response, err := s.sender.send(request)
	if err != nil {
		return 0, nil, unavailable(err)
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		limit = maxReason
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), limit)+bytes.MinRead))
	if _, err := buffer.ReadFrom(stall.watched(io.LimitReader(response.Body, limit))); err != nil {
		return 0, nil, unavailable(err)
	}
	return response.StatusCode, buffer.Bytes(), nil
}

// brokenOff matches S3's answers to an upload that has paused for too long, or has ended short.
var brokenOff = regexp.MustCompile(`<Code>(RequestTimeout|IncompleteBody)</Code>`)

func statusError(status int, body []byte) error {
	kind := ErrRefused
	switch {
	case status/100 == 2:
		return nil
	case status/100 == 3:
		return fmt.Errorf("%w: the server sent a redirect (status %d), and none is followed", ErrHostNotAllowed, status)
	case status == http.StatusRequestEntityTooLarge:
		kind = ErrTooLarge
	case status >= 500, status == http.StatusRequestTimeout, status == http.StatusTooManyRequests, status == http.StatusBadRequest && brokenOff.Match(body):
		kind = ErrUnavailable
	}
	return fmt.Errorf("%w: status %d, %q", kind, status, bytes.TrimSpace(body))
}
