package front

import (
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/latency"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// class is one of the inbox's queues.
type class int

const (
	// ofFleet holds the packets of sessions with other keepers. Their polls are among those, and must not wait behind the links of all their channels.
	ofFleet class = iota
	ofFleetLinks
	// The next three hold requests, by their rpc.Class.
	light
	deposits
	backlogs
	// reminders holds the calls back that cost next to nothing, such as a follower's for the next bundle.
	reminders
	// ofLinks also holds all packets that have no other class.
	ofLinks
	linkHellos
	classes
)

// shares says how many items of each class the engine takes in one step. So while it is behind, each class gets that share, and
// a light request waits for at most one step's worth of the others. What only a keeper can serve gets more than links, which any
// member can. A backlog's page or a link's hello costs as much as twenty other items.
var shares = [classes]int{ofFleet: 32, ofFleetLinks: 32, light: 64, deposits: 32, backlogs: 2, reminders: 256, ofLinks: 24, linkHellos: 1}

const (
	// In a step with no deposits, backlogs get one more item for each sparePerBacklog that the light calls and deposits leave of their shares.
	sparePerBacklog = 8
	// Backlogs may wait backlogSlack times as long as other calls before the keeper counts as behind.
	backlogSlack = 2
	// A class holds up to room items, of up to roomBytes together. Up to noteRoom notes wait beside them.
	room, roomBytes, noteRoom = 1 << 14, 32 << 20, 1 << 14
	// From a wait of shedFirst the requests of the lowest rpc.Rank are postponed, and at shedAll all are. So the wait settles where as many
	// are taken as the engine can serve. A caller that is postponed asks again, and meanwhile costs no memory.
	shedFirst, shedAll = 400 * time.Millisecond, 1600 * time.Millisecond
	// After staleAfter, the packet of a link has been sent again or given up.
	staleAfter = 250 * time.Millisecond
)

func classOfRequest(request []byte) class { return light + class(rpc.ClassOf(request)) }

// item is a datagram, a request or a call back.
type item struct {
	datagram udp.Datagram
	request  session.Request
	// deposit holds the request again, if that is checked before the engine takes it.
	deposit *rpc.Precheck
	call    func(mono.Time)
	since   time.Time
}

func (i *item) size() int { return len(i.datagram.Data) + len(i.request.Body) }

// inbox holds what waits for the engine. Any goroutine may put, and one takes.
type inbox struct {
	// stirred has a token whenever something waits.
	stirred chan struct{}
	// uncheckedStirred is the same for unchecked.
	uncheckedStirred chan struct{}
	dropped          atomic.Uint64

	mu     sync.Mutex
	queues [classes][]item
	bytes  [classes]int
	notes  []rpc.LookNote
	// waits holds those of the requests that have been taken.
	waits latency.Histogram
	// unchecked holds the items that join the queue of deposits after their checks, and checking counts those that are being checked.
	unchecked []item
	checking  int
}

func newInbox() *inbox {
	return &inbox{stirred: make(chan struct{}, 1), uncheckedStirred: make(chan struct{}, 1)}
}

// putDatagram takes one that holds packet. While anything waits long, only another keeper can open a link.
func (in *inbox) putDatagram(d udp.Datagram, packet []byte, ofKeeper bool) {
	opensLink := len(packet) > 0 && link.Kind(packet[0]) == link.KindHello
	switch {
	case opensLink && !ofKeeper && max(in.longestWait(), in.wait(backlogs)/backlogSlack) > longWait/2:
		in.dropped.Add(1)
	case opensLink:
		in.put(linkHellos, item{datagram: d})
	case ofKeeper && session.Owns(packet):
		in.put(ofFleet, item{datagram: d})
	case ofKeeper:
		in.put(ofFleetLinks, item{datagram: d})
	default:
		in.put(ofLinks, item{datagram: d})
	}
}

// putRequest reports whether there was room.
func (in *inbox) putRequest(c class, r session.Request) bool {
	if rpc.WorthPrechecking(r) {
		return in.put(c, item{request: r, deposit: &rpc.Precheck{Request: r}})
	}
	return in.put(c, item{request: r})
}

// putCall takes a stream's call for more bytes. There is always room, since a stream has only a few at a time.
func (in *inbox) putCall(effort session.Effort, call func(mono.Time)) {
	if effort == session.Slight {
		in.put(reminders, item{call: call})
	} else {
		in.put(backlogs, item{call: call})
	}
}

func (in *inbox) put(c class, i item) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if i.call == nil && (in.count(c) >= room || in.bytes[c] >= roomBytes) {
		in.dropped.Add(1)
		return false
	}
	i.since, in.bytes[c] = time.Now(), in.bytes[c]+i.size()
	if i.deposit != nil {
		in.unchecked = append(in.unchecked, i)
		in.stirCheckers()
	} else {
		in.queues[c] = append(in.queues[c], i)
		signal(in.stirred)
	}
	return true
}

