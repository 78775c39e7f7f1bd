package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// acting is the part of a request that says who signs: the owner, or else the node.
type acting struct {
	OwnerKey string `json:"owner_key"`
}

// decodeInto reads a body that embeds a.
func (a *acting) decodeInto(w http.ResponseWriter, r *http.Request, c *skein.Channel, body any) (skein.Admin, error) {
	if err := decode(w, r, body); err != nil {
		return skein.Admin{}, err
	}
	return view.Admin(c, a.OwnerKey)
}

func parseKey(text string) (key skein.Key, err error) {
	err = key.UnmarshalText([]byte(text))
	return key, view.BadRequest(err)
}

var errNoRole = fmt.Errorf("%w: the body names no role", view.ErrBadRequest)

func listMembers(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	query, err := parameters(r, "after", "limit", "banned")
	if err != nil {
		return err
	}
	limit, err := limitOf(query)
	var after skein.Key
	if err == nil && query.Get("after") != "" {
		after, err = parseKey(query.Get("after"))
	}
	if err != nil {
		return err
	}
	list := c.Members
	if banned, err := asks(r, "banned", "true"); err != nil {
		return err
	} else if banned {
		list = c.Banned
	}
	members, err := list(after, limit)
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string]any{"members": append([]skein.Member{}, members...)})
}

func setRole(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		acting
		Role   *skein.Role    `json:"role"`
		Keep   []skein.PostID `json:"keep"`
		Drop   []skein.PostID `json:"drop"`
		Redact bool           `json:"redact"`
	}
	admin, err := body.decodeInto(w, r, c, &body)
	if err != nil {
		return err
	}
	key, err := parseKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	if body.Role == nil {
		return errNoRole
	}
	options := []skein.LowerOption{skein.Drop(body.Drop...)}
	if body.Keep != nil {
		options = append(options, skein.Keep(body.Keep...))
	}
	if body.Redact {
		options = append(options, skein.RedactAll())
	}
	return done(w, admin.SetRole(r.Context(), key, *body.Role, options...))
}

func listInvites(w http.ResponseWriter, _ *http.Request, c *skein.Channel) error {
	invites, err := c.Invites()
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string]any{"invites": append([]skein.Member{}, invites...)})
}

func createInvite(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		acting
		Role    *skein.Role `json:"role"`
		Partial bool        `json:"partial"`
	}
	admin, err := body.decodeInto(w, r, c, &body)
	if err != nil {
		return err
	}
	if body.Role == nil {
		return errNoRole
	}
	invite := admin.Invite
	if body.Partial {
		invite = admin.InviteOffline
	}
	inv, err := invite(r.Context(), *body.Role)
	if err != nil {
		return err
	}
	return reply(w, http.StatusCreated, map[string]any{"invite": inv, "key": inv.Key(), "role": body.Role})
}

func revoke(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		acting
		Except  []skein.Key `json:"except"`
		Partial bool        `json:"partial"`
	}
	admin, err := body.decodeInto(w, r, c, &body)
	if err != nil {
		return err
	}
	key, err := parseKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	options := []skein.LowerOption{skein.Except(body.Except...)}
	if body.Partial {
		options = append(options, skein.Keep())
	}
	return done(w, admin.Revoke(r.Context(), key, options...))
}

func redact(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		acting
		Posts []skein.PostID `json:"posts"`
	}
	admin, err := body.decodeInto(w, r, c, &body)
	if err != nil {
		return err
	}
	if len(body.Posts) == 0 {
		return fmt.Errorf("%w: the body names no posts", view.ErrBadRequest)
	}
	return done(w, admin.Redact(r.Context(), body.Posts...))
}

func judge(w http.ResponseWriter, r *http.Request, c *skein.Channel) error {
	var body struct {
		Messages []struct {
			Post   skein.PostID `json:"post"`
			Author skein.Key    `json:"author"`
			Under  skein.Grant  `json:"under"`
		} `json:"messages"`
	}
	if err := decode(w, r, &body); err != nil {
		return err
	}
	if body.Messages == nil {
		return fmt.Errorf("%w: the body has no messages", view.ErrBadRequest)
	}
	verdicts, owned := []skein.Verdict{}, c.Status().Owner != skein.Key{}
	for _, m := range body.Messages {
		if m.Post == (skein.PostID{}) || m.Author == (skein.Key{}) || owned && m.Under == (skein.Grant{}) {
			return fmt.Errorf("%w: each message needs its post, author and under", view.ErrBadRequest)
		}
		verdict, err := c.Judge(skein.Message{Post: m.Post, Author: m.Author, Under: m.Under})
		if err != nil {
			return err
		}
		verdicts = append(verdicts, verdict)
	}
	return reply(w, http.StatusOK, map[string]any{"verdicts": verdicts})
}

// withoutChanges returns a function that reads on past the changes that next gives.
func withoutChanges(next func(skein.Message, int) []skein.Message) func(skein.Message, int) []skein.Message {
	return func(last skein.Message, limit int) []skein.Message {
		for {
			read := next(last, limit)
			if len(read) == 0 {
				return nil
			}
			last = read[len(read)-1]
			if read = slices.DeleteFunc(read, func(m skein.Message) bool { return m.Change != nil }); len(read) > 0 {
				return read
			}
		}
	}
}

func appendChange(b []byte, change *skein.Change) []byte {
	text, _ := json.Marshal(change) // keys and posts always encode
	return append(append(b, `"change":`...), text...)
}
