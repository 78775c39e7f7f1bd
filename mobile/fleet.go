package mobile

import (
	"context"
	"encoding/base64"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// AttachFleet has the keepers in an operator's pass hold the channel's messages. One member calls it, once. It fails after waitMillis.
func (c *Channel) AttachFleet(pass string, waitMillis int32) error {
	return within(waitMillis, func(ctx context.Context) error { return c.channel.AttachFleet(ctx, pass) })
}

// Kept returns "kept" once two keepers have a message, or else its state after waitMillis.
func (c *Channel) Kept(id string, waitMillis int32) (*Text, error) {
	parsed, err := view.ParseID(id)
	if err != nil {
		return nil, coded(err)
	}
	if kept, err := view.Kept(context.Background(), c.channel, parsed, time.Duration(waitMillis)*time.Millisecond); kept || err != nil {
		return boxed("kept", coded(err))
	}
	return c.StateText(id, 0)
}

// Subscribe has the keepers push the channel's new messages to an endpoint, or with an empty one stops that. The keys
// are in URL-safe base64, from the device's push library or from a PushKey. It lasts for 90 days, so repeat it at each start.
func (c *Channel) Subscribe(endpoint, publicKey, auth string, waitMillis int32) error {
	return within(waitMillis, func(ctx context.Context) error {
		return view.Subscribe(ctx, c.channel.Subscribe, endpoint, publicKey, auth)
	})
}

// SubscribeToMentions is Subscribe for only the messages that mention this node's key. Each of those gets a push of its own.
func (c *Channel) SubscribeToMentions(endpoint, publicKey, auth string, waitMillis int32) error {
	return within(waitMillis, func(ctx context.Context) error {
		return view.Subscribe(ctx, c.channel.SubscribeToMentions, endpoint, publicKey, auth)
	})
}

// UnsubscribeAll stops the pushes of all devices with this node's key, as after a reinstall or for a lost phone.
// Those that are still in use get none until they next subscribe.
func (c *Channel) UnsubscribeAll(waitMillis int32) error {
	return within(waitMillis, c.channel.UnsubscribeAll)
}

// PushKey is for an app whose push library does not decrypt. Store all three.
type PushKey struct{ Secret, PublicKey, Auth string }

// NewPushKey returns a random key.
func NewPushKey() *PushKey {
	key := skein.NewPushKey()
	s, _ := key.Subscription("") // a new key is whole
	return &PushKey{string(key), base64.RawURLEncoding.EncodeToString(s.PublicKey), base64.RawURLEncoding.EncodeToString(s.Auth)}
}

// DecryptPush returns the text in the body of a push, given the Secret of a PushKey.
func DecryptPush(secret string, body []byte) ([]byte, error) {
	text, err := skein.PushKey(secret).Decrypt(body)
	return text, coded(err)
}

// Push is what a notification can show.
type Push struct {
	Channel, ID string
	// Whole is false if the message was too long, the invite is not its channel's, or it is not to be shown. The rest is then empty.
	Whole        bool
	Author, Post string
	Payload      []byte
	// Mentioned is true if the message mentions the node's key. Only Node.OpenPush can tell.
	Mentioned bool
}

// OpenPush opens the text of a push, with no node. Call it with an empty invite to learn the channel, and then with that channel's.
func OpenPush(text []byte, invite string) (*Push, error) {
	var invites []skein.Invite
	if invite != "" {
		parsed, err := skein.ParseInvite(invite)
		if err != nil {
			return nil, coded(err)
		}
		invites = append(invites, parsed)
	}
	return pushOf(skein.OpenPush(text, invites...))
}

// OpenPush opens the text of a push for one of the node's channels. Sends then fail with the code busy until the log has
// the message, so that no reply overtakes it.
func (n *Node) OpenPush(text []byte) (*Push, error) { return pushOf(n.node.OpenPush(text)) }

func pushOf(m skein.Message, whole bool, err error) (*Push, error) {
	if err != nil {
		return nil, coded(err)
	}
	p := &Push{Channel: m.Channel.String(), ID: m.ID.String()}
	if whole && !m.Void && !m.Unsupported && !m.Erased {
		p.Whole, p.Author, p.Post, p.Payload, p.Mentioned = true, m.Author.String(), m.Post.String(), m.Payload, m.Mentioned
	}
	return p, nil
}

// SyncBy is Sync that returns who ended it: "keepers", "neighbours", or "nobody" if none of those could vouch. With keepersOnly, neighbours cannot.
func (c *Channel) SyncBy(keepersOnly bool, waitMillis int32) (*Text, error) {
	return syncBy(keepersOnly, waitMillis, c.channel.SyncBy)
}

// SyncBy is [Channel.SyncBy] for all channels that are awake. It returns "keepers" if they ended it in all.
func (n *Node) SyncBy(keepersOnly bool, waitMillis int32) (*Text, error) {
	return syncBy(keepersOnly, waitMillis, n.node.SyncBy)
}

func syncBy(keepersOnly bool, waitMillis int32, sync func(context.Context, skein.Basis) (skein.Basis, error)) (*Text, error) {
	basis := skein.ByNeighbours
	if keepersOnly {
		basis = skein.ByKeepers
	}
	err := within(waitMillis, func(ctx context.Context) (err error) {
		basis, err = sync(ctx, basis)
		return err
	})
	return boxed(basis.String(), err)
}
