package engine

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// A channel with keepers uses no notices, since its Sync asks the keepers.

// leaveNotice tells the introducers of the last of some messages that have just been confirmed.
func (c *Channel) leaveNotice(confirmed []wire.ID) {
	if len(confirmed) > 0 && !c.hasKeepers() {
		c.group.LeaveNotice(c.now(), wire.AppendID(nil, slices.MaxFunc(confirmed, wire.ID.Compare)))
	}
}

func (m *member) AskNotices(since mono.Time) bool {
	return (*Channel)(m).hasKeepers() || m.group.AskNotices(m.node.now, since)
}

func (l *listener) Bulletin(_ mono.Time, notices [][]byte) {
	c := (*Channel)(l)
	if c.left || c.hasKeepers() {
		return
	}
	var ids []wire.ID
	for _, notice := range notices {
		r := wire.NewReader(notice)
		if id := r.ID(); r.Err() == nil {
			ids = append(ids, id)
		}
	}
	c.syncer.Noticed(c.now(), ids, c.group.NoticesLostUntil())
	c.touch()
}
