package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/answers"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/store/disk"
)

// ErrAsking is the ErrBusy of a member that asks its neighbours about a message to be answered. The caller repeats Send,
// and has an outcome within seconds.
var ErrAsking = fmt.Errorf("%w: its neighbours are being asked about the message that is answered", ErrBusy)

// ErrForgottenAnswer means that a message was to answer one so old that neither this member nor its neighbours can tell
// whether the member has had it. Nothing was saved.
var ErrForgottenAnswer = errors.New("the message answers one that is older than this node and its neighbours remember")

// checkOrder returns an error unless a new message would follow all that the app has sent, and the messages that it answers.
func (c *Channel) checkOrder(answered []wire.ID) error {
	pushed := c.checkPushed()
	err := cmp.Or(pushed, c.checkAnswers(answered))
	if errors.Is(err, ErrBusy) { // the questions must leave
		c.touch()
		c.node.settle()
		if fault := cmp.Or(c.store.Fault(), c.writer.SettingsErr()); pushed != nil && errors.Is(fault, disk.ErrFull) { // the log cannot take it
			return diskError(fault)
		}
	}
	return cmp.Or(err, c.checkLosses())
}

// NotePushed makes new messages wait for one that the app is to get in a push. The next commit stores that.
func (c *Channel) NotePushed(m *wire.Message) error {
	if c.seen.Shown(m.ID) || c.store.Recalls(m) {
		return nil
	}
	pushed, room := c.composer.WithPushed(m.ID)
	if !room {
		return ErrFull
	}
	c.storePushed(pushed)
	return nil
}

func (c *Channel) storePushed(pushed []wire.ID) {
	if !slices.Equal(pushed, c.settings.Pushed) {
		c.amend(func(s *Settings) { s.Pushed = pushed })
	}
}

// checkPushed returns an error while the log lacks such a message.
func (c *Channel) checkPushed() error {
	c.seen.TakeSkipped()
	pushed := c.composer.Pushed()
	if c.storePushed(pushed); len(pushed) == 0 {
		return nil
	}
	if !c.Awake() {
		return fmt.Errorf("%w: the log lacks message %v, which came in a push: wake and sync first", ErrBusy, pushed[0])
	}
	if c.watchGaps(); c.client != nil && c.client.Current() { // the keepers no longer have it
		c.stay()
	}
	return fmt.Errorf("%w: %v came in a push", ErrAsking, pushed[0])
}

// checkAnswers returns an error unless the member has had the messages with these IDs.
func (c *Channel) checkAnswers(ids []wire.ID) error {
	m := answers.Member{Store: c.store, Graph: c.graph, Outbox: c.outbox, History: c.history, Bypassed: c.settings.Bypassed, Synced: c.synced != 0}
	m.OnlyVisits = c.client != nil && c.client.Current() && (c.onVisit || !m.Synced)
	switch verdict, id := m.Check(c.now(), slices.DeleteFunc(slices.Clone(ids), c.seen.Shown)); verdict {
	case answers.Had:
		return nil
	case answers.Unknown:
		return c.unknownAnswer(id)
	case answers.Unsynced:
		return c.unsyncedAnswer(id)
	case answers.Forgotten:
		return fmt.Errorf("%w: %v", ErrForgottenAnswer, id)
	case answers.TooMany:
		return fmt.Errorf("%w: it answers over %d that are that old", ErrForgottenAnswer, history.MaxInquiries)
	case answers.Unlinked:
		c.stay()
	}
	return ErrAsking
}

// unsyncedAnswer returns the error for an answer to a very old message, until the member has compared with its neighbours.
func (c *Channel) unsyncedAnswer(id wire.ID) error {
	switch {
	case !c.Awake():
		return fmt.Errorf("%w: only neighbours can tell whether it has had %v: wake and sync first", ErrBusy, id)
	case len(c.peers()) == 0 && len(c.memberList.Absent()) == 0 && !c.memberList.IsCrowd():
		return fmt.Errorf("%w: %v", ErrForgottenAnswer, id)
	}
	return ErrAsking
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
