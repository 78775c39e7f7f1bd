package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

const (
	// keepAlive is how often a stream carries a comment, so that a client can tell quiet from dead.
	keepAlive = 15 * time.Second
	// flushBytes is how much of a page goes into one write.
	flushBytes = 64 << 10
)

// stream writes server-sent events, from any goroutine.
type stream struct {
	ctx     context.Context // ends when the client goes
	stop    context.CancelFunc
	writers sync.WaitGroup

	mu sync.Mutex
	w  http.ResponseWriter
}

func openStream(w http.ResponseWriter, r *http.Request) *stream {
	s := &stream{w: w}
	s.ctx, s.stop = context.WithCancel(r.Context())
	w.Header().Set("Content-Type", "text/event-stream")
	s.write([]byte(": open\n\n"))
	s.writers.Go(func() {
		for tick := time.Tick(keepAlive); ; {
			select {
			case <-tick:
				s.write([]byte(": alive\n\n"))
			case <-s.ctx.Done():
				return
			}
		}
	})
	return s
}

func (s *stream) close() {
	s.stop()
	s.writers.Wait()
}

// write sends whole events.
func (s *stream) write(events []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := s.w.Write(events); err != nil || http.NewResponseController(s.w).Flush() != nil {
		s.stop()
	}
}

func (s *stream) event(name string, body any) {
	data, _ := json.Marshal(body) // plain structs of this package
	s.write(fmt.Appendf(nil, "event: %s\ndata: %s\n\n", name, data))
}

func streamMessages(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	query, err := parameters(r, "after")
	if err != nil {
		return err
	}
	after, err := parsePosition(cmp.Or(r.Header.Get("Last-Event-ID"), query.Get("after")))
	if err != nil {
		return err
	}
	// A bad position must be a status, which no client can overlook or retry for ever. Damage passes.
	if _, err := c.After(after, 1); err != nil && !errors.Is(err, skein.ErrDamaged) {
		return withStart(err, c)
	}

	s := openStream(w, r)
	defer s.close()
	var events []byte
	for batch, err := range c.Batches(s.ctx, after) {
		if err != nil {
			_, problem := problemOf(withStart(err, c))
			s.event("error", problem)
			break
		}
		events = events[:0]
		for _, m := range batch {
			events = append(append(events, "id: "...), m.Position.String()...)
			events = append(appendMessage(append(events, "\ndata: "...), m), "\n\n"...)
		}
		s.write(events)
	}
	return nil
}

type ephemeralEvent struct {
	From    string `json:"from"`
	Payload []byte `json:"payload"`
}

func streamEvents(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	s := openStream(w, r)
	defer s.close()
	s.writers.Go(func() {
		for e := range c.Ephemerals(s.ctx) {
			s.event("ephemeral", ephemeralEvent{e.From.String(), append([]byte{}, e.Payload...)})
		}
	})
	for status := range c.Watch(s.ctx) {
		s.event("status", view.ChannelOf(c, status))
	}
	return nil
}
