package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/history"
)

// ErrAsking is the ErrBusy of a member that asks its neighbours about a message to be answered. The caller repeats Send,
// and has an outcome within seconds.
var ErrAsking = fmt.Errorf("%w: its neighbours are being asked about the message that is answered", ErrBusy)

// ErrForgottenAnswer means that a message was to answer one so old that neither this member nor its neighbours can tell
// whether the member has had it. Nothing was saved.
var ErrForgottenAnswer = errors.New("the message answers one that is older than this node and its neighbours remember")

// checkOrder returns an error unless a new message would follow all that the app has sent, and the messages that it answers.
func (c *Channel) checkOrder(answers []wire.ID) error {
	err := c.checkAnswers(answers)
	if errors.Is(err, ErrAsking) { // the questions must leave
		c.touch()
		c.node.settle()
	}
	return cmp.Or(err, c.checkLosses())
}

// checkAnswers returns an error unless the member has had the messages with these IDs. A new message's deps cover the
// whole log, so it then follows them.
func (c *Channel) checkAnswers(ids []wire.ID) (err error) {
	inquiries := 0
	for _, id := range ids {
		if own, _ := c.outbox.Find(id); c.store.Logged(id) || c.store.Had(id) || own != nil && !slices.Contains(c.settings.Bypassed, id) {
			continue
		}
		if c.visitor != nil && c.visitor.Current() && c.store.MayHaveTrimmed(id) && (c.onVisit || c.synced == 0) { // only neighbours can tell
			c.stay()
			return ErrAsking
		}
		if !c.mayHaveHadLongAgo(id) {
			return c.unknownAnswer(id)
		}
		if inquiries++; inquiries > history.MaxInquiries {
			return fmt.Errorf("%w: it answers over %d that are that old", ErrForgottenAnswer, history.MaxInquiries)
		}
		switch c.history.Inquire(c.now(), id, c.store.Horizon()) {
		case history.Denied:
			return c.unknownAnswer(id)
		case history.Forgotten:
			return fmt.Errorf("%w: %v", ErrForgottenAnswer, id)
		case history.Asking:
			err = ErrAsking
		}
	}
	return err
}

// mayHaveHadLongAgo reports whether id is older than the record of trimmed IDs, and not known to be lacking. A restored
// folder may lack a message that low, so the member must have compared with its neighbours since it started.
func (c *Channel) mayHaveHadLongAgo(id wire.ID) bool {
	return c.synced > 0 && c.store.MayHaveTrimmed(id) && !c.graph.Holds(id) && !c.graph.Awaits(id)
}

// unknownAnswer returns the error for an answer to a message that was not found, which a failing disk or a
// closed store does not prove absent.
func (c *Channel) unknownAnswer(id wire.ID) error {
	if c.cutting {
		return c.checkLosses()
	}
	if fault := c.store.ReadFault(); fault != nil {
		c.noticeReadFault()
		return fmt.Errorf("%w: cannot look up %v: %w", ErrBusy, id, fault)
	}
	return fmt.Errorf("%w: %v", ErrUnknownAnswer, id)
}
