package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/age"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

// phone is a store whose wall clock can be set.
type phone struct {
	*Store
	t    *testing.T
	disk *memdisk.Disk
	// now is the true time since the test began, and wrong is how far the wall clock is off.
	now, wrong time.Duration
	booted     time.Duration
	boots      int
	limits     Limits
	author     author
	// came holds the true time at which each entry arrived.
	came []time.Duration
}

var testEpoch = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func newPhone(t *testing.T, limits Limits) *phone {
	p := &phone{t: t, disk: memdisk.New(), limits: limits}
	p.restart()
	return p
}

// restart reboots the phone.
func (p *phone) restart() {
	p.booted, p.boots = p.now, p.boots+1
	p.reopen()
}

func (p *phone) reopen() {
	p.disk.PowerLoss(nil)
	s, err := Open(p.disk, testDir, Options{
		Channel: testChannel,
		Wall:    func() time.Time { return testEpoch.Add(p.now + p.wrong) },
		Steady:  func() time.Duration { return p.now - p.booted },
		Boot:    strconv.Itoa(p.boots),
	})
	must(p.t, err)
	p.Store = s
	p.settle()
}

// settle does what the engine does after each commit.
func (p *phone) settle() {
	for more := true; more; more = p.Dirty() {
		must(p.t, p.Flush())
		p.limits.UpTo = p.End().Index
		must(p.t, p.Retain(p.limits))
	}
}

// hear takes count messages of that size, each followed by a pause.
func (p *phone) hear(count, size int, pause time.Duration) {
	for range count {
		must(p.t, p.Append(p.author.solo(size, p.Heads()...)))
		p.came = append(p.came, p.now)
		p.wait(pause)
	}
}

func (p *phone) wait(d time.Duration) {
	p.settle()
	p.now += d
	p.settle()
}

// wantAges checks that all entries within the age limit are kept, and none that is much older.
func (p *phone) wantAges(when string) {
	p.t.Helper()
	first, limit := int(p.First().Index), p.limits.Age
	if first > 0 && p.now-p.came[first-1] < limit {
		p.t.Fatalf("%s: an entry went after %v", when, p.now-p.came[first-1])
	}
	if first < len(p.came) && p.now-p.came[first] > limit*13/10 {
		p.t.Fatalf("%s: an entry is kept after %v", when, p.now-p.came[first])
	}
}

func TestByteLimitSetLaterKeepsAboutThatMuch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		rng := seeded(seed)
		p, size := newPhone(t, Limits{}), []int{100, 1500, 9000}[seed%3]
		p.hear(1_500_000/(size+250), size, 0)
		log := readAll(t, p.Store)
		for _, limit := range []int64{700_000 + rng.Int64N(500_000), 150_000 + rng.Int64N(200_000)} {
			p.limits.Bytes = limit
			for step := range 4 {
				if p.settle(); p.sealedBytes() > limit || p.LogBytes() < limit*6/10 {
					t.Fatalf("seed %d, step %d: %d bytes of %d", seed, step, p.LogBytes(), limit)
				}
				if rng.IntN(2) == 0 {
					p.restart()
				}
				same(t, "log", readAll(t, p.Store), log[p.First().Index:])
				if gone := log[p.First().Index-1]; p.First() != gone.position || !p.Had(gone.id) || p.Get(gone.id) != nil {
					t.Fatalf("seed %d: the log starts after %v, and not %v", seed, p.First(), gone.position)
				}
				end := p.End()
				p.hear(1+rng.IntN(int(limit/10)/(size+250)), size, 0)
				added, err := readFrom(p.Store, end)
				must(t, err)
				log = append(log, added...)
			}
		}
	}
}

func TestTrimmingTheFrontOfASegmentSurvivesACrashAtAnyStep(t *testing.T) {
	t.Parallel()
	p := newPhone(t, Limits{})
	p.hear(100, 1000, time.Second)
	log := readAll(t, p.Store)
	var wrecks []*memdisk.Disk
	var shown []uint64
	p.disk.SetHook(func(op memdisk.Op, _ string) error {
		if op != memdisk.OpRead {
			wrecks, shown = append(wrecks, p.disk.Clone()), append(shown, p.First().Index)
		}
		return nil
	})
	for _, p.limits.Bytes = range []int64{80_000, 30_000} {
		p.settle()
	}
	for i, wreck := range wrecks {
		for seed := range uint64(4) {
			d := wreck.Clone()
			if d.SetHook(nil); seed > 0 {
				d.PowerLoss(seeded(seed))
			}
			for range 2 {
				s := open(t, d, 2)
				same(t, fmt.Sprint("log after step ", i), readAll(t, s), log[max(s.First().Index, shown[i]):])
				if slices.ContainsFunc(log, func(l line) bool { return !s.Had(l.id) }) || len(s.Damaged()) > 0 {
					t.Fatalf("after step %d, a message is unknown or damaged", i)
				}
				must(t, s.Flush())
			}
		}
	}
}

