package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// An idempotency key is used, unused, or in doubt. To take a new message for a retry loses it, and to take a retry for a
// new message posts it twice. So an earlier ID is returned only on proof, and in doubt the send is refused.

func (c *Channel) stamp(key string) wire.Stamp {
	return wire.NewStamp(c.ID(), c.node.key, c.settings.StampMark(), key)
}

// recall returns the message that was sent under a key.
func (c *Channel) recall(key string, payload []byte) (wire.ID, bool, error) {
	id, found, err := c.store.Recall(key, payload)
	if found || err != nil || key == "" {
		return id, found, err
	}
	c.noteBranch()
	id, found, doubt := c.recallStamped(key, payload)
	if _, unsure := errors.AsType[doubtError](doubt); found || doubt != nil && !unsure {
		return id, found, doubt
	}
	if id, found, err = c.recallKept(key, payload); found {
		return id, true, c.checkLosses() // while a recovery may yet bring the message, no other call would know its ID
	} else if err = cmp.Or(err, doubt); err != nil {
		return wire.ID{}, false, err
	}
	if c.settings.UnsaltedMark == nil {
		return wire.ID{}, false, c.checkUnlined(key, payload)
	}
	return wire.ID{}, false, c.checkUnstamped(key, payload)
}

func (c *Channel) recallKept(key string, payload []byte) (id wire.ID, found bool, err error) {
	if c.settings.KeptKeys && c.kept == nil {
		if c.kept, err = folder.LoadKeptKeys(c.node.config.FS, c.id); err != nil {
			return wire.ID{}, false, fmt.Errorf("this key may be from before the channel was left: %w", err)
		}
	}
	if id, found, err = c.kept.Recall(key, payload); found || err != nil || c.kept == nil {
		return id, found, err
	}
	if id, found = c.store.KeptStray(c.kept, c.stamp(key).Nonce(c.settings.Mark), payload); found && !c.store.Logged(id) {
		return wire.ID{}, false, cmp.Or(c.checkLosses(), error(doubtError{id})) // a recovery may yet bring its stamp
	}
	return wire.ID{}, false, nil
}

// recallStamped finds the message of a key that the folder has lost, if that is in the log.
func (c *Channel) recallStamped(key string, payload []byte) (wire.ID, bool, error) {
	stamp := c.stamp(key)
	strays, err := c.store.Strays(stamp.Nonce(c.settings.Mark))
	for _, id := range strays {
		b := c.store.Get(id)
		if b == nil && c.store.ReadFault() != nil {
			return wire.ID{}, false, fmt.Errorf("message %v may have this key: %w", id, c.store.ReadFault())
		} else if b == nil || !c.store.Durable(id) {
			return wire.ID{}, false, fmt.Errorf("%w: message %v may have this key, and is on its way to the disk", ErrBusy, id)
		}
		m := &b.Messages[0]
		switch same, whose := bytes.Equal(m.Payload, payload), c.settings.Judge(m, stamp); {
		case whose == folder.Own && same:
			c.store.Learn(key, m)
			return id, true, nil
		case whose == folder.Own:
			return wire.ID{}, false, fmt.Errorf("%w, in message %v", ErrKeyReused, id)
		case whose == folder.Doubtful && same: // unless a later one brings proof
			err = doubtError{id}
		}
	}
	return wire.ID{}, false, err
}

// doubtError is the ErrKeyReused of a send that may be a retry of a message, or may only be like another device's.
type doubtError struct{ id wire.ID }

func (e doubtError) Error() string {
	return fmt.Sprintf("message %v has the same author and payload, and this folder cannot tell whether it has sent that under this "+
		"idempotency key: if this is no retry, use another key", e.id)
}

func (doubtError) Unwrap() error { return ErrKeyReused }
