package httpapi

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// maxWait is the longest that a request may wait for a confirmation, in seconds.
const maxWait = 3600

type stateReply struct {
	ID    string `json:"id"`
	State string `json:"state"`
}

func send(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	if _, err := parameters(r); err != nil {
		return err
	}
	payload, err := readPayload(w, r, skein.MaxPayload)
	if err != nil {
		return err
	}
	id, err := c.Send(r.Context(), r.Header.Get("Idempotency-Key"), payload)
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, stateReply{id.String(), c.State(id).String()})
}

func sendEphemeral(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	payload, err := readPayload(w, r, skein.MaxEphemeral)
	if err != nil {
		return err
	}
	if err := c.SendEphemeral(payload); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func getState(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	query, err := parameters(r, "wait")
	if err != nil {
		return err
	}
	id, err := skein.ParseID(r.PathValue("id"))
	if err != nil {
		return fmt.Errorf("%w: %w", view.ErrBadRequest, err)
	}
	wait, err := strconv.ParseFloat(cmp.Or(query.Get("wait"), "0"), 64)
	if inRange := wait >= 0 && wait <= maxWait; err != nil || !inRange {
		return fmt.Errorf("%w: wait is %q, not a number of seconds from 0 to %d", view.ErrBadRequest, query.Get("wait"), maxWait)
	}
	state, err := view.State(r.Context(), c, id, time.Duration(wait*float64(time.Second)))
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, stateReply{id.String(), state})
}

func page(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	query, err := parameters(r, "after", "before", "limit")
	if err != nil {
		return err
	}
	limit, err := limitOf(query)
	if err != nil {
		return err
	}
	read, from := c.After, query.Get("after")
	switch {
	case query.Has("after") && query.Has("before"):
		return fmt.Errorf("%w: give after or before, not both", view.ErrBadRequest)
	case query.Get("before") == "end":
		read = func(_ skein.Position, limit int) ([]skein.Message, error) { return c.Latest(limit) }
	case query.Has("before"):
		read, from = c.Before, query.Get("before")
	}
	position, err := parsePosition(from)
	if err != nil {
		return err
	}
	messages, err := read(position, limit)
	if err != nil {
		return withStart(err, c)
	}
	return replyMessages(w, messages)
}

func blocked(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	query, err := parameters(r, "limit")
	if err != nil {
		return err
	}
	limit, err := limitOf(query)
	if err != nil {
		return err
	}
	return replyMessages(w, c.Blocked(limit))
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func replyMessages(w http.ResponseWriter, messages []skein.Message) error {
	w.Header().Set("Content-Type", "application/json")
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	b := append((*buffer)[:0], `{"messages":[`...)
	for i, m := range messages {
		if i > 0 {
			b = append(b, ',')
		}
		if b = appendMessage(b, m); len(b) >= flushBytes {
			_, _ = w.Write(b)
			b = b[:0]
		}
	}
	*buffer = append(b, "]}\n"...)
	_, _ = w.Write(*buffer)
	return nil
}

// appendMessage appends m as JSON. No field can hold a character that needs escaping.
func appendMessage(b []byte, m skein.Message) []byte {
	b = append(b, '{')
	if m.Position != (skein.Position{}) {
		b = append(append(append(b, `"position":"`...), m.Position.String()...), `",`...)
	}
	b = strconv.AppendUint(append(b, `"id":"`...), m.ID.Height, 10)
	b = hex.AppendEncode(append(b, '-'), m.ID.Hash[:])
	b = hex.AppendEncode(append(b, `","author":"`...), m.Author[:])
	b = base64.StdEncoding.AppendEncode(append(b, `","payload":"`...), m.Payload)
	return append(b, `"}`...)
}
