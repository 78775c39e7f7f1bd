package feed

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// listLog is a log in memory. It counts the bytes that it is asked to parse.
type listLog struct {
	records []*wire.Bundle
	places  map[wire.ID]store.Cursor
	parsed  int
}

func logOf(records ...[]*wire.Bundle) *listLog {
	l := &listLog{places: map[wire.ID]store.Cursor{}}
	l.add(slices.Concat(records...))
	return l
}

func (l *listLog) add(records []*wire.Bundle) {
	for _, b := range records {
		for _, id := range append([]wire.ID{b.ID}, b.Contents.Messages...) {
			l.places[id] = store.Cursor(len(l.records))
		}
		l.records = append(l.records, b)
	}
}

func (l *listLog) Locate(id wire.ID) (store.Cursor, bool) {
	at, found := l.places[id]
	return at, found
}

func (l *listLog) FirstAbove(height uint64) (at store.Cursor) {
	for int(at) < len(l.records) && l.records[at].ID.Height <= height {
		at++
	}
	return at
}

func (l *listLog) BytesFrom(from store.Cursor) (bytes int64) {
	for _, b := range l.records[from:] {
		bytes += int64(len(b.Raw))
	}
	return bytes
}

func (l *listLog) Scan(from store.Cursor, bytes int, wanted func(wire.ID) bool) (records []store.Stored, _ store.Cursor, ended bool) {
	for ; int(from) < len(l.records) && bytes > 0; from++ {
		if b := l.records[from]; wanted(b.ID) {
			records, bytes = append(records, store.Stored{ID: b.ID, Raw: b.Raw}), bytes-len(b.Raw)
		}
	}
	return records, from, int(from) == len(l.records)
}

func (l *listLog) Top() uint64                  { return topID(ascending(idsOf(l.records))).Height }
func (l *listLog) IDAt(at store.Cursor) wire.ID { return l.records[at].ID }

func (l *listLog) BundleAt(at store.Cursor) *wire.Bundle {
	if int(at) >= len(l.records) {
		return nil
	}
	l.parsed += len(l.records[at].Raw)
	return l.records[at]
}

func (l *listLog) Bundle(id wire.ID) *wire.Bundle {
	at, found := l.places[id]
	if !found {
		return nil
	}
	if b := l.BundleAt(at); b.ID != id {
		return b.Find(id).Alone()
	}
	return l.records[at]
}

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// chainOf returns messages of which the first cites deps, and each other the one before. Chains differ by their names.
func chainOf(name byte, count, size int, deps ...wire.ID) (chain []*wire.Bundle) {
	for range count {
		b := wire.NewSolo(wire.ChannelID{}, testKey, wire.Nonce{name}, ascending(deps), make([]byte, size))
		chain, deps = append(chain, b), []wire.ID{b.ID}
	}
	return chain
}

func idsOf(bundles []*wire.Bundle) (ids []wire.ID) {
	for _, b := range bundles {
		ids = append(ids, b.ID)
	}
	return ids
}

func lastOf(bundles []*wire.Bundle) wire.ID { return bundles[len(bundles)-1].ID }

// sent is what a plan has sent.
type sent struct {
	bundles, positions []wire.ID
	ended              bool
}

