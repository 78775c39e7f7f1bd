package skein

import (
	"context"

	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/proto/preview"
	"kestrel.example/skein/internal/proto/push"
)

const (
	// MaxMentions is how many members one message may mention.
	MaxMentions = mention.Max
	// MaxSummaryMentions is how many mentions a [Summary] lists.
	MaxSummaryMentions = preview.MaxMentions
)

// Draft is a message to send.
type Draft struct {
	// Key, Payload and Answers are the arguments of [Channel.Send].
	Key     string
	Payload []byte
	Answers []ID
	// Mentions names up to [MaxMentions] members to notify. Their nodes mark the message [Message.Mentioned], their summaries list it,
	// and keepers push it to their devices that have called [Channel.SubscribeToMentions]. Keepers and members can tell who is
	// mentioned, also in a sealed channel. A retry that the node recognises keeps the mentions of the first try.
	Mentions []Key
}

// SubscribeToMentions is [Channel.Subscribe] for only the messages that mention this node's key. Each of those gets a push of its own,
// even if the app has read it, so none is lost behind a later message. A device has one subscription in a channel, so each of
// the two calls replaces the other.
//
// A keeper of a release without mentions pushes the channel's newest message to this device, as for Subscribe.
func (c *Channel) SubscribeToMentions(ctx context.Context, s Subscription) error {
	if s.Endpoint != "" {
		s = Subscription(push.Target(s).OnlyMentions())
	}
	return c.Subscribe(ctx, s)
}
