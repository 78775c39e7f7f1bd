package skein

import (
	"context"
	"errors"
	"io"
)

// These calls wait for the engine's, and fail until it has them.

// Message returns the message with an ID.
func (c *Channel) Message(ID) (Message, error) { return Message{}, ErrUnknownMessage }

// Outbox returns this node's unconfirmed messages.
func (c *Channel) Outbox(ID, int) []Message { return nil }

// SetDiskBudget bounds the history of all channels together.
func (n *Node) SetDiskBudget(int64) error { return errors.ErrUnsupported }

// Backup writes the node's folder as a tar file.
func (n *Node) Backup(context.Context, io.Writer) error { return errors.ErrUnsupported }
