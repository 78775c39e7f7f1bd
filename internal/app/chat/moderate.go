package chat

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

const (
	ownedHelp = "/members lists them and the invites, /invite ROLE makes one, /revoke KEY closes it, /role KEY ROLE sets a role, " +
		"/ban KEY bans, /purge KEY also erases all their messages, /remove TEXT erases the message with that text. The first six digits of a KEY do"
	// searched is among how many of the latest messages /remove looks.
	searched = 1000
	// maxHidden is how many void messages are shown if they come to stand: as many as one ban can keep.
	maxHidden = 50_000
)

// command is one that takes arguments. Its error is told to the user.
type command func(r *Room, ctx context.Context, arguments string) error

var commands = map[string]command{
	"/invite": (*Room).invite, "/members": (*Room).listMembers, "/revoke": (*Room).revoke, "/remove": (*Room).remove,
	"/role": func(r *Room, ctx context.Context, arguments string) error {
		key, role, _ := strings.Cut(arguments, " ")
		return r.setRole(ctx, key, strings.TrimSpace(role))
	},
	"/ban":   func(r *Room, ctx context.Context, key string) error { return r.setRole(ctx, key, "none") },
	"/purge": (*Room).purge,
	"/fleet": func(r *Room, ctx context.Context, pass string) error {
		return r.done(view.Within(ctx, r.Wait, func(ctx context.Context) error { return r.Channel.AttachFleet(ctx, pass) }))
	},
}

func (r *Room) admin() skein.Admin {
	if r.OwnerKey != nil {
		return r.Channel.AsOwner(r.OwnerKey)
	}
	return r.Channel.Admin()
}

func (r *Room) done(err error) error {
	if err == nil {
		r.Note("done")
	}
	return err
}

// lowering is a member's or an invite's key, and the role that it is to have.
type lowering struct {
	key  skein.Key
	role skein.Role
}

// lower makes a call. If the node knows too little for it twice in a row, it goes ahead all the same.
func (r *Room) lower(asked lowering, call func(...skein.LowerOption) error) error {
	err := call()
	if errors.Is(err, skein.ErrPartial) && r.warnedOf != nil && *r.warnedOf == asked {
		err = call(skein.Keep())
	}
	if r.warnedOf = nil; errors.Is(err, skein.ErrPartial) {
		r.warnedOf = &asked
		return fmt.Errorf("%w; repeat the command to shut out all that it does not know of", err)
	}
	return r.done(err)
}

// purge has no such override, since the node cannot erase what it lacks.
func (r *Room) purge(ctx context.Context, digits string) error {
	key, err := find(digits, r.people)
	if err != nil {
		return err
	}
	r.Note("banning %v, and erasing its messages", key)
	if err = r.admin().SetRole(ctx, key, skein.None, skein.RedactAll()); errors.Is(err, skein.ErrPartial) {
		return fmt.Errorf("%w; repeat the command later, or on a node that has all the history", err)
	}
	return r.done(err)
}

func (r *Room) invite(ctx context.Context, name string) error {
	if name == "" {
		text, err := view.Invite(r.Channel)
		if err == nil {
			r.Note("%s", text)
		}
		return err
	}
	var role skein.Role
	if err := role.UnmarshalText([]byte(name)); err != nil {
		return err
	}
	inv, err := r.admin().Invite(ctx, role)
	if errors.Is(err, skein.ErrPartial) {
		r.Note("nobody in reach can confirm that you are still a moderator; if you have been demoted, this invite admits nobody")
		inv, err = r.admin().InviteOffline(ctx, role)
	}
	if err == nil {
		r.Note("invite [%.*s]: %v", keyDigits, inv.Key(), inv)
	}
	return err
}

// people returns the members, and the keys that are banned.
func (r *Room) people() ([]skein.Member, error) {
	members, err := r.Channel.Members(skein.Key{}, math.MaxInt)
	banned, _ := r.Channel.Banned(skein.Key{}, math.MaxInt) // it fails for the same reasons
	return append(members, banned...), err
}

func (r *Room) listMembers(context.Context, string) error {
	members, err := r.people()
	invites, _ := r.Channel.Invites() // it fails for the same reasons
	for _, m := range members {
		r.Note("%v %v", m.Key, m.Role)
	}
	for _, m := range invites {
		r.Note("%v invite for %vs", m.Key, m.Role)
	}
	return err
}

