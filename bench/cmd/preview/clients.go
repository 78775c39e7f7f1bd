package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/httpapi"
	"kestrel.example/skein/mobile"
)

const waitMillis = 10_000

// summary is a count of new messages, and the payload of the newest.
type summary struct {
	New    int
	Newest struct{ Payload []byte }
}

// client is a sleeping node that has just started, as an app uses it through one of the APIs.
type client interface {
	// newest returns the payloads of a page of the first channel.
	newest(ctx context.Context, limit int) ([][]byte, error)
	summaries(ctx context.Context) ([]summary, error)
	Close() error
}

var clients = []struct {
	name string
	open func(dir, listen string) (client, error)
}{{"go", openGo}, {"http", openHTTP}, {"mobile", openMobile}}

type goClient struct{ *skein.Node }

func openAsleep(dir, listen string) (*skein.Node, error) {
	return skein.Open(dir, skein.Options{Listen: listen, Asleep: true})
}

func openGo(dir, listen string) (client, error) {
	node, err := openAsleep(dir, listen)
	return goClient{node}, err
}

func (c goClient) newest(ctx context.Context, limit int) (payloads [][]byte, err error) {
	page, err := c.Channels()[0].Preview().Latest(ctx, limit)
	for _, m := range page {
		payloads = append(payloads, m.Payload)
	}
	return payloads, err
}

func (c goClient) summaries(ctx context.Context) ([]summary, error) {
	all, err := c.Summaries(ctx)
	out := make([]summary, len(all))
	for i, s := range all {
		if out[i].New = s.New; s.Newest != nil {
			out[i].Newest.Payload = s.Newest.Payload
		}
	}
	return out, err
}

type httpClient struct {
	node   *skein.Node
	server *httptest.Server
}

func openHTTP(dir, listen string) (client, error) {
	node, err := openAsleep(dir, listen)
	if err != nil {
		return nil, err
	}
	return httpClient{node, httptest.NewServer(httpapi.New(node, "token", slog.New(slog.DiscardHandler)))}, nil
}

func (c httpClient) get(ctx context.Context, path string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.server.URL+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer token")
	reply, err := c.server.Client().Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", path, reply.Status)
	}
	return json.NewDecoder(reply.Body).Decode(into)
}

func (c httpClient) newest(ctx context.Context, limit int) (payloads [][]byte, err error) {
	var page struct{ Messages []struct{ Payload []byte } }
	err = c.get(ctx, fmt.Sprintf("/v1/channels/%v/preview?limit=%d", c.node.Channels()[0].ID(), limit), &page)
	for _, m := range page.Messages {
		payloads = append(payloads, m.Payload)
	}
	return payloads, err
}

func (c httpClient) summaries(ctx context.Context) ([]summary, error) {
	var reply struct{ Summaries []summary }
	err := c.get(ctx, "/v1/summaries", &reply)
	return reply.Summaries, err
}

func (c httpClient) Close() error {
	c.server.Close()
	return c.node.Close()
}

type mobileClient struct{ *mobile.Node }

func openMobile(dir, listen string) (client, error) {
	node, err := mobile.OpenWith(dir, &mobile.Options{Listen: listen, Asleep: true})
	return mobileClient{node}, err
}

func (c mobileClient) newest(_ context.Context, limit int) (payloads [][]byte, err error) {
	page, err := c.Channels().Get(0).Preview().Latest(limit, waitMillis)
	for i := 0; err == nil && i < page.Len(); i++ {
		payloads = append(payloads, page.Get(i).Payload)
	}
	return payloads, err
}

func (c mobileClient) summaries(context.Context) (out []summary, err error) {
	all, err := c.Summaries(waitMillis)
	for i := 0; err == nil && i < all.Len(); i++ {
		s := all.Get(i)
		if out = append(out, summary{New: s.NewMessages}); s.Newest != nil {
			out[i].Newest.Payload = s.Newest.Payload
		}
	}
	return out, err
}
