package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

func (s *server) listChannels(w http.ResponseWriter, _ *http.Request) error {
	channels := []view.Channel{}
	for _, c := range s.node.Channels() {
		channels = append(channels, view.ChannelOf(c, c.Status()))
	}
	return reply(w, http.StatusOK, map[string]any{"channels": channels})
}

// retention is absent where a request leaves the channel's limits alone.
type retention struct {
	Bytes   *int64 `json:"retain_bytes"`
	Seconds *int64 `json:"retain_seconds"`
}

func (r retention) options() ([]skein.JoinOption, error) {
	if r.Bytes == nil && r.Seconds == nil {
		return nil, nil
	}
	var bytes, seconds int64
	if r.Bytes != nil {
		bytes = *r.Bytes
	}
	if r.Seconds != nil {
		seconds = *r.Seconds
	}
	option, err := view.Retain(bytes, seconds)
	return []skein.JoinOption{option}, err
}

func (s *server) create(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Name        string   `json:"name"`
		Introducers []string `json:"introducers"`
		retention
	}
	if err := decode(w, r, &body); err != nil {
		return err
	}
	key, err := idempotencyKey(r)
	if err != nil {
		return err
	}
	options, err := body.options()
	if err != nil {
		return err
	}
	c, err := s.node.CreateWith(key, body.Name, body.Introducers, options...)
	if err != nil {
		return err
	}
	return reply(w, http.StatusCreated, view.ChannelOf(c, c.Status()))
}

func (s *server) join(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Invite  string           `json:"invite"`
		Members []netip.AddrPort `json:"members"`
		FromNow bool             `json:"from_now"`
		retention
	}
	if err := decode(w, r, &body); err != nil {
		return err
	}
	inv, err := skein.ParseInvite(body.Invite)
	if err != nil {
		return err
	}
	if body.Members != nil {
		inv.Members = body.Members
	}
	options, err := body.options()
	if err != nil {
		return err
	}
	if body.FromNow {
		options = append(options, skein.FromNow())
	}
	c, err := s.node.Join(inv, options...)
	if err != nil {
		return err
	}
	return getChannel(w, r, c)
}

func getChannel(w http.ResponseWriter, _ *http.Request, c *skein.Channel) error {
	return reply(w, http.StatusOK, view.ChannelOf(c, c.Status()))
}

func (s *server) leave(w http.ResponseWriter, r *http.Request) error {
	query, err := parameters(r, "discard")
	if err != nil {
		return err
	}
	discard, err := strconv.ParseBool(cmp.Or(query.Get("discard"), "false"))
	if err != nil {
		return fmt.Errorf("%w: discard is %q, not true or false", view.ErrBadRequest, query.Get("discard"))
	}
	if !discard {
		return s.in(act((*skein.Channel).Leave))(w, r)
	}
	id, err := channelID(r)
	if err != nil {
		return err
	}
	return done(w, s.node.Discard(id))
}

func setChannelIntroducers(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	return setIntroducers(w, r, c.SetIntroducers)
}

func syncChannel(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	return awaitSync(w, r, c.Sync)
}

func awaitSync(w http.ResponseWriter, r *http.Request, sync func(context.Context) error) error {
	wait, err := waitOf(w, r, defaultSyncWait)
	if err != nil {
		return err
	}
	return done(w, view.Within(r.Context(), wait, sync))
}

func getInvite(w http.ResponseWriter, _ *http.Request, c *skein.Channel) error {
	invite, err := view.Invite(c)
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string]string{"invite": invite})
}
