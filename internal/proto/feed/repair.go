package feed

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

const (
	// A repair also finds what the first lookAhead bytes of the read will wait for. The reader sees only a few of those gaps at a time.
	// A thorough repair looks ahead as far as its reach.
	lookAhead = 512 << 10
	// To prove that the reader has a record, a repair goes through up to reach bytes of the log. One that lies further back is usually
	// a sleeper's old cite, which the reader has. Otherwise the reader names it next. A distance of nearRecords is not measured.
	reach, nearRecords = 8 << 20, 32
	// maxPlanned bounds each list of a repair. It keeps the earliest records, and the reader asks again for the rest.
	maxPlanned = 64 << 10
)

// repair finds the records before a read's start that the reader lacks, as git does for a fetch. It goes back through the log
// from records that the reader lacks and from records that it has, latest first, until only ancestors of the second kind are left.
//
// It goes by the order of the log, and not by height. A branch that was written offline is low, but it was logged lately.
type repair struct {
	memory *citeMemory
	floor  uint64
	// thorough is that of the request.
	thorough bool
	// The read begins at start. The records from ahead on have yet to join the lacking ones, as long as aheadBytes is above 0.
	start, ahead store.Cursor
	aheadBytes   int
	// An earlier read has brought the lacking records before resumed.
	resumed store.Cursor
	// wanted holds the records that the reader has asked for, and landmarks those that it has named as its own, lowest first.
	wanted, landmarks []located
	// A record that is in both sets is had.
	lacked, had frontier
	// hadMessages holds those that the reader has and the log has only inside packed records, in the order of those, until their cites
	// have been followed. Seen holds all that it has ever had.
	hadMessages []enclosed
	seen        map[wire.ID]bool
	// measured is the lacking record whose distance was last found to be in reach.
	measured store.Cursor

	// passed holds the lacking records before start. Once step has reported the end, they are in the order of the log.
	passed []store.Cursor
	// spared holds the short hashes of the records from start on that the reader has.
	spared []uint32
}

type located struct {
	at     store.Cursor
	height uint64
}

// frontier is a set of records that grows along their cites.
type frontier struct {
	// members has a bit for each record, in words of 64.
	members map[store.Cursor]uint64
	// edge holds those whose cites have yet to be followed, in ascending order.
	edge []store.Cursor
}

func (f *frontier) has(at store.Cursor) bool { return f.members[at/64]&(1<<(at%64)) != 0 }

func (f *frontier) add(at store.Cursor) {
	if f.has(at) {
		return
	}
	if f.members == nil {
		f.members = map[store.Cursor]uint64{}
	}
	f.members[at/64] |= 1 << (at % 64)
	place, _ := slices.BinarySearch(f.edge, at)
	f.edge = slices.Insert(f.edge, place, at)
}

// latest and pop must not be called unless the edge has a record.
func (f *frontier) latest() store.Cursor { return f.edge[len(f.edge)-1] }

func (f *frontier) pop() store.Cursor {
	at := f.latest()
	f.edge = f.edge[:len(f.edge)-1]
	return at
}

// newRepair returns the repair for a read that begins at start.
func newRepair(memory *citeMemory, q *Request, start store.Cursor) *repair {
	r := &repair{memory: memory, floor: q.Floor, thorough: q.Thorough, start: start, ahead: start, aheadBytes: lookAhead, seen: map[wire.ID]bool{}}
	if q.Thorough {
		r.aheadBytes = reach
	}
	for _, id := range q.Wanted {
		if at, logged := memory.log.Locate(id); logged && at < start && id.Height >= q.Floor {
			r.wanted = append(r.wanted, located{at, id.Height})
			r.lacked.add(at)
		}
	}
	if last, found := memory.log.Locate(q.After); found && last < start && (len(r.lacked.edge) == 0 || last < r.lacked.edge[0]) {
		r.resumed = last + 1
	}
	landmarks := memory.locate(ascending(slices.Concat(q.Landmarks, q.Recent)))
	for _, at := range landmarks.records {
		r.landmarks = append(r.landmarks, located{at, memory.log.IDAt(at).Height})
	}
	r.addHad(landmarks)
	return r
}

