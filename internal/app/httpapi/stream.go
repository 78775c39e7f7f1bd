package httpapi

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"sync"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// keepAlive is how often a stream carries a comment, so that a client can tell quiet from dead.
const keepAlive = 15 * time.Second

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
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back until its buffer is full
	s.write([]byte(": open\n\n"))
	if r.Method == http.MethodHead { // its client reads no events, and may wait to send its next request
		s.stop()
	}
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
	after, err := view.ParsePosition(cmp.Or(r.Header.Get("Last-Event-ID"), query.Get("after")))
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

// streamAll streams the messages of all channels. Its events have no ID, since no one position resumes it.
func (s *server) streamAll(w http.ResponseWriter, r *http.Request) error {
	if _, err := parameters(r); err != nil {
		return err
	}
	var body struct {
		After map[skein.ChannelID]skein.Position `json:"after"`
	}
	if err := decode(w, r, &body); err != nil {
		return err
	}
	out := openStream(w, r)
	defer out.close()
	var events []byte
	for batch, err := range s.node.Batches(out.ctx, body.After) {
		if err != nil {
			_, problem := problemOf(err)
			out.event("error", problem)
			continue
		}
		events = events[:0]
		for _, m := range batch {
			events = hex.AppendEncode(append(events, `data: {"channel":"`...), m.Channel[:])
			events = append(appendFields(append(events, `",`...), m), "}\n\n"...)
		}
		out.write(events)
	}
	return nil
}

type ephemeralEvent struct {
	Channel skein.ChannelID `json:"channel"`
	From    skein.Key       `json:"from"`
	Payload []byte          `json:"payload"`
}

// relay writes each of ephemerals as an event, in the background.
func (s *stream) relay(ephemerals iter.Seq[skein.Ephemeral]) {
	s.writers.Go(func() {
		for e := range ephemerals {
			s.event("ephemeral", ephemeralEvent{e.Channel, e.From, append([]byte{}, e.Payload...)})
		}
	})
}

func streamEvents(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	s := openStream(w, r)
	defer s.close()
	s.relay(c.Ephemerals(s.ctx))
	for status := range c.Watch(s.ctx) {
		s.event("status", view.ChannelOf(c, status))
	}
	return nil
}

func (s *server) streamAllEvents(w http.ResponseWriter, r *http.Request) error {
	out := openStream(w, r)
	defer out.close()
	out.relay(s.node.Ephemerals(out.ctx))
	for c, status := range s.node.Watch(out.ctx) {
		if status.Left {
			out.event("left", map[string]skein.ChannelID{"id": c.ID()})
		} else {
			out.event("status", view.ChannelOf(c, status))
		}
	}
	return nil
}
