package httpapi

import (
	"fmt"
	"net/http"
	"net/netip"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

func (s *server) describeNode(w http.ResponseWriter, _ *http.Request) error {
	v := view.Node{Key: s.node.Key().String(), Listen: s.node.LocalAddr().String(), Metered: s.metered.Load(), Asleep: s.asleep.Load()}
	if addr, reachable := s.node.PublicAddr(); addr.IsValid() {
		v.Public, v.Reachable = addr.String(), reachable
	}
	return reply(w, http.StatusOK, v)
}

func (s *server) setMetered(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Metered *bool `json:"metered"`
	}
	if err := decode(w, r, &body); err != nil {
		return err
	}
	if body.Metered == nil {
		return fmt.Errorf(`%w: the body must set "metered"`, view.ErrBadRequest)
	}
	s.node.SetMetered(*body.Metered)
	s.metered.Store(*body.Metered)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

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
		Name        string           `json:"name"`
		Introducers []netip.AddrPort `json:"introducers"`
		retention
	}
	if err := decode(w, r, &body); err != nil {
		return err
	}
	return s.enter(w, http.StatusCreated, skein.NewInvite(body.Name, body.Introducers...), body.retention)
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
	if body.FromNow {
		return s.enter(w, http.StatusOK, inv, body.retention, skein.FromNow())
	}
	return s.enter(w, http.StatusOK, inv, body.retention)
}

func (s *server) enter(w http.ResponseWriter, status int, inv skein.Invite, keep retention, more ...skein.JoinOption) error {
	options, err := keep.options()
	if err != nil {
		return err
	}
	c, err := s.node.Join(inv, append(options, more...)...)
	if err != nil {
		return err
	}
	return reply(w, status, view.ChannelOf(c, c.Status()))
}

func getChannel(w http.ResponseWriter, _ *http.Request, c *skein.Channel) error {
	return reply(w, http.StatusOK, view.ChannelOf(c, c.Status()))
}

func leave(w http.ResponseWriter, _ *http.Request, c *skein.Channel) error {
	if err := c.Leave(); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func getInvite(w http.ResponseWriter, _ *http.Request, c *skein.Channel) error {
	invite, err := view.Invite(c)
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string]string{"invite": invite})
}
