package mobile

import (
	"context"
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

// SyncBy is Sync that returns who ended it: "keepers" or "neighbours". With keepersOnly, neighbours cannot.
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
