package httpapi

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

type stateReply struct {
	ID    string `json:"id"`
	State string `json:"state"`
}

type sentReply struct {
	stateReply
	Post        skein.PostID `json:"post"`
	AlreadySent bool         `json:"already_sent,omitempty"`
}

func send(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	query, err := parameters(r, "answers", "mentions")
	if err != nil {
		return err
	}
	answers, err := view.ParseIDs(strings.Join(query["answers"], ","))
	if err != nil {
		return err
	}
	mentions, err := view.ParseKeys(strings.Join(query["mentions"], ","))
	if err != nil {
		return err
	}
	key, err := idempotencyKey(r)
	if err != nil {
		return err
	}
	payload, err := readPayload(w, r, skein.MaxPayload)
	if err != nil {
		return err
	}
	sent, err := c.SendDraft(r.Context(), skein.Draft{Key: key, Payload: payload, Answers: answers, Mentions: mentions})
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, sentReply{stateReply{sent.ID.String(), c.State(sent.ID).String()}, sent.Post, sent.AlreadySent})
}

func sendEphemeral(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	payload, err := readPayload(w, r, skein.MaxEphemeral)
	if err != nil {
		return err
	}
	return done(w, c.SendEphemeral(payload))
}

func getMessage(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	wait, err := waitOf(w, r, 0, "until")
	if err != nil {
		return err
	}
	id, err := view.ParseID(r.PathValue("id"))
	if err != nil {
		return err
	}
	untilKept, err := asks(r, "until", "kept")
	if untilKept {
		_, err = view.Kept(r.Context(), c, id, wait)
		wait = 0
	}
	if err != nil {
		return err
	}
	state, err := view.State(r.Context(), c, id, wait)
	if err != nil {
		return err
	}
	m, err := c.Message(id)
	if errors.Is(err, skein.ErrUnknownMessage) {
		return reply(w, http.StatusOK, struct {
			stateReply
			Kept bool `json:"kept,omitempty"`
		}{stateReply{id.String(), state}, c.Kept(id)})
	}
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	// The message may have arrived since its state was read.
	start := []byte("{")
	if c.Kept(id) {
		start = append(start, `"kept":true,`...)
	}
	if m.VoidText != nil {
		start = fmt.Appendf(start, `"void_text":"%s",`, base64.StdEncoding.EncodeToString(m.VoidText))
	}
	_, _ = w.Write(append(appendFields(fmt.Appendf(start, `"state":"%s",`, c.State(id)), m), "}\n"...))
	return nil
}

// maxStates is how many messages one request may ask about.
const maxStates = 1000

type messageState struct {
	stateReply
	Kept bool `json:"kept"`
}

// listStates gives a screenful of marks in one request.
func listStates(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		IDs []string `json:"ids"`
	}
	if err := decode(w, r, &body); err != nil {
		return err
	}
	if body.IDs == nil || len(body.IDs) > maxStates {
		return fmt.Errorf("%w: the body must have ids, and at most %d", view.ErrBadRequest, maxStates)
	}
	states := make([]messageState, len(body.IDs))
	for i, text := range body.IDs {
		id, err := view.ParseID(text)
		if err != nil {
			return err
		}
		kept := c.Kept(id) // first, so that a message is never given as kept and only saved
		states[i] = messageState{stateReply{id.String(), c.State(id).String()}, kept}
	}
	if err := view.Ended(c); err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string]any{"states": states})
}
