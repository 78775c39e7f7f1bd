package introducer

import (
	"bytes"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"testing"

	"kestrel.example/skein/internal/net/link"
)

// notify registers a member that reads notices, and leaves one unless it is empty.
func (b *bench) notify(id int, cursor uint64, notice string) Answer {
	b.t.Helper()
	m := Register{Topic: link.Topic{1}, Member: link.MemberID(id), WantRoster: true, Reads: true, Cursor: cursor, Notice: []byte(notice)}
	m.Cookie = b.ask(addrOf(id), m).Cookie
	return b.ask(addrOf(id), m)
}

func TestAMemberGetsEachOthersLastNoticeOnce(t *testing.T) {
	b := newBench(t)
	expect := func(answer Answer, want string) uint64 {
		t.Helper()
		if got := bytes.Join(answer.Notices, []byte(" ")); string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
		return answer.Cursor
	}
	b.notify(1, 0, "a1")
	b.notify(2, 0, "b1")
	expect(b.notify(1, 0, "a2"), "b1")
	cursor := expect(b.notify(3, 0, ""), "b1 a2")
	b.notify(1, 0, "a2")
	expect(b.notify(3, cursor, ""), "")
	b.notify(2, 0, "b2")
	expect(b.notify(3, cursor, ""), "b2")
	expect(b.notify(3, math.MaxUint64, ""), "a2 b2")
	if answer := b.enrol(addrOf(4), 4, 1); !reflect.DeepEqual(answer.Bulletin, Bulletin{}) {
		t.Errorf("a member that did not ask gets %+v", answer.Bulletin)
	}
	for end := b.now.Add(NoticeLife); b.now < end; b.now = b.now.Add(Refresh) {
		b.Tick(b.now)
		expect(b.notify(3, 0, ""), "a2 b2")
	}
	b.Tick(b.now)
	if expect(b.notify(3, 0, ""), ""); b.table.postings != 0 || len(b.table.boards)+len(b.table.postedBy) != 0 {
		t.Errorf("%d notices are left", b.table.postings)
	}
}

func TestTheLongestBulletinFitsAPacket(t *testing.T) {
	b := newBench(t)
	for id := 1; id <= 3*MaxNotices; id++ {
		b.notify(id, 0, string(bytes.Repeat([]byte{byte(id)}, maxNotice)))
	}
	answer := b.notify(100, 0, "")
	if len(answer.Notices) != MaxNotices || answer.Notices[MaxNotices-1][0] != 3*MaxNotices || len(b.last) > link.MaxPacket || !answer.Young {
		t.Errorf("%d notices in %d bytes, young: %v", len(answer.Notices), len(b.last), answer.Young)
	}
	tooLong := Register{Reads: true, Notice: make([]byte, maxNotice+1)}
	if _, err := parseRegister(tooLong.Append(nil)); err == nil {
		t.Error("a longer notice is taken")
	}
}

func TestOneNetworkCannotTakeAllTheRoomForNotices(t *testing.T) {
	b := newBench(t)
	b.table.postings = maxMembers - 100 // those of other networks
	post := func(from string, topic int) bool {
		r := Register{Topic: link.Topic{byte(topic)}, Notice: []byte("x")}
		b.table.post(b.now, netip.MustParseAddrPort(from), &r)
		return len(b.table.boards[r.Topic]) == 1
	}
	for topic := range 200 {
		post(fmt.Sprint("192.0.2.1:", 1+topic), topic)
	}
	if len(b.table.boards) != 50 || !post("198.51.100.1:7", 200) {
		t.Errorf("one host has left %d notices, or another can leave none", len(b.table.boards))
	}
}
