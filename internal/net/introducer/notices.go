package introducer

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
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
	if !takeMark(r, bulletinMark) {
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
	from    netip.Prefix
	serial  uint64
	expires mono.Time
	notice  []byte
}

// post puts the notice of a listed member in the place of its last one, or else of the channel's oldest. As with members, a
// network may have only as many notices as there are free places.
func (t *table) post(now mono.Time, from netip.AddrPort, r *Register) {
	board, network := t.boards[r.Topic], hosts.Network(from.Addr())
	at := slices.IndexFunc(board, func(p posting) bool { return p.by == r.Member })
	if len(r.Notice) == 0 || at >= 0 && bytes.Equal(board[at].notice, r.Notice) || t.postedBy[network] >= maxMembers-t.postings {
		return
	}
	if at >= 0 || len(board) == MaxNotices {
		at = max(at, 0)
		t.uncount(board[at])
		board = slices.Delete(board, at, at+1)
	}
	t.boards[r.Topic] = append(board, posting{r.Member, network, t.nextSerial, now.Add(NoticeLife), slices.Clone(r.Notice)})
	t.postedBy[network]++
	t.postings, t.nextSerial = t.postings+1, t.nextSerial+1
}

func (t *table) uncount(p posting) {
	t.postings--
	if t.postedBy[p.from]--; t.postedBy[p.from] == 0 {
		delete(t.postedBy, p.from)
	}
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

// sweepNotices removes those that have expired, and those of channels with no member. Its result does not depend on the order of the topics.
func (t *table) sweepNotices(now mono.Time) {
	for topic, board := range t.boards {
		for len(board) > 0 && (board[0].expires <= now || t.topics[topic] == nil) {
			t.uncount(board[0])
			board = slices.Delete(board, 0, 1)
		}
		if t.boards[topic] = board; len(board) == 0 {
			delete(t.boards, topic)
		}
	}
}