// step does about so much work, and returns what is left of that. It must not be called again once it has reported the end.
func (r *repair) step(work int) (left int, ended bool) {
	for work > 0 {
		switch {
		case r.aheadBytes > 0:
			work -= r.lookFurther()
		case len(r.lacked.edge) == 0:
			r.passed = slices.DeleteFunc(r.passed, r.had.has)
			slices.Sort(r.passed)
			return work, true
		case r.had.has(r.lacked.latest()) && r.lacked.latest() < r.start:
			r.lacked.pop()
		case r.messageIsLatest():
			work -= r.visitMessage()
		case len(r.had.edge) == 0 || r.had.latest() < r.lacked.latest():
			work -= r.visitLacked(r.lacked.pop())
		case r.outOfReach():
			r.shorten()
		default:
			work -= r.visitHad(r.had.pop())
		}
	}
	return 0, false
}

// lookFurther counts the next record of the read as lacking. It stops at the end of a segment.
func (r *repair) lookFurther() (work int) {
	record, work, found := r.memory.recall(r.ahead)
	if !found {
		r.aheadBytes = 0
		return work
	}
	r.lacked.add(r.ahead)
	r.ahead, r.aheadBytes = r.ahead+1, r.aheadBytes-int(record.bytes)
	return work
}

func (r *repair) visitLacked(at store.Cursor) (work int) {
	record, work, found := r.memory.recall(at)
	if !found || record.height < r.floor || r.had.has(at) {
		return work
	}
	if r.resumed <= at && at < r.start {
		r.passed = append(r.passed[max(0, len(r.passed)+1-maxPlanned):], at)
	}
	for _, cited := range record.records {
		r.lacked.add(cited)
	}
	for _, message := range record.enclosed {
		r.lacked.add(message.at)
	}
	if r.thorough {
		for _, cited := range record.others {
			r.lacked.add(cited)
		}
	}
	return work
}

func (r *repair) visitHad(at store.Cursor) (work int) {
	record, work, found := r.memory.recall(at)
	if !found {
		return work
	}
	if at >= r.start {
		r.spared = append(r.spared[max(0, len(r.spared)+1-maxPlanned):], record.hash)
	}
	r.addHad(record.cites)
	return work
}

func (r *repair) addHad(c cites) {
	for _, at := range c.records {
		r.had.add(at)
	}
	for _, message := range c.enclosed {
		if !r.seen[message.id] && !r.had.has(message.at) && len(r.seen) < maxPlanned {
			place, _ := slices.BinarySearchFunc(r.hadMessages, message.at, func(m enclosed, at store.Cursor) int { return cmp.Compare(m.at, at) })
			r.hadMessages, r.seen[message.id] = slices.Insert(r.hadMessages, place, message), true
		}
	}
}

// messageIsLatest reports whether the last of hadMessages is next. By then the repair knows whether the reader has its whole record.
func (r *repair) messageIsLatest() bool {
	if len(r.hadMessages) == 0 {
		return false
	}
	at := r.hadMessages[len(r.hadMessages)-1].at
	return at >= r.lacked.latest() && (len(r.had.edge) == 0 || at > r.had.latest())
}

func (r *repair) visitMessage() (work int) {
	message := r.hadMessages[len(r.hadMessages)-1]
	if r.hadMessages = r.hadMessages[:len(r.hadMessages)-1]; r.had.has(message.at) {
		return recallWork
	}
	b := r.memory.log.Bundle(message.id)
	if b == nil {
		return lookUpWork
	}
	r.addHad(r.memory.locate(b.Cites))
	return messageWork + lookUpWork*len(b.Cites)
}

// outOfReach reports whether the latest lacking record lies far before those that the reader is known to have.
func (r *repair) outOfReach() bool {
	at, log := r.lacked.latest(), r.memory.log
	if at == r.measured || at >= r.start || r.had.latest()-at <= nearRecords {
		return false
	}
	r.measured = at
	return log.BytesFrom(at)-log.BytesFrom(r.had.latest()) > reach
}

// shorten spares the repair the way to a record that is out of reach. If the reader has asked for that, the repair goes on
// from the lowest landmark that is high enough to follow all which the record cites.
func (r *repair) shorten() {
	at := r.lacked.latest()
	wanted := slices.IndexFunc(r.wanted, func(w located) bool { return w.at == at })
	if wanted < 0 {
		r.lacked.pop()
		return
	}
	high := slices.IndexFunc(r.landmarks, func(l located) bool { return l.height+1 >= r.wanted[wanted].height })
	for high >= 0 && len(r.had.edge) > 1 && r.landmarks[high].at < r.had.latest() && at < r.had.latest() {
		r.had.pop()
	}
}
