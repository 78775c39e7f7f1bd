package transfer

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// crowd is a server whose readers grant any credit. It notes the session of each cell.
type crowd struct {
	t      *testing.T
	now    mono.Time
	server Server
	cells  []int
}

func (c *crowd) session(number int) *Sender {
	sender := c.server.NewSender(func(uint32, []byte) { c.cells = append(c.cells, number) })
	if _, err := sender.Receive(c.now, 1, (&request{credit: maxWindow, pace: 1 << 24, trip: time.Second, from: 1, through: 1}).append(nil)); err != nil {
		c.t.Fatal(err)
	}
	return sender
}

// sendUntil runs the server until it has sent so many cells in all.
func (c *crowd) sendUntil(cells int) {
	for len(c.cells) < cells {
		c.now = c.now.Add(time.Millisecond)
		c.server.Flush(c.now)
	}
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{t: t, now: mono.Time(time.Hour)}
	c.server.SetBudget(4 << 20)
	return c
}

func TestAnUpstreamSessionsNewBytesLeaveFirst(t *testing.T) {
	c := newCrowd(t)
	for i := range 3 {
		if stream := c.session(i).Open(1, Bytes{randomBytes(100)}); i == 2 {
			stream.SetPrecedence(Upstream)
		}
	}
	if c.sendUntil(3); !slices.Equal(c.cells, []int{2, 0, 1}) {
		t.Errorf("the sessions have sent in the order %v", c.cells)
	}
}

func TestPromptStreamsGoBeforeBacklogsWhichKeepATenth(t *testing.T) {
	const backlogs, cells = 20, 800
	c, long := newCrowd(t), Bytes{randomBytes(2 << 20)}
	for range backlogs {
		c.session(0).Open(1, long)
	}
	c.sendUntil(backlogs * maxRun)
	c.session(1).Open(1, long).SetPrecedence(Prompt)
	c.cells = nil
	c.sendUntil(cells)
	if bulk := len(slices.DeleteFunc(c.cells, func(session int) bool { return session != 0 })); bulk < cells/15 || bulk > cells/6 {
		t.Errorf("the backlogs have got %d cells of %d", bulk, cells)
	}
}

func TestALiveStreamDoesNotWaitBehindBacklogsBecauseItsSessionHasOne(t *testing.T) {
	const backlogs = 20
	c, long := newCrowd(t), Bytes{randomBytes(2 << 20)}
	var senders []*Sender
	for i := range backlogs {
		senders = append(senders, c.session(i))
		senders[i].Open(1, long)
	}
	c.sendUntil(2 * backlogs * maxRun)
	last := c.cells[len(c.cells)-1]
	live := senders[last].Open(2, Bytes{randomBytes(100)})
	live.SetPrecedence(Prompt)
	live.Wake()
	c.cells = nil
	if c.sendUntil(backlogs * sharedTurn); slices.Index(c.cells, last) > sharedTurn {
		t.Errorf("it has waited for %d cells", slices.Index(c.cells, last))
	}
}

func TestAFollowerThatIsBehindGetsTurnsAsLongAsTheOthers(t *testing.T) {
	c, long := newCrowd(t), Bytes{randomBytes(2 << 20)}
	for i := range 2 {
		c.session(i).Open(1, long).SetPrecedence(Prompt)
	}
	c.sendUntil(10 * maxRun)
	last := c.cells[len(c.cells)-maxRun:]
	if slices.Min(last) != slices.Max(last) {
		t.Errorf("the last cells went to the sessions %v", last)
	}
}

func TestBacklogsGetPlacesOnlyForWhatFollowersLeave(t *testing.T) {
	for _, followed := range []bool{false, true} {
		c, long := newCrowd(t), Bytes{randomBytes(8 << 20)}
		for range leastReaders + 1 {
			c.session(0).Open(1, long)
		}
		if followed {
			c.session(1).Open(1, long).SetPrecedence(Prompt)
		}
		if c.sendUntil(5000); c.server.Busy(c.now, 0) != followed {
			t.Errorf("with a follower that takes most of the budget: %v, the server is busy: %v", followed, !followed)
		}
	}
}

func TestNoPrecedenceStarvesAnotherOnAThinUplink(t *testing.T) {
	const cells = 600
	c, long := newCrowd(t), Bytes{randomBytes(2 << 20)}
	c.server.SetBudget(64 << 10)
	for p := range Precedence(precedences) {
		c.session(int(p)).Open(1, long).SetPrecedence(p)
	}
	c.sendUntil(cells)
	c.cells = nil
	c.sendUntil(cells)
	var got [precedences]int
	for _, p := range c.cells {
		got[p]++
	}
	if min(got[Bulk], got[Prompt]) < cells/15 || got[Upstream] < cells*2/3 {
		t.Errorf("the precedences have got %v cells", got)
	}
}

func TestEachBacklogGetsATurnEveryFewSecondsOnAVeryThinUplink(t *testing.T) {
	const backlogs = 4
	c, long := newCrowd(t), Bytes{randomBytes(2 << 20)}
	c.server.SetBudget(8 << 10)
	c.session(0).Open(1, long).SetPrecedence(Upstream)
	for i := range backlogs {
		c.session(1+i).Open(1, long)
	}
	c.sendUntil(300)
	c.cells = nil
	c.sendUntil(30) // which takes under 5 s
	if served := len(slices.Compact(slices.Sorted(slices.Values(c.cells)))); served <= backlogs {
		t.Errorf("the cells went to the sessions %v", c.cells)
	}
}