// find returns a key that is written out, or else the only one in a list that starts with those digits.
func find(digits string, list func() ([]skein.Member, error)) (key skein.Key, err error) {
	digits = strings.ToLower(strings.Trim(digits, "[]:")) // as the chat prints them
	if key.UnmarshalText([]byte(digits)) == nil {
		return key, nil
	}
	if digits != "" && len(digits) < keyDigits { // a name such as Ed or Abe is hex too
		return key, fmt.Errorf("%q is too short for a key; give at least the %d digits before the name", digits, keyDigits)
	}
	found, err := list()
	if err != nil {
		return key, err
	}
	found = slices.DeleteFunc(found, func(m skein.Member) bool { return digits == "" || !strings.HasPrefix(m.Key.String(), digits) })
	if len(found) != 1 {
		return key, fmt.Errorf("%d keys in /members start with %q; give more digits, or the whole key", len(found), digits)
	}
	return found[0].Key, nil
}

func (r *Room) setRole(ctx context.Context, digits, name string, options ...skein.LowerOption) error {
	var role skein.Role
	key, err := find(digits, r.people)
	if err == nil {
		err = role.UnmarshalText([]byte(name))
	}
	if err != nil {
		return err
	}
	r.Note("giving %v the role %v", key, role)
	return r.lower(lowering{key, role}, func(more ...skein.LowerOption) error {
		return r.admin().SetRole(ctx, key, role, append(options, more...)...)
	})
}

func (r *Room) revoke(ctx context.Context, digits string) error {
	key, err := find(digits, r.Channel.Invites)
	if err != nil {
		return err
	}
	return r.lower(lowering{key: key}, func(options ...skein.LowerOption) error { return r.admin().Revoke(ctx, key, options...) })
}

// byAuthor matches the first digits of a key in brackets, and then text.
var byAuthor = regexp.MustCompile(`^\[([[:xdigit:]]{6,64})\]:? +(.+)$`)

func (r *Room) remove(ctx context.Context, text string) error {
	found, err := r.Channel.Latest(searched)
	if err != nil {
		return err
	}
	var author string
	if parts := byAuthor.FindStringSubmatch(text); parts != nil {
		author, text = strings.ToLower(parts[1]), parts[2]
	}
	found = slices.DeleteFunc(found, func(m skein.Message) bool {
		return text == "" || len(m.Payload) == 0 || !strings.HasPrefix(m.Author.String(), author) || !strings.Contains(*postOf(m).Text, text)
	})
	// A whole line beats a longer one only of its own author, since a bystander may have quoted the spam.
	whole := slices.DeleteFunc(slices.Clone(found), func(m skein.Message) bool { return strings.TrimSpace(*postOf(m).Text) != text })
	if len(whole) > 0 && !slices.ContainsFunc(found, func(m skein.Message) bool { return m.Author != whole[0].Author }) {
		found = whole
	}
	// No more text can tell one author's equal lines apart, so they go one at a time.
	if len(found) == 0 || slices.ContainsFunc(found, func(m skein.Message) bool {
		return m.Author != found[0].Author || *postOf(m).Text != *postOf(found[0]).Text
	}) {
		return fmt.Errorf("%d of the latest messages have that text, and it takes just one; give more of it, or put the author's [KEY] first", len(found))
	}
	if len(found) > 1 {
		r.Note("removing the last of %d equal messages", len(found))
	}
	return r.done(r.admin().Redact(ctx, found[len(found)-1].Post))
}

// tellOf says that lines which cannot be taken back may no longer stand.
func (r *Room) tellOf(change *skein.Change) {
	if len(change.Posts) > 0 {
		r.Note("a moderator has removed messages: %d", len(change.Posts))
	}
	if len(change.Keys) == 1 {
		r.Note("a moderator has acted on [%.*s]", keyDigits, change.Keys[0])
	} else if len(change.Keys) > 1 {
		r.Note("a moderator has acted on %d keys", len(change.Keys))
	}
}

// restoredBy returns the hidden messages that stand after a change, marked as late.
func (r *Room) restoredBy(change *skein.Change) (restored []skein.Message) {
	r.hidden = slices.DeleteFunc(r.hidden, func(was skein.Message) bool {
		if !slices.Contains(change.Keys, was.Author) {
			return false
		}
		m, err := r.Channel.Message(was.ID)
		if m.Late = err == nil && !m.Void; m.Late && !m.Repeat {
			restored = append(restored, m)
		}
		return m.Late
	})
	return restored
}