// count returns how many items of a class wait. The caller holds mu.
func (in *inbox) count(c class) int {
	if c == deposits {
		return len(in.queues[c]) + len(in.unchecked) + in.checking
	}
	return len(in.queues[c])
}

// putNotes copies them, or drops them if too many wait.
func (in *inbox) putNotes(notes []rpc.LookNote) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.notes) < noteRoom {
		in.notes = append(in.notes, notes...)
		signal(in.stirred)
	}
}

// take replaces the contents of work by one step's worth, and reports whether that is anything.
func (in *inbox) take(work *Work) bool {
	clear(work.Datagrams)
	clear(work.Requests)
	clear(work.CallsBack)
	clear(work.Deposits)
	work.Deposits = work.Deposits[:0]
	work.Datagrams, work.Requests, work.CallsBack = work.Datagrams[:0], work.Requests[:0], work.CallsBack[:0]
	in.mu.Lock()
	defer in.mu.Unlock()
	work.Notes, in.notes = in.notes, work.Notes[:0]
	now := time.Now()
	step := shares
	if len(in.queues[deposits]) == 0 {
		step[backlogs] += (shares[deposits] + max(shares[light]-len(in.queues[light]), 0)) / sparePerBacklog
	}
	for c := range classes {
		for taken := 0; taken < step[c] && len(in.queues[c]) > 0; {
			switch i := in.pop(c); {
			case c >= ofLinks && now.Sub(i.since) >= staleAfter:
				in.dropped.Add(1)
			case i.call != nil:
				work.CallsBack, taken = append(work.CallsBack, i.call), taken+1
			case i.deposit != nil:
				in.waits.Observe(now.Sub(i.since))
				work.Deposits, taken = append(work.Deposits, i.deposit), taken+1
			case c >= light && c <= backlogs:
				in.waits.Observe(now.Sub(i.since))
				work.Requests, taken = append(work.Requests, i.request), taken+1
			default:
				work.Datagrams, taken = append(work.Datagrams, i.datagram), taken+1
			}
		}
		if len(in.queues[c]) > 0 {
			signal(in.stirred)
		}
	}
	return len(work.Notes)+len(work.Requests)+len(work.Deposits)+len(work.Datagrams)+len(work.CallsBack) > 0
}

func (in *inbox) pop(c class) item {
	first := in.queues[c][0]
	in.queues[c][0], in.queues[c] = item{}, in.queues[c][1:]
	in.bytes[c] -= first.size()
	return first
}

// shedding returns the rpc.Rank under which a class's requests are postponed, given a further wait that follows the inbox.
// It is 0 or less while there is time and room for all, and reaches 1 before the class is full.
func (in *inbox) shedding(c class, further time.Duration) float64 {
	byTime := float64(in.wait(c)+further-shedFirst) / float64(shedAll-shedFirst)
	in.mu.Lock()
	defer in.mu.Unlock()
	filled := max(float64(in.count(c))/room, float64(in.bytes[c])/roomBytes)
	return max(byTime, (filled-0.25)/0.5)
}

// wait returns for how long the oldest item of a class has waited.
func (in *inbox) wait(c class) (longest time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if c == deposits {
		longest = in.uncheckedWait()
	}
	if len(in.queues[c]) == 0 {
		return longest
	}
	return max(longest, time.Since(in.queues[c][0].since))
}

// callsWait returns for how long the calls that a wake makes have waited.
func (in *inbox) callsWait() time.Duration {
	return max(in.wait(light), in.wait(backlogs)/backlogSlack)
}

// longestWait leaves out the two classes that are meant to wait.
func (in *inbox) longestWait() time.Duration {
	return max(in.wait(ofFleet), in.wait(ofFleetLinks), in.wait(light), in.wait(deposits), in.wait(ofLinks))
}
