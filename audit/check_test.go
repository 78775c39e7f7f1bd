//go:build linux

package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"
)

// A story writes the records of three members, one event a second. A message's key, ID and sum are all its name.
type story struct {
	records map[int][]event
	clock   int64
}

func newStory() *story {
	s := &story{records: map[int][]event{}}
	for member := range 3 {
		s.add(member, event{Kind: born, Author: strconv.Itoa(member)})
	}
	return s
}

func (s *story) add(member int, e event) {
	s.clock += time.Second.Microseconds()
	e.At = s.clock
	s.records[member] = append(s.records[member], e)
}

func (s *story) life(member int) *life {
	lives := splitLives(member, s.records[member])
	return lives[len(lives)-1]
}

func (s *story) try(member int, name string) {
	s.add(member, event{Kind: tried, Key: name, Sum: name})
}

func (s *story) send(member int, names ...string) {
	for _, name := range names {
		s.try(member, name)
		s.add(member, event{Kind: saved, Key: name, ID: name})
	}
}

// get delivers messages. A name starts with its author: a, b or c.
func (s *story) get(member int, names ...string) {
	for _, name := range names {
		s.getAs(member, name, content{strconv.Itoa(int(name[0] - 'a')), name})
	}
}

func (s *story) getAs(member int, id string, c content) {
	position := fmt.Sprint(len(s.life(member).log)+1, ".", id)
	s.add(member, event{Kind: got, Position: position, ID: id, Author: c.author, Sum: c.sum})
}

// getLate delivers a message that is marked late.
func (s *story) getLate(member int, name string) {
	s.get(member, name)
	s.records[member][len(s.records[member])-1].Late = true
}

// missingWhileATrimmerStartsAt has b call c1 missing, long after c got it as its third entry.
func (s *story) missingWhileATrimmerStartsAt(start string) {
	s.add(c, event{Kind: born, Author: "2", Trims: true})
	s.get(c, "a0", "b0")
	s.send(c, "c1")
	s.get(c, "c1")
	s.clock += 2 * withdrawalTime.Microseconds()
	s.add(b, event{Kind: missing, IDs: []string{"c1"}})
	s.add(c, event{Kind: keeps, Position: start})
	s.get(a, "c1")
	s.get(b, "c1")
}

func (s *story) allGet(names ...string) {
	for member := range 3 {
		s.get(member, names...)
	}
}

func (s *story) setBack(member int) { s.add(member, event{Kind: born, Author: strconv.Itoa(member)}) }

// cutOff records a partition around one member while something happens.
func (s *story) cutOff(member int, meanwhile func()) {
	start := s.clock
	meanwhile()
	s.records[faultsMember] = append(s.records[faultsMember], event{Kind: fault, At: start, Until: s.clock, Cut: true, Members: []int{member}})
}

// confirmedByOne has a's message confirmed some time after a and b were cut off from a quorum.
func (s *story) confirmedByOne(after time.Duration) {
	start := s.clock
	s.clock += after.Microseconds()
	s.send(a, "a1")
	s.add(a, event{Kind: confirmed, ID: "a1"})
	s.records[faultsMember] = append(s.records[faultsMember], event{Kind: fault, At: start, Until: s.clock, Cut: true, Linked: true, Members: []int{a, b}})
	s.allGet("a1")
}

func (s *story) end(member int, last status) {
	streamed := logSum(s.life(member).log)
	s.add(member, event{Kind: ended, Status: &last, Sum: streamed, BackSum: streamed})
}

// tell begins with a question and an answer that all get, and ends the members that the plot leaves running.
func tell(plot func(*story)) map[int][]event {
	s := newStory()
	s.send(a, "a0")
	s.allGet("a0")
	s.send(b, "b0")
	s.allGet("b0")
	plot(s)
	for member := range 3 {
		if len(only(s.records[member], ended)) == 0 {
			s.end(member, status{})
		}
	}
	return s.records
}

const a, b, c = 0, 1, 2

func broken(records map[int][]event) []promise {
	h := newHistory(records)
	h.check()
	return slices.DeleteFunc(slices.Clone(promises), func(p promise) bool { return h.findings[p] == nil })
}