// drain returns all that a plan has to send for now.
func drain(t *testing.T, p *plan) (s sent) {
	t.Helper()
	c := p.fill(math.MaxInt32)
	err := new(decoder).write(slices.Concat(c.finish()...), func(kind frameKind, content []byte) error {
		switch fields := wire.NewReader(content); kind {
		case frameBundle:
			b, err := wire.Parse(wire.ChannelID{}, content)
			s.bundles = append(s.bundles, b.ID)
			return err
		case framePosition:
			s.positions = append(s.positions, fields.ID())
		case frameEnd:
			s.ended = true
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// planned returns the plan for a request, with its repair done.
func planned(memory *citeMemory, q Request) *plan {
	p := newPlan(memory, &q, findStart(memory.log, &q))
	if p.repair != nil {
		p.stepRepair(math.MaxInt32)
	}
	return p
}

func expect(t *testing.T, got sent, want ...[]*wire.Bundle) {
	t.Helper()
	if ids := idsOf(slices.Concat(want...)); !slices.Equal(got.bundles, ids) {
		t.Errorf("%d bundles were sent, and are not the %d that are lacking", len(got.bundles), len(ids))
	}
}

// Each drawn log has eight chains that now and then cite each other. The reader has the ancestors of some of its records.
func TestARepairSendsExactlyWhatIsLackingInTheOrderOfTheLog(t *testing.T) {
	for seed := range uint64(30) {
		random, log := rand.New(rand.NewPCG(seed, 0)), logOf()
		var tips [8][]wire.ID
		for range 200 {
			author := random.IntN(len(tips))
			deps := slices.Clone(tips[author])
			if random.IntN(6) == 0 {
				deps = append(deps, tips[random.IntN(len(tips))]...)
			}
			log.add(chainOf(byte(author), 1, 10, deps...))
			tips[author] = []wire.ID{lastOf(log.records)}
		}
		has, heads := map[wire.ID]bool{}, []wire.ID{}
		var lacking []*wire.Bundle
		for _, b := range slices.Backward(log.records) {
			if !has[b.ID] && random.IntN(25) == 0 {
				has[b.ID], heads = true, append(heads, b.ID)
			}
			if !has[b.ID] {
				lacking = slices.Insert(lacking, 0, b)
				continue
			}
			for _, id := range b.Cites {
				has[id] = true
			}
		}
		wanted := slices.DeleteFunc(slices.Concat(tips[:]...), func(id wire.ID) bool { return has[id] })
		q := Request{Top: topID(ascending(heads)).Height, Wanted: wanted, Landmarks: heads}
		expect(t, drain(t, planned(&citeMemory{log: log}, q)), lacking)
	}
}

// passedBranch returns a log in which a branch precedes the reader's last bundles, and the request of a reader that lacks only the branch.
func passedBranch() (log *listLog, branch []*wire.Bundle, q Request) {
	history := chainOf(0, 100, 1000)
	branch = chainOf(1, 40, 1000, history[9].ID)
	has := []wire.ID{lastOf(history)}
	return logOf(history[:80], branch, history[80:]), branch, Request{Top: 100, Recent: has, Landmarks: has, Wanted: []wire.ID{lastOf(branch)}}
}

func TestASecondRepairParsesNothing(t *testing.T) {
	log, branch, q := passedBranch()
	memory := &citeMemory{log: log}
	planned(memory, q)
	log.parsed = 0
	if expect(t, drain(t, planned(memory, q)), branch); log.parsed > 0 {
		t.Errorf("%d bytes were parsed again", log.parsed)
	}
}

// What the earlier read brought may have added nothing to the reader's log, and have taken all of a short wake.
func TestARepairGoesOnAfterItsLastPosition(t *testing.T) {
	log, branch, q := passedBranch()
	q.After = drain(t, planned(&citeMemory{log: log}, q)).positions[1]
	expect(t, drain(t, planned(&citeMemory{log: log}, q)), branch[slices.Index(idsOf(branch), q.After)+1:])

	q.Wanted = append(q.Wanted, branch[0].ID) // the reader has dropped some of it
	expect(t, drain(t, planned(&citeMemory{log: log}, q)), branch)
}

func TestTheLogFlowsBesideASlowRepairAndNamesNoPositionUntilThatEnds(t *testing.T) {
	log, branch, q := passedBranch()
	news := chainOf(0, 20, 1000, q.Recent[0], lastOf(branch))
	log.add(news)
	p := newPlan(&citeMemory{log: log}, &q, findStart(log, &q))
	p.stepRepair(1)
	p.hurry()
	ahead := drain(t, p)
	if expect(t, ahead, branch[len(branch)-1:], news); ahead.ended || len(ahead.positions) > 0 {
		t.Errorf("the reader is told that it has all: %+v", ahead)
	}
	p.stepRepair(math.MaxInt32)
	rest := drain(t, p)
	if expect(t, rest, branch[:len(branch)-1]); !rest.ended {
		t.Error("the read does not end")
	}
}

// The reader has its last message alone, and the holder has it inside a packed bundle.
func TestAHeadInsideAPackedRecordVouchesForItsAncestors(t *testing.T) {
	history := chainOf(0, 50, 100)
	head := chainOf(1, 1, 100, lastOf(history))[0]
	packed := []*wire.Bundle{wire.NewPacked(wire.ChannelID{}, testKey, []wire.ID{lastOf(history)}, []*wire.Message{&head.Messages[0]})}
	q := Request{Top: head.ID.Height, Landmarks: []wire.ID{head.ID}, Wanted: idsOf(packed)}
	expect(t, drain(t, planned(&citeMemory{log: logOf(history, packed)}, q)), packed)
}

func TestARepairDoesNotGoThroughALongLogForOneOldRecord(t *testing.T) {
	history := chainOf(0, 2*reach/50_000, 50_000)
	low := chainOf(1, 3, 100, history[4].ID)
	has := []wire.ID{history[6].ID, lastOf(history)}
	for name, log := range map[string]*listLog{
		"an old cite": logOf(history[:len(history)-1], low, history[len(history)-1:]),
		"an old gap":  logOf(history[:5], low, history[5:]),
	} {
		q := Request{Top: lastOf(history).Height, Recent: has[1:], Landmarks: has, Wanted: []wire.ID{lastOf(low)}}
		if expect(t, drain(t, planned(&citeMemory{log: log}, q)), low); log.parsed > 500_000 {
			t.Errorf("for %s, %d bytes were parsed", name, log.parsed)
		}
	}
}

// The reader has just got a low message, which the holder logged long ago. The holder has yet to get the reader's head.
func TestALowRecentMessageDoesNotMoveTheStartBack(t *testing.T) {
	history, low := chainOf(0, 200, 100), chainOf(1, 1, 100)
	q := Request{Top: 200, Recent: []wire.ID{low[0].ID, lastOf(history)}}
	if got := drain(t, planned(&citeMemory{log: logOf(low, history[:199])}, q)); len(got.bundles) > lookBack {
		t.Errorf("%d bundles were sent, which the reader has", len(got.bundles))
	}
}

func TestAHolderThatIsBehindDoesNotSendWhatItCatchesUpOn(t *testing.T) {
	history, wanted, late := chainOf(0, 210, 100), chainOf(1, 1, 100), chainOf(2, 1, 100)
	log := logOf(history[:10])
	p := planned(&citeMemory{log: log}, Request{Top: 200, Recent: []wire.ID{history[199].ID}, Wanted: idsOf(wanted)})
	drain(t, p)
	log.add(slices.Concat(history[10:100], wanted, history[100:], late))
	expect(t, drain(t, p), wanted, history[200-lookBack:199], history[200:], late)
}

// The parents of a packed bundle need not lead to all that its messages cite.
func TestARepairFollowsTheCitesOfPackedMessages(t *testing.T) {
	carrier := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
	for publisher, thorough := range map[*ed25519.PrivateKey]bool{&testKey: false, &carrier: true} {
		history, branch := chainOf(0, 50, 100), chainOf(1, 11, 100)
		packed := []*wire.Bundle{wire.NewPacked(wire.ChannelID{}, *publisher, nil, []*wire.Message{&branch[10].Messages[0]})}
		has := []wire.ID{lastOf(history)}
		q := Request{Top: 50, Recent: has, Landmarks: has, Wanted: idsOf(packed), Thorough: thorough}
		expect(t, drain(t, planned(&citeMemory{log: logOf(branch[:10], packed, history)}, q)), branch[:10], packed)
	}
}

// The first of the passed branches that the read cites comes late in it.
func TestAThoroughRepairFindsWhatAllOfTheReadWaitsFor(t *testing.T) {
	log, branch, q := passedBranch()
	news := chainOf(0, 2*lookAhead/10_000, 10_000, q.Recent[0])
	merge := chainOf(0, 1, 100, lastOf(news), lastOf(branch))
	log.add(slices.Concat(news, merge))
	q.Wanted, q.Thorough = idsOf(merge), true
	asked := wire.NewReader(q.Append(nil))
	expect(t, drain(t, planned(&citeMemory{log: log}, ReadRequest(&asked))), branch, news, merge)
}
