package httpapi

import (
	"context"
	"fmt"
	"net/http"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

func attachFleet(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		Fleet string `json:"fleet"`
	}
	if err := decode(w, r, &body); err != nil {
		return err
	}
	wait, err := waitOf(w, r, defaultSyncWait)
	if err != nil {
		return err
	}
	return done(w, view.Within(r.Context(), wait, func(ctx context.Context) error { return c.AttachFleet(ctx, body.Fleet) }))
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
