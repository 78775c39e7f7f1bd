package introducer

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// crowd registers the members 1 to count, and lets some seconds pass.
func crowd(t *testing.T, count int) *bench {
	t.Helper()
	b := newBench(t)
	for id := range count {
		b.enrol(addrOf(id+1), id+1, 1)
	}
	b.now = b.now.Add(stayerAfter)
	return b
}

// peerList returns the answer to a member, and how many clients its request had hailed.
func (b *bench) peerList(id int) (m PeerList, hailed int) {
	b.t.Helper()
	before := b.packets
	b.Receive(b.now, addrOf(id), AppendPeerListRequest(nil, 7, link.MemberID(id)))
	m, err := ParsePeerList(b.last)
	if err != nil || m.Nonce != 7 || b.to != addrOf(id) {
		b.t.Fatalf("answer %+v to %v: %v", m, b.to, err)
	}
	return m, b.packets - before - 1
}

func (b *bench) answerHails(ids ...int) {
	for _, id := range ids {
		b.Receive(b.now, addrOf(id), []byte{byte(link.KindKeepAlive)})
	}
	b.now = b.now.Add(time.Second)
}

func TestPeerListNamesThoseThatAnswerTheirHails(t *testing.T) {
	b := crowd(t, 1000)
	if m, hailed := b.peerList(1); len(m.Stayers)+len(m.Others) > 0 || hailed != 999 {
		t.Errorf("the first is %+v, with %d hails", m, hailed)
	}
	if _, hailed := b.peerList(2); hailed > 0 {
		t.Errorf("another member's at the same time causes %d hails", hailed)
	}
	b.answerHails(500)
	m, _ := b.peerList(1)
	if !slices.Equal(m.Stayers, []link.Contact{{ID: 500, Addr: addrOf(500)}}) || !slices.Equal(m.Others, []link.Contact{{ID: 2, Addr: addrOf(2)}}) {
		t.Errorf("the second is %+v", m)
	}
}

func TestHailsAreBounded(t *testing.T) {
	b, total := crowd(t, 10), 0
	for range 30 {
		_, hailed := b.peerList(1)
		total += hailed
		b.answerHails()
	}
	if total != 9*maxHails {
		t.Errorf("nine silent members got %d hails", total)
	}
	b = crowd(t, 10)
	b.answerHails(2, 3, 4, 5)
	if m, hailed := b.peerList(1); len(m.Stayers) != 4 || hailed > 0 {
		t.Errorf("with four stayers at hand it is %+v, with %d hails", m, hailed)
	}
}

func TestACrowdIsNotSentToOneStayer(t *testing.T) {
	b, told := crowd(t, 100), 0
	b.answerHails(100)
	for id := 1; id < 100; id++ {
		m, _ := b.peerList(id)
		told += len(m.Stayers)
	}
	if told != maxNamings {
		t.Errorf("%d were told of it", told)
	}
}

func TestOnlyAMemberAtItsAddressGetsAPeerList(t *testing.T) {
	b := crowd(t, 3)
	b.enrol(addrOf(4), 4, 2)
	for _, request := range [][]byte{AppendPeerListRequest(nil, 7, 1), AppendPeerListRequest(nil, 7, 9), {byte(KindPeerList)}} {
		before := b.packets
		if b.Receive(b.now, addrOf(4), request); b.packets > before {
			t.Errorf("%x is answered with %x", request, b.last)
		}
	}
}
