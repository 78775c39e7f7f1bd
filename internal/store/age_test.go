package store

import (
	"io"
	"testing"
	"time"

	"kestrel.example/skein/internal/store/age"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
)

func TestClockThatIsAheadAfterARebootDeletesNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(*phone){
		"put right at once":        func(p *phone) { p.wrong = 0 },
		"put right after messages": func(p *phone) { p.hear(3, 10, time.Minute); p.wrong = 0 },
		"noticed late":             func(p *phone) { p.wait(time.Minute); p.wrong, p.now = 0, p.now+time.Hour },
		"after a restart":          func(p *phone) { p.hear(1, 10, time.Minute); p.reopen(); p.wait(time.Minute); p.wrong = 0 },
		"between two runs":         func(p *phone) { p.wrong, p.now = 0, p.now+time.Hour; p.reopen() },
		"between runs, with news":  func(p *phone) { p.hear(2, 10, time.Second); p.wrong, p.now = 0, p.now+time.Hour; p.reopen() },
		"by the next reboot":       func(p *phone) { p.hear(2, 10, time.Second); p.wrong = 0; p.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t, Limits{Age: 30 * day})
			p.hear(20, 10, day)
			p.wrong = year
			p.restart()
			meanwhile(p)
			for range 45 {
				p.wait(day)
				p.wantAges("afterwards")
			}
		})
	}
}

func TestWhatExpiredWhileTheMachineWasOffGoesOnceTheClockHasSettled(t *testing.T) {
	for name, then := range map[string]func(*phone){
		"in one run":       func(p *phone) { p.wait(age.Settling) },
		"in short runs":    func(p *phone) { p.now += age.Settling / 2; p.reopen(); p.now += age.Settling / 2; p.reopen() },
		"in short boots":   func(p *phone) { p.now += time.Second; p.restart() },
		"by a short limit": func(p *phone) { p.limits.Age = time.Minute; p.wait(time.Minute / past.TrimSteps) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t, Limits{Age: 30 * day})
			p.hear(5, 10, day)
			p.now += 40 * day
			p.restart()
			if then(p); p.First() != p.End() {
				t.Fatalf("only %d of 5 entries are gone", p.First().Index)
			}
		})
	}
}

func TestBackupKnowsThatTheClockWasSetBack(t *testing.T) {
	p := newPhone(t, Limits{Age: 30 * day})
	p.hear(5, 10, day)
	p.wrong = -year
	p.hear(2, 10, time.Minute)
	images, err := p.Freeze()
	must(t, err)
	backup := memdisk.New()
	for _, m := range images {
		must(t, m.Visit(p.disk, func(name string, _ int64, content io.Reader) error {
			data, err := io.ReadAll(content)
			must(t, err)
			put(t, backup, name, data)
			file, err := backup.Open(name)
			must(t, err)
			return file.Sync()
		}))
	}
	must(t, backup.SyncDir(testDir))
	p.disk, p.wrong = backup, 0
	p.restart()
	if p.wait(day); p.First().Index != 0 || p.End().Index != 7 {
		t.Fatalf("the log runs from %d to %d", p.First().Index, p.End().Index)
	}
}

func TestCommitThatComesFirstAfterTheClockIsSetDeletesNothing(t *testing.T) {
	p := newPhone(t, Limits{Age: 30 * day})
	p.hear(20, 10, day)
	p.wrong = year
	must(t, p.Save(p.author.solo(10, p.Heads()...), ""))
	must(t, p.Flush())
	p.wantAges("after a send")
}

func TestAgeLimitSealsNoSegmentThatHasYetToBeCutBack(t *testing.T) {
	var a author
	d := memdisk.New()
	s := open(t, d, 1)
	bundles := a.chain(t, s, 20)
	zero(t, d, s.name(1, logfile.LogSuffix), 2*sector, 4*sector)
	d.SetFull(true)
	s = open(t, d, 1e6)
	d.SetFull(false)
	_ = s.Retain(Limits{Age: time.Second})
	s.Probe()
	must(t, s.Flush())
	s = open(t, d, 2e6)
	for _, b := range bundles[:10] {
		must(t, s.Mend(b))
		_ = s.Append(b) // unless it has it
	}
	refill(t, s)
	same(t, "heads", s.Heads(), idsOf(bundles[19:]))
}