func TestDamagedSegmentIsMendedBeforeItsFrontIsTrimmed(t *testing.T) {
	p := newPhone(t, Limits{})
	all := appendPacked(t, p.Store, 30, 3, 1, func() {})
	must(t, errors.Join(p.rotate(), p.Flush(), p.disk.Corrupt(p.name(1, logfile.LogSuffix), p.segments[0].Size-500)))
	p.limits.Bytes = 60_000
	p.settle()
	if same(t, "damaged", p.Damaged(), idsOf(all[29:])); p.First().Index > 0 {
		t.Fatal("it did not wait")
	}
	must(t, p.Mend(all[29]))
	if p.settle(); p.LogBytes() > 60_000 || len(readAll(t, p.Store)) < 200 {
		t.Fatalf("it keeps %d bytes", p.LogBytes())
	}
}

func TestLongestAgeLimitMakesNoDamagedSegmentOverdue(t *testing.T) {
	p := newPhone(t, Limits{})
	all := appendPacked(t, p.Store, 30, 3, 1, func() {})
	must(t, errors.Join(p.rotate(), p.Flush(), p.disk.Corrupt(p.name(1, logfile.LogSuffix), p.segments[0].Size-500)))
	if p.restart(); p.Get(all[29].ID) != nil {
		t.Fatal("the damage was not found")
	}
	appendPacked(t, p.Store, 58, 3, 1, func() {})
	must(t, errors.Join(p.rotate(), p.Flush()))
	p.limits.Bytes = p.LogBytes() * 6 / 10
	p.limits.Age = 200 * year
	if p.settle(); p.First().Index > 0 {
		t.Fatalf("it has trimmed to %d, and the damage is in %v", p.First().Index, p.Damaged())
	}
}

func TestAgeLimitSetLaterKeepsAboutThatLong(t *testing.T) {
	for _, silence := range []time.Duration{0, 20 * day, 100 * day} {
		p := newPhone(t, Limits{})
		p.hear(200, 10, day)
		p.now += silence
		p.limits.Age = 30 * day
		p.restart()
		p.wait(age.Settling)
		for range 45 {
			p.wantAges(fmt.Sprint("after a silence of ", silence))
			p.wait(day)
		}
	}
}

func TestSettingTheClockChangesNoAge(t *testing.T) {
	t.Parallel()
	wrongs := []time.Duration{0, 0, year, -year, 20 * day, -20 * day, time.Hour - testEpoch.Sub(time.Unix(0, 0))}
	for seed := range uint64(40) {
		rng := seeded(seed)
		p := newPhone(t, Limits{})
		for step := range 60 {
			if step == int(seed%2)*30 {
				p.limits.Age = 30 * day
			}
			switch rng.IntN(6) {
			case 0:
				p.wrong = wrongs[rng.IntN(len(wrongs))]
			case 1:
				p.restart()
			default:
				p.hear(rng.IntN(3), 10, day)
			}
			if p.wait(time.Duration(rng.IntN(48)) * time.Hour); p.limits.Age > 0 {
				p.wantAges(fmt.Sprintf("seed %d, step %d", seed, step))
			}
		}
	}
}

func TestClockSetWhileTheNodeIsStopped(t *testing.T) {
	in1970 := time.Hour - testEpoch.Sub(time.Unix(0, 0))
	for name, wrongs := range map[string][]time.Duration{
		"it began in 1970":         {in1970, 0},
		"it began a year ahead":    {year, 0},
		"one start was in 1970":    {0, in1970, 0},
		"one start was a year ago": {0, -year, 0},
	} {
		p := newPhone(t, Limits{Age: 30 * day})
		for _, p.wrong = range wrongs {
			p.restart()
			p.hear(5, 10, day)
			p.wantAges(name)
		}
		for range 40 {
			p.wait(day)
			p.wantAges(name)
		}
		p.hear(1, 10, 0)
		p.now += 40 * day
		p.restart()
		p.wait(age.Settling)
		p.wantAges(name + ", and then it was off for 40 days")
	}
}

