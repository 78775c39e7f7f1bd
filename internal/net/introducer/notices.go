package introducer

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// A notice is a few sealed bytes that a member leaves for the others in its channel, who may wake only when it has gone.
// It travels in a registration, and they get it in the answers to theirs.

const (
	// NoticeLife is how long a notice is kept. It outlasts a night in which its member is switched off.
	NoticeLife = 24 * time.Hour
	// MaxNotices is how many members' notices a channel keeps, and maxNotice the bytes of one. That fits a packet beside a roster.
	MaxNotices, maxNotice = 8, 96
	// Infancy is how long an introducer says that it has just started. By then the members that run have left their notices again.
	Infancy = 40 * time.Second
	// bulletinMark begins a Bulletin at the end of a roster.
	bulletinMark = 1
)

// Bulletin is what an answer says of a channel's notices. An introducer with nothing to say sends none.
type Bulletin struct {
	// Young is true during the introducer's Infancy.
	Young bool
	// Cursor is for the next Register, or zero if there is no new notice.
	Cursor uint64
	// Notices holds those that other members have left since the cursor in the Register, oldest first.
	Notices [][]byte
}

func (m *Bulletin) append(b []byte) []byte {
	if !m.Young && m.Cursor == 0 {
		return b
	}
	var young byte
	if m.Young {
		young = 1
	}
	b = append(binary.AppendUvarint(append(b, bulletinMark, young), m.Cursor), byte(len(m.Notices)))
	for _, notice := range m.Notices {
		b = appendNotice(b, notice)
	}
	return b
}

func readBulletin(r *wire.Reader) (m Bulletin) {
	if r.Len() == 0 || r.Byte() != bulletinMark {
		return m
	}
	m.Young, m.Cursor = r.Byte() != 0, r.Uvarint()
	for range r.Count(MaxNotices) {
		m.Notices = append(m.Notices, readNotice(r))
	}
	return m
}

func appendNotice(b, notice []byte) []byte { return append(append(b, byte(len(notice))), notice...) }

func readNotice(r *wire.Reader) []byte { return r.Bytes(r.Count(maxNotice)) }

// posting is the latest notice of one member.
type posting struct {
	by      link.MemberID
	serial  uint64
	expires mono.Time
	notice  []byte
}

// post puts the notice of a listed member in the place of its last one, or else of the channel's oldest.
func (t *table) post(now mono.Time, r *Register) {
	board := t.boards[r.Topic]
	at := slices.IndexFunc(board, func(p posting) bool { return p.by == r.Member })
	switch {
	case len(r.Notice) == 0 || at >= 0 && bytes.Equal(board[at].notice, r.Notice):
		return
	case at >= 0 || len(board) == MaxNotices:
		board = slices.Delete(board, max(at, 0), max(at, 0)+1)
	case t.postings == maxMembers:
		return
	default:
		t.postings++
	}
	t.boards[r.Topic] = append(board, posting{r.Member, t.nextSerial, now.Add(NoticeLife), slices.Clone(r.Notice)})
	t.nextSerial++
}

// noticesFor returns the notices that are new to the sender of r, and its next cursor.
func (t *table) noticesFor(r *Register) (notices [][]byte, cursor uint64) {
	for _, p := range t.boards[r.Topic] {
		if p.serial <= r.Cursor && r.Cursor < t.nextSerial { // a greater cursor is from before a restart
			continue
		}
		if cursor = p.serial; p.by != r.Member {
			notices = append(notices, p.notice)
		}
	}
	return notices, cursor
}

// sweepNotices removes those that have expired, and those of channels with no member.
func (t *table) sweepNotices(now mono.Time) {
	for topic, board := range t.boards {
		left := slices.DeleteFunc(board, func(p posting) bool { return p.expires <= now || t.topics[topic] == nil })
		t.boards[topic], t.postings = left, t.postings-len(board)+len(left)
		if len(left) == 0 {
			delete(t.boards, topic)
		}
	}
}
