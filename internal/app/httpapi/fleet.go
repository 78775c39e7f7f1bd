package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
	"kestrel.example/skein/internal/proto/feed/push"
)

func attachFleet(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		Fleet string `json:"fleet"`
	}
	return runQuorumCall(w, r, &body, func(ctx context.Context) error { return c.AttachFleet(ctx, body.Fleet) })
}

func subscribe(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		Endpoint  *string `json:"endpoint"`
		PublicKey string  `json:"p256dh"`
		Auth      string  `json:"auth"`
		All       bool    `json:"all_devices"`
		Mentions  bool    `json:"mentions_only"`
	}
	return runQuorumCall(w, r, &body, func(ctx context.Context) error {
		switch {
		case body.Endpoint == nil:
			return fmt.Errorf(`%w: the body must set "endpoint"`, view.ErrBadRequest)
		case body.All && *body.Endpoint != "":
			return fmt.Errorf(`%w: "all_devices" needs an empty "endpoint"`, view.ErrBadRequest)
		case body.All:
			return c.UnsubscribeAll(ctx)
		case body.Mentions:
			return view.Subscribe(ctx, c.SubscribeToMentions, *body.Endpoint, body.PublicKey, body.Auth)
		}
		return view.Subscribe(ctx, c.Subscribe, *body.Endpoint, body.PublicKey, body.Auth)
	})
}

func (s *server) openPush(w http.ResponseWriter, r *http.Request) error {
	text, err := readPayload(w, r, push.MaxText)
	if err != nil {
		return err
	}
	m, whole, err := s.node.OpenPush(text)
	if err != nil {
		return err
	}
	opened := map[string]any{"channel": m.Channel, "id": m.ID}
	if whole {
		opened["message"] = json.RawMessage(append(appendFields([]byte("{"), m), '}'))
	}
	return reply(w, http.StatusOK, opened)
}

// runQuorumCall decodes a body, and then gives a call the request's wait.
func runQuorumCall(w http.ResponseWriter, r *http.Request, body any, call func(context.Context) error) error {
	if err := decode(w, r, body); err != nil {
		return err
	}
	wait, err := waitOf(w, r, defaultSyncWait)
	if err != nil {
		return err
	}
	return done(w, view.Within(r.Context(), wait, call))
}

// asks reports whether a request has a parameter, which can have only that value.
func asks(r *http.Request, name, value string) (bool, error) {
	given := r.URL.Query().Get(name)
	if given != "" && given != value {
		return false, fmt.Errorf("%w: %s is %q, and can only be %q", view.ErrBadRequest, name, given, value)
	}
	return given == value, nil
}

func awaitSync(w http.ResponseWriter, r *http.Request, sync func(context.Context, skein.Basis) (skein.Basis, error)) error {
	wait, err := waitOf(w, r, defaultSyncWait, "by")
	if err != nil {
		return err
	}
	basis := skein.ByNeighbours
	if byKeepers, err := asks(r, "by", skein.ByKeepers.String()); err != nil {
		return err
	} else if byKeepers {
		basis = skein.ByKeepers
	}
	return done(w, view.Within(r.Context(), wait, func(ctx context.Context) (err error) {
		if basis, err = sync(ctx, basis); err == nil {
			w.Header().Set("Skein-Synced-By", basis.String())
		}
		return err
	}))
}