func TestAllowedHistoriesPass(t *testing.T) {
	for name, plot := range map[string]func(*story){
		"concurrent messages in different orders": func(s *story) {
			s.send(a, "a1")
			s.send(b, "b1")
			s.get(a, "a1", "b1")
			s.get(b, "b1", "a1")
			s.get(c, "b1", "a1")
		},
		"the same words under two keys": func(s *story) {
			s.send(a, "a1")
			s.add(a, event{Kind: tried, Key: "a2", Sum: "a1"})
			s.add(a, event{Kind: saved, Key: "a2", ID: "a2"})
			s.allGet("a1")
			for member := range 3 {
				s.getAs(member, "a2", content{"0", "a1"})
			}
		},
		"an unconfirmed message goes with its only disk": func(s *story) {
			s.send(a, "a1")
			s.get(a, "a1")
			s.setBack(a)
			s.get(a, "a0", "b0")
			s.end(b, status{Parked: 1, Missing: []string{"a1"}})
		},
		"an unconfirmed message is restored and then wiped": func(s *story) {
			s.send(a, "a1")
			s.add(a, event{Kind: backedUp})
			s.setBack(a)
			s.setBack(a)
			s.get(a, "a0", "b0")
		},
		"an unanswered send arrives": func(s *story) {
			s.try(a, "a1")
			s.setBack(a)
			s.get(a, "a0", "b0")
			s.allGet("a1")
		},
		"history skipped by choice": func(s *story) {
			s.add(c, event{Kind: born, Author: "2", FromNow: true})
			s.send(a, "a1")
			s.allGet("a1")
		},
		"history that was reported while its holders were cut off": func(s *story) {
			s.clock += 2 * withdrawalTime.Microseconds()
			s.add(c, event{Kind: born, Author: "2", Trims: true})
			s.cutOff(c, func() { s.add(c, event{Kind: gap, IDs: []string{"b0"}}) })
		},
		"history that was trimmed before the app read it": func(s *story) {
			s.add(c, event{Kind: born, Author: "2", Trims: true})
			s.add(c, event{Kind: got, Position: "2.b0", ID: "b0", Author: "1", Sum: "b0"})
		},
		"a message that was given up comes late": func(s *story) {
			s.add(c, event{Kind: born, Author: "2", Trims: true})
			s.add(c, event{Kind: gap, IDs: []string{"a0"}})
			s.get(c, "b0")
			s.getLate(c, "a0")
		},
		"a forgotten message comes late, after a later one": func(s *story) {
			s.send(a, "a1")
			s.get(a, "a1")
			s.get(b, "a1")
			s.setBack(a)
			s.get(a, "a0", "b0")
			s.send(a, "a2")
			s.allGet("a2")
			s.getLate(a, "a1")
			s.getLate(c, "a1")
		},
		"history comes late to a member from now": func(s *story) {
			s.add(c, event{Kind: born, Author: "2", FromNow: true})
			s.get(c, "b0")
			s.getLate(c, "a0")
		},
		"a recovery is given up while a member is off, and takes an unsent message along": func(s *story) {
			s.send(a, "a1")
			s.cutOff(b, func() { s.add(a, event{Kind: gaveUp, Text: "restored"}) })
			s.add(a, event{Kind: dropped, Size: 1})
		},
		"an older release passed over a message": func(s *story) {
			s.add(c, event{Kind: born, Author: "2", Trims: true, Older: true})
			s.get(c, "b0")
			s.add(c, event{Kind: upgraded, Position: "1.b0"})
		},
		"a gap names a message that is beyond recall": func(s *story) {
			s.add(c, event{Kind: born, Author: "2", Trims: true})
			s.get(c, "a0")
			s.add(c, event{Kind: got, Position: fmt.Sprint(rememberedIDs), ID: "b0", Author: "1", Sum: "b0"})
			s.add(c, event{Kind: gap, IDs: []string{"a0"}})
		},
		"missing after its holder has trimmed it": func(s *story) { s.missingWhileATrimmerStartsAt("3.c1") },
		"confirmed by one, after long dialling":   func(s *story) { s.confirmedByOne(dialling) },
		"confirmed by one, after asking since before the cut": func(s *story) {
			s.send(a, "a9")
			s.allGet("a9")
			s.confirmedByOne(dialling / 2)
			s.add(a, event{Kind: confirmed, ID: "a9"})
		},
		"missing while the holder is cut off": func(s *story) {
			s.cutOff(a, func() {
				s.send(a, "a1")
				s.get(a, "a1")
				s.clock += 2 * withdrawalTime.Microseconds()
				s.add(b, event{Kind: missing, IDs: []string{"a1"}})
			})
			s.get(b, "a1")
			s.get(c, "a1")
		},
	} {
		if found := broken(tell(plot)); len(found) > 0 {
			t.Errorf("%s: found %q", name, found)
		}
	}
}

