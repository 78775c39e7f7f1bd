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
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/filesign"
)

const (
	// stallTimeout ends a request on which no byte has moved. A slow request may take as long as it needs.
	stallTimeout = time.Minute
	// A request that fails with ErrUnavailable is tried this many times, with a delay that starts at firstDelay and doubles.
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
	send    func(*http.Request) (*http.Response, error)
}

func newStore(config Config) (*store, error) {
	if _, err := originOf(config.Signer); err != nil {
		return nil, fmt.Errorf("the signer %q: %w", config.Signer, err)
	}
	if len(config.Allow) == 0 {
		return nil, errors.New("no origin of an object store is allowed")
	}
	s := &store{signer: config.Signer, token: config.Token, send: sender(config.Transport)}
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
	for attempt := 1; ; attempt++ {
		reply, err := s.try(ctx, request, body, limit)
		if err != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if !errors.Is(err, ErrUnavailable) || attempt == attempts {
			return reply, err
		}
		select {
		case <-time.After(firstDelay << (attempt - 1)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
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
	stall := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no byte moved for %v", stallTimeout)) })
	defer stall.Stop()
	moving := func() error { stall.Reset(stallTimeout); return nil }

	request, err := http.NewRequestWithContext(ctx, method, address, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Header = header
	if len(body) > 0 {
		request.Body, request.ContentLength = io.NopCloser(watchedReader{bytes.NewReader(body), moving}), int64(len(body))
	}
	response, err := s.send(request)
	if err != nil {
		// The outer error quotes the URL, whose signature should stay out of logs.
		return 0, nil, fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(errors.Unwrap(err), err))
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		limit = maxReason
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), limit)+bytes.MinRead))
	if _, err := buffer.ReadFrom(watchedReader{io.LimitReader(response.Body, limit), moving}); err != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return response.StatusCode, buffer.Bytes(), nil
}

func statusError(status int, body []byte) error {
	kind := ErrRefused
	switch {
	case status/100 == 2:
		return nil
	case status/100 == 3:
		return fmt.Errorf("%w: the server sent a redirect (status %d), and none is followed", ErrHostNotAllowed, status)
	case status == http.StatusRequestEntityTooLarge:
		kind = ErrTooLarge
	case status >= 500, status == http.StatusRequestTimeout, status == http.StatusTooManyRequests:
		kind = ErrUnavailable
	}
	return fmt.Errorf("%w: status %d, %q", kind, status, bytes.TrimSpace(body))
}
