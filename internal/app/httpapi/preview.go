package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// defaultPreviewWait is how long a preview, or the summaries, wait for keepers unless asked. A person is looking at the screen meanwhile.
const defaultPreviewWait = 10 * time.Second

type pageReader func(context.Context, int) ([]skein.Message, error)

func previewPage(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	wait, err := waitOf(w, r, defaultPreviewWait, "after", "before", "limit", "follow")
	if err != nil {
		return err
	}
	limit, err := limitOf(r.URL.Query())
	if err != nil {
		return err
	}
	follows, err := asks(r, "follow", "true")
	if err != nil {
		return err
	}
	read, err := previewReader(c.Preview(), r.URL.Query(), follows)
	if err != nil {
		return err
	}
	return view.Within(r.Context(), wait, func(ctx context.Context) error {
		messages, err := read(ctx, limit)
		if err != nil {
			return err
		}
		list := openList(w)
		list.follow(messages, len(messages), nil)
		list.close()
		return nil
	})
}

// previewReader gives the newest page if the query names no position, since that is what a preview is for.
func previewReader(p skein.Preview, query url.Values, follows bool) (pageReader, error) {
	switch {
	case query.Has("after") && query.Has("before"):
		return nil, fmt.Errorf("%w: give after or before, not both", view.ErrBadRequest)
	case follows && !query.Has("after"):
		return nil, fmt.Errorf("%w: follow needs after", view.ErrBadRequest)
	case query.Get("before") == "end" || !query.Has("after") && !query.Has("before"):
		return p.Latest, nil
	}
	from, err := view.ParsePosition(cmp.Or(query.Get("after"), query.Get("before")))
	read := p.Before
	if follows {
		read = p.Next
	} else if query.Has("after") {
		read = p.After
	}
	return func(ctx context.Context, limit int) ([]skein.Message, error) { return read(ctx, from, limit) }, err
}

func previewMessage(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	wait, err := waitOf(w, r, defaultPreviewWait)
	if err != nil {
		return err
	}
	id, err := view.ParseID(r.PathValue("id"))
	if err != nil {
		return err
	}
	return view.Within(r.Context(), wait, func(ctx context.Context) error {
		m, err := c.Preview().Message(ctx, id)
		if err != nil {
			return err
		}
		return reply(w, http.StatusOK, json.RawMessage(appendMessage(nil, m)))
	})
}

func skip(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	wait, err := waitOf(w, r, defaultSyncWait)
	if err != nil {
		return err
	}
	return done(w, view.Within(r.Context(), wait, c.SkipToNow))
}

// summary has either New or Error.
type summary struct {
	Channel      skein.ChannelID `json:"channel"`
	New          *int            `json:"new,omitempty"`
	Mentions     []string        `json:"mentions,omitempty"`
	MoreMentions bool            `json:"more_mentions,omitempty"`
	Newest       json.RawMessage `json:"newest,omitempty"`
	Code         string          `json:"code,omitempty"`
	Error        string          `json:"error,omitempty"`
}

func summaryOf(s skein.Summary) summary {
	if s.Err != nil {
		return summary{Channel: s.Channel, Code: view.Code(s.Err), Error: s.Err.Error()}
	}
	out := summary{Channel: s.Channel, New: &s.New, Mentions: view.IDTexts(s.Mentions), MoreMentions: s.MoreMentions}
	if s.Newest != nil {
		out.Newest = appendMessage(nil, *s.Newest)
	}
	return out
}

func (s *server) summaries(w http.ResponseWriter, r *http.Request) error {
	wait, err := waitOf(w, r, defaultPreviewWait)
	if err != nil {
		return err
	}
	return view.Within(r.Context(), wait, func(ctx context.Context) error {
		all, err := s.node.Summaries(ctx)
		if err != nil {
			return err
		}
		summaries := make([]summary, len(all))
		for i, one := range all {
			summaries[i] = summaryOf(one)
		}
		return reply(w, http.StatusOK, map[string]any{"summaries": summaries})
	})
}
