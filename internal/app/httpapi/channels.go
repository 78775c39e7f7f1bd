package httpapi

import (
	"cmp"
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

// settings are the options of a channel. Each is absent where a request leaves it alone.
type settings struct {
	RetainBytes   *int64 `json:"retain_bytes"`
	RetainSeconds *int64 `json:"retain_seconds"`
	GiveUpAfter   *int64 `json:"give_up_after_seconds"`
	SkipBehind    *int64 `json:"skip_behind"`
}

func (s settings) options() (options []skein.JoinOption, err error) {
	if s.RetainBytes != nil || s.RetainSeconds != nil {
		option, err := view.Retain(*cmp.Or(s.RetainBytes, new(int64)), *cmp.Or(s.RetainSeconds, new(int64)))
		if err != nil {
			return nil, err
		}
		options = append(options, option)
	}
	if s.GiveUpAfter != nil {
		option, err := view.GiveUpAfter(*s.GiveUpAfter)
		if err != nil {
			return nil, err
		}
		options = append(options, option)
	}
	if s.SkipBehind != nil {
		option, err := view.SkipBehind(*s.SkipBehind)
		if err != nil {
			return nil, err
		}
		options = append(options, option)
	}
	return options, nil
}

func (s *server) create(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		Name        string   `json:"name"`
		Introducers []string `json:"introducers"`
		OwnerKey    *string  `json:"owner_key"`
		settings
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
	c, err := view.Create(s.node, key, body.Name, body.OwnerKey, body.Introducers, options...)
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
		settings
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
	if r.ContentLength > 0 { // such as {"discard": true}, which must not pass for a plain leave
		if err := decode(w, r, &struct{}{}); err != nil {
			return err
		}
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
	return awaitSync(w, r, c.SyncBy)
}

func getInvite(w http.ResponseWriter, _ *http.Request, c *skein.Channel) error {
	invite, err := view.Invite(c)
	if err != nil {
		return err
	}
	body := map[string]any{"invite": invite}
	parsed, _ := skein.ParseInvite(invite) // it has just been made
	invites, _ := c.Invites()              // an open channel has none
	for _, listed := range invites {
		if listed.Key == parsed.Key() {
			body["role"] = listed.Role
		}
	}
	return reply(w, http.StatusOK, body)
}