func TestClockSetBetweenTwoStartsOfOneBootChangesNoAge(t *testing.T) {
	p := newPhone(t, Limits{Age: 30 * day})
	for _, wrong := range []time.Duration{0, year, 0, 2 * year, 3 * year} {
		p.now, p.wrong = p.now+5*day, wrong
		p.reopen()
		p.wantAges("at the start")
		p.hear(3, 10, day)
	}
	p.now += 40 * day
	p.reopen()
	p.wantAges("after it was stopped for 40 days")
}

func TestClockThatIsAheadAtEachStartAndSoonPutRightAgesNothing(t *testing.T) {
	p := newPhone(t, Limits{Age: 30 * day})
	p.hear(3, 10, time.Hour)
	for range 8 {
		p.wrong = 10 * day
		p.restart()
		p.hear(1, 10, time.Second)
		p.wrong = 0
		p.wait(time.Second)
		p.wantAges("put right")
		p.wait(2 * day)
	}
	for range 40 {
		p.wait(day)
		p.wantAges("afterwards")
	}
}

func TestDatesThatAnEarlierVersionLeftWrongAreMended(t *testing.T) {
	p := newPhone(t, Limits{})
	p.options.Steady = nil
	for _, p.wrong = range []time.Duration{time.Hour - testEpoch.Sub(time.Unix(0, 0)), 0, 20 * year, 0} {
		p.hear(3, 10, time.Hour)
		must(t, errors.Join(p.rotate(), p.Flush()))
	}
	p.limits.Age = 30 * day
	p.restart()
	p.wantAges("at first")
	p.wait(32 * day)
	same(t, "log", readAll(t, p.Store), nil)
}

func TestTrimmedTextLeavesEveryFile(t *testing.T) {
	text := []byte("words that nobody should find")
	for _, confirmed := range []string{"before the trim", "after the trim", "before a restart"} {
		p := newPhone(t, Limits{})
		b := wire.NewSolo(testChannel, testKey, wire.Nonce{9}, nil, text)
		must(t, errors.Join(p.Save(b, "key"), p.Append(b)))
		p.hear(50, 1000, 0)
		if confirmed != "after the trim" {
			p.Confirm(b.ID)
		}
		if confirmed == "before a restart" {
			must(t, errors.Join(p.Save(written(1, 1, 1, p.Heads()...), ""), p.Flush()))
			p.restart()
		}
		p.limits.Bytes = 30_000
		p.settle()
		p.Confirm(b.ID)
		must(t, p.Flush())
		for _, name := range p.disk.Files() {
			if bytes.Contains(contentOf(t, p.disk, name), text) {
				t.Errorf("confirmed %s, it is still in %s", confirmed, name)
			}
		}
		if id, _, err := p.Recall("key", text); id != b.ID {
			t.Errorf("confirmed %s, its key gives %v, %v", confirmed, id, err)
		}
	}
}

func TestRetainLeavesAllWritingToTheCommit(t *testing.T) {
	p := newPhone(t, Limits{})
	p.hear(100, 1000, 0)
	running := false
	p.disk.SetHook(func(op memdisk.Op, name string) error {
		if !running && (op == memdisk.OpSync || op == memdisk.OpSyncDir) && name != framed.Temporary(p.outboxPath()) {
			t.Errorf("%s of %s outside Run", op, name)
		}
		return nil
	})
	for _, limit := range []int64{50_000, 1} {
		must(t, p.Retain(Limits{Bytes: limit, UpTo: 100}))
		for p.Dirty() {
			c := p.Begin()
			running = true
			err := c.Run()
			running = false
			p.Finish(c, err)
			must(t, p.Retain(Limits{Bytes: limit, UpTo: 100}))
		}
	}
	if kept := len(readAll(t, p.Store)); kept == 0 || kept > 15 {
		t.Fatalf("%d entries are kept", kept)
	}
}

// A member whose trimming is held up has many small segments, and looks for a late ID in all of them.
func TestLookupsInManySegmentsSoonReadNothing(t *testing.T) {
	d := memdisk.New()
	s := open(t, d, 1)
	s.segmentBytes = 1
	for i := range 300 {
		must(t, errors.Join(s.Append(written(i, 0, 1)), s.Flush()))
	}
	reads := 0
	d.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpRead {
			reads++
		}
		return nil
	})
	for i := range 100 {
		if s.Has(written(i, 1, 1).ID) {
			t.Fatal("it has a message that it never got")
		}
	}
	if reads > 4*300 {
		t.Fatalf("100 lookups in 300 segments read %d pages", reads)
	}
}
