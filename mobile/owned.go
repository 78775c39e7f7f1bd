package mobile

import (
	"context"
	"encoding"
	"errors"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// CreateOwned is CreateOnce for a channel with roles. ownerKey is 32 random bytes in hex, which the app keeps safe.
func (n *Node) CreateOwned(key, name, introducers, ownerKey string) (*Channel, error) {
	return wrap(view.Create(n.node, key, name, &ownerKey, view.Fields(introducers)))
}

// arguments parses strings, and keeps the errors.
type arguments struct{ err error }

func (a *arguments) parse(into encoding.TextUnmarshaler, text string) {
	a.err = errors.Join(a.err, view.BadRequest(into.UnmarshalText([]byte(text))))
}

func (a *arguments) key(text string) (key skein.Key) {
	a.parse(&key, text)
	return key
}

func (a *arguments) role(text string) (role skein.Role) {
	a.parse(&role, text)
	return role
}

func (a *arguments) posts(list string) []skein.PostID {
	posts := make([]skein.PostID, len(view.Fields(list)))
	for i, text := range view.Fields(list) {
		a.parse(&posts[i], text)
	}
	return posts
}

// then makes a call unless an argument was bad.
func (a *arguments) then(call func() error) error {
	if a.err == nil {
		a.err = call()
	}
	return coded(a.err)
}

func members(list []skein.Member, err error) (*Text, error) {
	return boxed(asJSON(append([]skein.Member{}, list...)), coded(err))
}

// Members returns a JSON array of up to limit members whose keys follow after. An empty key is the start.
func (c *Channel) Members(after string, limit int) (*Text, error) {
	return pageOfKeys(c.channel.Members, after, limit)
}

// Banned is Members for the keys that a ban or a revocation has shut out.
func (c *Channel) Banned(after string, limit int) (*Text, error) {
	return pageOfKeys(c.channel.Banned, after, limit)
}

func pageOfKeys(list func(skein.Key, int) ([]skein.Member, error), after string, limit int) (*Text, error) {
	var args arguments
	var from skein.Key
	if after != "" {
		if from = args.key(after); args.err != nil {
			return nil, coded(args.err)
		}
	}
	return members(list(from, limit))
}

// Invites returns a JSON array of the invites that still admit.
func (c *Channel) Invites() (*Text, error) { return members(c.channel.Invites()) }

// Verdict is what an owned channel's records say of a message. Show it if no field is true.
type Verdict struct{ Void, Erased, Unknown, Repeat bool }

// Judge returns the present verdict of the message with those fields.
func (c *Channel) Judge(post, author, under string) (verdict *Verdict, err error) {
	var args arguments
	m := skein.Message{Author: args.key(author)}
	args.parse(&m.Post, post)
	args.parse(&m.Under, under)
	err = args.then(func() error {
		v, err := c.channel.Judge(m)
		if err == nil {
			verdict = new(Verdict(v))
		}
		return err
	})
	return verdict, err
}

// Admin moderates an owned channel. Roles are "none", "reader", "writer" and "moderator". Lists are separated by commas or spaces.
type Admin struct{ admin skein.Admin }

// Admin acts with the owner's key, or if that is empty as this node.
func (c *Channel) Admin(ownerKey string) (*Admin, error) {
	admin, err := view.Admin(c.channel, ownerKey)
	if err != nil {
		return nil, coded(err)
	}
	return &Admin{admin}, nil
}

// Invitation is an invite's text, and the key by which it is revoked.
type Invitation struct{ Text, Key string }

// Invite makes an invite for writers or readers. It fails with the code partial if nobody in reach can confirm that the node
// is still a moderator.
func (a *Admin) Invite(role string) (*Invitation, error) { return invitation(a.admin.Invite, role) }

// InviteOffline makes one without that check. It admits nobody if the node has been demoted.
func (a *Admin) InviteOffline(role string) (*Invitation, error) {
	return invitation(a.admin.InviteOffline, role)
}

func invitation(invite func(context.Context, skein.Role) (skein.Invite, error), role string) (*Invitation, error) {
	var args arguments
	parsed := args.role(role)
	if args.err != nil {
		return nil, coded(args.err)
	}
	inv, err := invite(context.Background(), parsed)
	if err != nil {
		return nil, coded(err)
	}
	return &Invitation{inv.String(), inv.Key().String()}, nil
}

// Revoke closes an invite, and shuts out the keys in except too. With partial it does so on a node that is not up to date.
func (a *Admin) Revoke(invite, except string, partial bool) error {
	var args arguments
	var options []skein.LowerOption
	for _, text := range view.Fields(except) {
		options = append(options, skein.Except(args.key(text)))
	}
	if partial {
		options = append(options, skein.Keep())
	}
	key := args.key(invite)
	return args.then(func() error { return a.admin.Revoke(context.Background(), key, options...) })
}

// SetRole gives a key a role. keep and drop list posts. With partial, or any post to keep, it lowers a role on a node
// that is not up to date or lacks history.
func (a *Admin) SetRole(key, role, keep, drop string, partial bool) error {
	var args arguments
	options := []skein.LowerOption{skein.Drop(args.posts(drop)...)}
	if partial || keep != "" {
		options = append(options, skein.Keep(args.posts(keep)...))
	}
	member, parsed := args.key(key), args.role(role)
	return args.then(func() error { return a.admin.SetRole(context.Background(), member, parsed, options...) })
}

// BanAndRedact bans a key, and redacts all its posts in this node's log.
func (a *Admin) BanAndRedact(key string) error {
	var args arguments
	member := args.key(key)
	return args.then(func() error { return a.admin.SetRole(context.Background(), member, skein.None, skein.RedactAll()) })
}

// Redact has every member erase the payloads of a list of posts.
func (a *Admin) Redact(posts string) error {
	var args arguments
	parsed := args.posts(posts)
	return args.then(func() error { return a.admin.Redact(context.Background(), parsed...) })
}
