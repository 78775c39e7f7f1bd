// Package httpapi serves a node's API over HTTP. openapi.json describes it.
package httpapi

import (
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"kestrel.example/skein"
	attachments "kestrel.example/skein/files"
	"kestrel.example/skein/internal/app/view"
)

//go:embed openapi.json
var files embed.FS

type server struct {
	node  *skein.Node
	token string
	log   *slog.Logger

	attachments *attachments.Client // nil without an object store
}

// handler writes a reply, or returns an error before it has written anything.
type handler func(http.ResponseWriter, *http.Request) error

func (s *server) routes() map[string]handler {
	return map[string]handler{
		"GET /v1/node":                  s.describeNode,
		"PUT /v1/node/metered":          s.setMetered,
		"POST /v1/node/sleep":           noContent(s.node.Sleep),
		"POST /v1/node/wake":            noContent(s.node.Wake),
		"POST /v1/node/network-changed": noContent(s.node.NetworkChanged),
		"PUT /v1/node/disk-budget":      s.setDiskBudget,
		"POST /v1/node/forget-left":     func(w http.ResponseWriter, _ *http.Request) error { return done(w, s.node.ForgetLeft()) },
		"PUT /v1/node/introducers":      s.setNodeIntroducers,
		"POST /v1/node/sync":            s.syncNode,
		"GET /v1/node/backup":           s.backup,
		"POST /v1/stream":               s.streamAll,
		"GET /v1/events":                s.streamAllEvents,
		"GET /v1/channels":              s.listChannels,
		"POST /v1/channels":             s.create,
		"GET /v1/summaries":             s.summaries,
		"POST /v1/join":                 s.join,

		"GET /v1/channels/{channel}":               s.in(getChannel),
		"DELETE /v1/channels/{channel}":            s.leave,
		"GET /v1/channels/{channel}/invite":        s.in(getInvite),
		"POST /v1/channels/{channel}/messages":     s.in(send),
		"GET /v1/channels/{channel}/messages":      s.in(page),
		"GET /v1/channels/{channel}/messages/{id}": s.in(getMessage),
		"GET /v1/channels/{channel}/preview":       s.in(previewPage),
		"GET /v1/channels/{channel}/preview/{id}":  s.in(previewMessage),
		"POST /v1/channels/{channel}/skip":         s.in(skip),
		"GET /v1/channels/{channel}/blocked":       s.in(blocked),
		"GET /v1/channels/{channel}/stream":        s.in(streamMessages),
		"GET /v1/channels/{channel}/events":        s.in(streamEvents),
		"POST /v1/channels/{channel}/ephemeral":    s.in(sendEphemeral),
		"GET /v1/channels/{channel}/outbox":        s.in(listOutbox),
		"GET /v1/channels/{channel}/pending":       s.in(listPending),
		"POST /v1/channels/{channel}/states":       s.in(listStates),
		"POST /v1/channels/{channel}/sync":         s.in(syncChannel),
		"PUT /v1/channels/{channel}/subscription":  s.in(subscribe),
		"POST /v1/push":                            s.openPush,
		"PUT /v1/channels/{channel}/fleet":         s.in(attachFleet),
		"PUT /v1/channels/{channel}/introducers":   s.in(setChannelIntroducers),
		"POST /v1/channels/{channel}/give-up":      s.in(act((*skein.Channel).GiveUp)),
		"POST /v1/channels/{channel}/pause":        s.in(act((*skein.Channel).Pause)),
		"POST /v1/channels/{channel}/resume":       s.in(act((*skein.Channel).Resume)),
		"POST /v1/channels/{channel}/wake":         s.in(act((*skein.Channel).Wake)),

		"GET /v1/channels/{channel}/members":               s.in(listMembers),
		"PUT /v1/channels/{channel}/members/{key}":         s.in(setRole),
		"GET /v1/channels/{channel}/invites":               s.in(listInvites),
		"POST /v1/channels/{channel}/invites":              s.in(createInvite),
		"POST /v1/channels/{channel}/invites/{key}/revoke": s.in(revoke),
		"POST /v1/channels/{channel}/redactions":           s.in(redact),
		"POST /v1/channels/{channel}/verdicts":             s.in(judge),

		"POST /v1/files":      s.putFile,
		"GET /v1/files/{ref}": s.getFile,

		"GET /metrics": s.metrics(),
	}
}

// New returns the API of node, for clients that show token.
func New(node *skein.Node, token string, log *slog.Logger, options ...Option) http.Handler {
	s := &server{node: node, token: token, log: log}
	for _, option := range options {
		option(s)
	}
	mux := http.NewServeMux()
	for pattern, h := range s.routes() {
		mux.Handle(pattern, s.guarded(h))
	}
	mux.Handle("GET /openapi.json", http.FileServerFS(files)) // it holds nothing of the node's, so it needs no token
	mux.HandleFunc("GET /healthz", s.health)
	mux.Handle("/", s.guarded(func(_ http.ResponseWriter, r *http.Request) error {
		return fmt.Errorf("%w: no %s %s; /openapi.json lists the requests", view.ErrNotFound, r.Method, r.URL.Path)
	}))
	return mux
}

// guarded checks the token, and turns h's error into a reply.
func (s *server) guarded(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		err := errNoToken
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		if strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) == 1 {
			err = h(w, r)
		} else {
			w.Header().Set("WWW-Authenticate", "Bearer")
		}
		if err == nil {
			return
		}
		status, body := problemOf(err)
		if status == http.StatusInternalServerError {
			s.log.Error("request failed", "request", r.Pattern, "error", err)
		}
		if status == http.StatusTooManyRequests {
			w.Header().Set("Retry-After", "1")
		}
		_ = reply(w, status, body)
	}
}

// channelHandler is a handler for one channel.
type channelHandler func(http.ResponseWriter, *http.Request, *skein.Channel) error

// in finds the channel that the path names.
func (s *server) in(h channelHandler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		id, err := channelID(r)
		if err != nil {
			return err
		}
		c, err := view.Find(s.node, id)
		if err != nil {
			return err
		}
		return h(w, r, c)
	}
}

func noContent(do func()) handler {
	return func(w http.ResponseWriter, _ *http.Request) error {
		do()
		return done(w, nil)
	}
}

func act(do func(*skein.Channel) error) channelHandler {
	return func(w http.ResponseWriter, _ *http.Request, c *skein.Channel) error { return done(w, do(c)) }
}

// done ends a request whose success has nothing to tell.
func done(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// reply writes body as JSON. It returns nil, since a client that has gone can be told nothing.
func reply(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
	return nil
}