var plants = []struct {
	name string
	want promise
	plot func(*story)
}{
	{"lost by one", keepsSaved, func(s *story) { s.send(a, "a1"); s.get(a, "a1"); s.get(b, "a1") }},
	{"lost by all", keepsSaved, func(s *story) { s.send(a, "a1") }},
	{"lost though in the backup", keepsSaved, func(s *story) {
		s.send(a, "a1")
		s.add(a, event{Kind: backedUp})
		s.setBack(a)
		s.get(a, "a0", "b0")
	}},
	{"lost though restored twice", keepsSaved, func(s *story) {
		s.send(a, "a1")
		for range 2 {
			s.add(a, event{Kind: backedUp})
			s.setBack(a)
		}
		s.get(a, "a0", "b0")
	}},
	{"history not fetched after a wipe", keepsSaved, func(s *story) { s.setBack(c); s.get(c, "a0") }},
	{"news taken for history", keepsSaved, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", FromNow: true})
		s.get(c, "b0")
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
	}},
	{"saved and then unknown", keepsSaved, func(s *story) { s.add(a, event{Kind: forgotten, ID: "a0"}) }},
	{"never confirmed", keepsSaved, func(s *story) { s.end(a, status{Outbox: 1}) }},
	{"duplicate", atMostOnce, func(s *story) { s.get(c, "a0") }},
	{"invented", intact, func(s *story) { s.allGet("a1") }},
	{"corrupt", intact, func(s *story) {
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
		s.getAs(c, "a1", content{"0", "x"})
	}},
	{"wrong author", intact, func(s *story) {
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
		s.getAs(c, "a1", content{"1", "a1"})
	}},
	{"before what its author had got", causalOrder, func(s *story) {
		s.send(a, "a1")
		s.get(b, "a1")
		s.send(b, "b1")
		s.get(b, "b1")
		s.get(a, "a1", "b1")
		s.get(c, "b1", "a1")
	}},
	{"before what its author had sent", causalOrder, func(s *story) { s.send(a, "a1", "a2"); s.allGet("a2", "a1") }},
	{"released past a destroyed message", causalOrder, func(s *story) {
		s.send(a, "a1", "a2")
		s.setBack(a)
		s.get(a, "a0", "b0")
		s.allGet("a2")
	}},
	{"a retry answered with a new ID", idempotent, func(s *story) {
		s.add(a, event{Kind: saved, Key: "a0", ID: "a1"})
		for member := range 3 {
			s.getAs(member, "a1", content{"0", "a0"})
		}
	}},
	{"a retry delivered twice", idempotent, func(s *story) {
		for member := range 3 {
			s.getAs(member, "a1", content{"0", "a0"})
		}
	}},
	{"two keys merged", idempotent, func(s *story) { s.try(a, "a1"); s.add(a, event{Kind: saved, Key: "a1", ID: "a0"}) }},
	{"refused but sent", explicitError, func(s *story) {
		s.try(a, "a1")
		s.add(a, event{Kind: refused, Key: "a1", Text: "full"})
		s.allGet("a1")
	}},
	{"a fitting payload refused", explicitError, func(s *story) {
		s.add(a, event{Kind: tried, Key: "a1", Size: maxPayload})
		s.add(a, event{Kind: refused, Key: "a1", Text: "too_large"})
	}},
	{"never answered", explicitError, func(s *story) { s.try(a, "a1") }},
	{"confirmed while alone", exactAck, func(s *story) {
		s.cutOff(a, func() { s.send(a, "a1"); s.add(a, event{Kind: confirmed, ID: "a1"}) })
		s.allGet("a1")
	}},
	{"confirmed but gone with its author", exactAck, func(s *story) {
		s.send(a, "a1")
		s.add(a, event{Kind: confirmed, ID: "a1"})
		s.setBack(a)
		s.get(a, "a0", "b0")
	}},
	{"missing though a reachable member holds it", honestMissing, func(s *story) {
		s.send(a, "a1")
		s.get(a, "a1")
		s.clock += 2 * withdrawalTime.Microseconds()
		s.add(b, event{Kind: missing, IDs: []string{"a1"}})
		s.get(b, "a1")
		s.get(c, "a1")
	}},
	{"missing before a search can end", honestMissing, func(s *story) {
		s.send(a, "a1")
		s.add(b, event{Kind: missing, IDs: []string{"a1"}})
		s.allGet("a1")
	}},
	{"missing from its own log", honestMissing, func(s *story) {
		s.cutOff(b, func() {
			s.clock += shortestSearch.Microseconds()
			s.add(b, event{Kind: missing, IDs: []string{"a0"}})
		})
	}},
	{"missing though parked", honestMissing, func(s *story) {
		for range 4 {
			s.add(b, event{Kind: missing, IDs: []string{"a1"}, Parked: []string{"a1"}})
		}
	}},
	{"confirmed by one, at once", exactAck, func(s *story) { s.confirmedByOne(0) }},
	{"history gone under a floor, with no gap reported", keepsSaved, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.end(c, status{Floor: 1})
	}},
	{"history given up while a member in reach holds it", keepsSaved, func(s *story) {
		s.clock += 2 * withdrawalTime.Microseconds()
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.add(c, event{Kind: gap, IDs: []string{"b0"}})
	}},
	{"its own message taken for history", keepsSaved, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", FromNow: true})
		s.send(c, "c1")
		s.get(a, "c1")
		s.get(b, "c1")
	}},
	{"history gone with no floor shown", keepsSaved, func(s *story) { s.add(c, event{Kind: born, Author: "2", Trims: true}) }},
	{"trimmed before another held it", exactAck, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.send(c, "c1")
		s.add(c, event{Kind: forgotten, ID: "c1"})
		s.setBack(c)
		s.get(c, "a0", "b0")
	}},
	{"out of order below a floor", causalOrder, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.get(c, "b0", "a0")
		s.end(c, status{Floor: 1})
	}},
	{"marked, though written after the reply to a blocked message", causalOrder, func(s *story) {
		s.add(b, event{Kind: missing, ID: "0.blocked"})
		s.send(b, "b1")
		s.allGet("b1")
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
		s.getLate(c, "a1")
	}},
	{"marked with nothing given up", causalOrder, func(s *story) { s.send(a, "a1"); s.get(a, "a1"); s.get(b, "a1"); s.getLate(c, "a1") }},
	{"written after a gap, no higher, and never delivered", keepsSaved, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.cutOff(c, func() { s.add(c, event{Kind: gap, IDs: []string{"b0"}}) })
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
	}},
	{"written after the message that a gap names, no higher, and never delivered", keepsSaved, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
		s.cutOff(c, func() { s.add(c, event{Kind: gap, IDs: []string{"b0"}}) })
	}},
	{"marked and out of order, though no gap stands for it", causalOrder, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.cutOff(c, func() { s.add(c, event{Kind: gap, IDs: []string{"b0"}}) })
		s.send(a, "a1", "a2")
		s.get(a, "a1", "a2")
		s.get(b, "a1", "a2")
		s.get(c, "a2")
		s.getLate(c, "a1")
	}},
	{"marked by a member from now, though written after its start", causalOrder, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", FromNow: true})
		s.add(c, event{Kind: began})
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
		s.getLate(c, "a1")
	}},
	{"again, marked", atMostOnce, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", FromNow: true})
		s.get(c, "b0")
		s.getLate(c, "b0")
	}},
	{"history unmarked after what follows it", causalOrder, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", FromNow: true})
		s.get(c, "b0", "a0")
	}},
	{"an absent ancestor, with entries trimmed unread only later", causalOrder, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.get(c, "b0")
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
		s.add(c, event{Kind: got, Position: "3.a1", ID: "a1", Author: "0", Sum: "a1"})
	}},
	{"a gap that names a delivered message", honestMissing, func(s *story) { s.add(c, event{Kind: gap, IDs: []string{"a0"}}) }},
	{"a gap that names history", honestMissing, func(s *story) {
		s.clock += 2 * withdrawalTime.Microseconds()
		s.add(c, event{Kind: born, Author: "2", FromNow: true})
		s.add(c, event{Kind: began})
		s.add(c, event{Kind: gap, IDs: []string{"a0"}})
	}},
	{"given up while held, by an author that was restored", keepsSaved, func(s *story) {
		for member := range 2 {
			s.setBack(member)
			s.get(member, "a0", "b0")
		}
		s.clock += 2 * withdrawalTime.Microseconds()
		s.add(c, event{Kind: born, Author: "2", Trims: true})
		s.add(c, event{Kind: gap, IDs: []string{"b0"}})
	}},
	{"missing though a member with a limit still holds it", honestMissing, func(s *story) { s.missingWhileATrimmerStartsAt("2.b0") }},
	{"missing never withdrawn", honestMissing, func(s *story) { s.end(b, status{Missing: []string{"a0"}}) }},
	{"blocked in silence", honestMissing, func(s *story) { s.end(b, status{Parked: 1}) }},
	{"delivered before it was on disk", stableLog, func(s *story) { s.add(c, event{Kind: stale, Position: "2.b0"}) }},
	{"pages differ from the stream", stableLog, func(s *story) { s.end(c, status{}); s.records[c][len(s.records[c])-1].BackSum = "" }},
	{"a stale position accepted", stableLog, func(s *story) {
		s.send(a, "a1")
		s.send(b, "b1")
		s.allGet("a1", "b1")
		s.setBack(c)
		s.add(c, event{Kind: accepted, Position: "4.b1"})
		s.get(c, "a0", "b0", "b1", "a1")
	}},
	{"synced too soon", upToDate, func(s *story) {
		s.send(a, "a1")
		s.get(a, "a1")
		s.get(b, "a1")
		s.add(c, event{Kind: synced, Position: "2.b0"})
		s.get(c, "a1")
	}},
	{"given up unasked", honestMissing, func(s *story) {
		s.add(c, event{Kind: synced, Position: "2.b0"})
		s.add(c, event{Kind: gap, IDs: []string{"a1"}})
	}},
	{"a recovery that does not end", recovers, func(s *story) { s.add(a, event{Kind: gaveUp, Text: "restored"}) }},
	{"sent before what a backup had forgotten", causalOrder, func(s *story) {
		s.send(a, "a1")
		s.add(a, event{Kind: born, Author: "0", Recovers: true})
		s.send(a, "a2")
		s.get(a, "a0", "b0")
		s.allGet("a2", "a1")
	}},
	{"counted as lost for no cause", keepsSaved, func(s *story) { s.send(a, "a1"); s.add(a, event{Kind: dropped, Size: 1}) }},
	{"gone with a leaver", keepsSaved, func(s *story) {
		s.send(a, "a1")
		s.add(a, event{Kind: left})
		s.setBack(a)
		s.get(a, "a0", "b0")
	}},
	{"passed over after an upgrade", causalOrder, func(s *story) {
		s.add(c, event{Kind: born, Author: "2", FromNow: true, Older: true})
		s.add(c, event{Kind: upgraded, Position: "0"})
		s.get(c, "b0", "a0")
	}},
	{"a crash", recovers, func(s *story) { s.add(c, event{Kind: broke}) }},
	{"catching up for ever", recovers, func(s *story) { s.end(c, status{CatchingUp: true}) }},
	{"a partition that leaks", fairTest, func(s *story) { s.cutOff(a, func() { s.send(a, "a1"); s.allGet("a1") }) }},
}

func TestPlantedViolationsAreFound(t *testing.T) {
	for _, plant := range plants {
		if found := broken(tell(plant.plot)); !slices.Equal(found, []promise{plant.want}) {
			t.Errorf("%s: found %q, want just %q", plant.name, found, plant.want)
		}
	}
}

func TestARecordThatStopsShortFails(t *testing.T) {
	records := tell(func(*story) {})
	records[c] = records[c][:len(records[c])-1]
	if found := broken(records); !slices.Equal(found, []promise{recovers}) {
		t.Errorf("found %q", found)
	}
}

func TestVerdictFromFiles(t *testing.T) {
	for want, plot := range map[error]func(*story){nil: func(*story) {}, errFindings: plants[0].plot} {
		folder := t.TempDir()
		for member, record := range tell(plot) {
			rec, err := openRecorder(filepath.Join(folder, strconv.Itoa(member)+recordExtension))
			if err != nil {
				t.Fatal(err)
			}
			defer rec.file.Close()
			for _, e := range record {
				rec.add(e)
			}
		}
		if err := checkFolders(folder); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
