//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

// callTimeout outlasts every pause, so that a paused node answers late instead of never.
const callTimeout = 30 * time.Second

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxSends + maxWaits}}

// A client calls one node's HTTP API.
type client struct {
	url, token string
	channel    string // the path of the channel under test
}

type message struct {
	Position, ID, Author, Post string
	Payload                    []byte
	Late, Repeat               bool
}

func (m message) event() event {
	return event{Kind: got, Position: m.Position, ID: m.ID, Author: m.Author, Sum: sum(m.Payload), Late: m.Late, Post: m.Post, Repeat: m.Repeat}
}

type status struct {
	Messages   int        `json:"messages"`
	Outbox     int        `json:"outbox"`
	Parked     int        `json:"parked"`
	Behind     int        `json:"behind"`
	CatchingUp bool       `json:"catching_up"`
	Carrying   bool       `json:"carrying"`
	Missing    []string   `json:"missing"`
	Gaps       []string   `json:"gaps"`
	Synced     bool       `json:"synced"`
	Neighbours []struct{} `json:"neighbours"`
	Floor      uint64     `json:"floor"`
	Start      string     `json:"start"`
	End        string     `json:"end"`
	Stranded   int        `json:"stranded"`
	Recovering string     `json:"recovering"`
	OutboxLost int        `json:"outbox_lost"`
}

// A problem is an error that the node itself answered.
type problem struct {
	Code  string `json:"code"`
	Text  string `json:"error"`
	Start string `json:"start"` // with "trimmed"
}

func (p *problem) Error() string { return p.Code + ": " + p.Text }

// codeOf is the node's code for err, or "" if the node gave no answer.
func codeOf(err error) string {
	if p, ok := errors.AsType[*problem](err); ok {
		return p.Code
	}
	return ""
}

func (c client) open(ctx context.Context, method, path string, body []byte, header map[string]string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.GetBody = nil // or net/http repeats a request with a key, unrecorded
	req.Header.Set("Authorization", "Bearer "+c.token)
	for name, value := range header {
		req.Header.Set(name, value)
	}
	resp, err := httpClient.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode < http.StatusMultipleChoices {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	return nil, readProblem(resp.Body)
}

func readProblem(r io.Reader) error {
	var p problem
	if err := json.NewDecoder(r).Decode(&p); err != nil {
		return err
	}
	return &p
}

func (c client) call(ctx context.Context, method, path string, body []byte, header map[string]string, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := c.open(ctx, method, path, body, header)
	if err != nil {
		return err
	}
	defer r.Close()
	text, err := io.ReadAll(r)
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

func (c client) get(ctx context.Context, path string, reply any) error {
	return c.call(ctx, http.MethodGet, path, nil, nil, reply)
}

func (c client) post(ctx context.Context, path string, request map[string]any, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, path, body, map[string]string{"Content-Type": "application/json"}, reply)
}

// do makes a request that has no body and no reply.
func (c client) do(ctx context.Context, method, path string) error {
	return c.call(ctx, method, path, nil, nil, nil)
}

func (c client) send(ctx context.Context, key string, payload []byte) (id string, err error) {
	var reply struct{ ID string }
	err = c.call(ctx, http.MethodPost, c.channel+"/messages", payload, map[string]string{"Idempotency-Key": key}, &reply)
	return reply.ID, err
}

// page reads one page of history as got events.
func (c client) page(ctx context.Context, direction, position string) ([]event, error) {
	var reply struct{ Messages []message }
	err := c.get(ctx, fmt.Sprintf("%s/messages?limit=997&%s=%s", c.channel, direction, position), &reply)
	entries := make([]event, len(reply.Messages))
	for i, m := range reply.Messages {
		entries[i] = m.event()
	}
	return entries, err
}

// parked returns those of ids that the node shows as waiting for an earlier message, and the lowest of all that it shows.
func (c client) parked(ctx context.Context, ids []string) (among []string, lowest string, err error) {
	var reply struct{ Messages []struct{ ID string } }
	err = c.get(ctx, c.channel+"/blocked?limit=1000", &reply)
	for _, m := range reply.Messages {
		lowest = cmp.Or(lowest, m.ID)
		if slices.Contains(ids, m.ID) {
			among = append(among, m.ID)
		}
	}
	return among, lowest, err
}

// stream hands over each message after a position, until the stream breaks.
func (c client) stream(ctx context.Context, after string, each func(message)) error {
	body, err := c.open(ctx, http.MethodGet, c.channel+"/stream", nil, map[string]string{"Last-Event-ID": after})
	if err != nil {
		return err
	}
	defer body.Close()
	fields := map[string]string{}
	for lines := bufio.NewReader(body); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return err
		}
		if name, value, ok := strings.Cut(line, ":"); ok {
			fields[name] = strings.TrimSpace(value)
			continue
		}
		if fields["event"] == "error" {
			return readProblem(strings.NewReader(fields["data"]))
		}
		if data := fields["data"]; data != "" {
			var m message
			if json.Unmarshal([]byte(data), &m) != nil || m.Position != fields["id"] {
				return &problem{Code: "malformed_event", Text: fmt.Sprintf("id %s with %.200s", fields["id"], data)}
			}
			each(m)
		}
		clear(fields)
	}
}
