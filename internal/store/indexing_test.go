package store

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/postindex"
)

// indexedPoster returns a poster whose every sealed segment is added to the index at once.
func indexedPoster(t *testing.T) *poster {
	p := newPoster(t)
	p.posts.duePosts = 1
	return p
}

// fillSegments logs and seals segments of 50 new posts each.
func (p *poster) fillSegments(count int) {
	for range count {
		p.fill(1)
		p.seal()
	}
}

// tableFiles returns the names of the index's files, finished or not.
func (p *poster) tableFiles() []string {
	return slices.DeleteFunc(p.disk.Files(), func(name string) bool { return !strings.Contains(name, postindex.Suffix) })
}

// expectRetries retries every seventh post that fill has used from one on, and sends a new one.
func (p *poster) expectRetries(from int) {
	p.Helper()
	for post, last := from, p.last; post <= last; post += 7 {
		p.expect(p.post(post), true)
	}
	p.last++
	p.expect(p.post(p.last), false)
}

func TestIndexFindsARetryAtAnyDistanceAndReadsFewFiles(t *testing.T) {
	p := indexedPoster(t)
	first := p.post(1)
	p.fillSegments(100)
	p.restart()
	if tables := len(p.posts.tables); p.indexed() != 100 || tables > 3 || len(p.tableFiles()) != tables {
		t.Fatalf("%d tables in %v cover %d segments", tables, p.tableFiles(), p.indexed())
	}
	fresh, reads := p.post(2), 0
	p.disk.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpRead {
			reads++
		}
		return nil
	})
	if p.expect(fresh, false); reads > 2*len(p.posts.tables) {
		t.Errorf("a new post takes %d reads", reads)
	}
	p.expect(first, false)
	p.expectRetries(1001)
}

func TestTriesInOneIndexedSegmentAreToldApart(t *testing.T) {
	p := indexedPoster(t)
	var tries []*wire.Bundle
	for range 2 {
		for range 4 {
			tries = append(tries, p.post(1))
		}
		p.seal()
	}
	for i, try := range tries {
		p.expect(try, i > 0)
	}
}

// That is the folder of an earlier release, or a backup.
func TestOpenBuildsTheIndexOfALongLogThatHasNone(t *testing.T) {
	p := newPoster(t)
	p.fillSegments(openBacklog * unindexedSegments)
	p.disk = backUp(t, p.Store, p.disk)
	if files := p.tableFiles(); len(files) > 0 {
		t.Fatalf("the backup has %v", files)
	}
	if p.restart(); p.indexed() != p.sealed {
		t.Fatalf("the index covers %d of %d segments", p.indexed(), p.sealed)
	}
	p.expectRetries(1001)
}

func TestADamagedOrLostTableIsBuiltAgainAndChangesNoAnswer(t *testing.T) {
	for name, harm := range map[string]func(p *poster, file string) error{
		"rows": func(p *poster, file string) error { return p.disk.Corrupt(file, 2000) },
		"footer": func(p *poster, file string) error {
			return p.disk.Corrupt(file, int64(len(contentOf(p.T, p.disk, file))-1))
		},
		"file": func(p *poster, file string) error { return p.disk.Remove(file) },
	} {
		t.Run(name, func(t *testing.T) {
			p := indexedPoster(t)
			p.fillSegments(40)
			harmed := p.tableFiles()[0]
			must(t, harm(p, harmed))
			p.restart()
			p.expectRetries(1001)
			if must(t, p.Flush()); p.indexed() != 40 || slices.Contains(p.tableFiles(), harmed) || p.Fault() != nil {
				t.Fatalf("%v cover %d segments: %v", p.tableFiles(), p.indexed(), p.Fault())
			}
			p.expectRetries(1002)
		})
	}
}

func TestASegmentWhoseIndexIsBadAtTheMergeIsStillSearched(t *testing.T) {
	p := newPoster(t)
	first, retry := p.post(1), p.post(1)
	p.seal()
	index := p.name(1, logfile.IndexSuffix)
	must(t, p.disk.Corrupt(index, int64(len(contentOf(t, p.disk, index))-1)))
	p.posts.duePosts = 1
	p.fillSegments(3)
	if p.restart(); p.indexed() != 4 {
		t.Fatalf("the index covers %d segments", p.indexed())
	}
	p.expect(p.post(1), true)
	p.expect(first, false)
	p.expect(retry, true)
}

func TestACrashOrAnErrorAtAnyPointOfAMergeChangesNoAnswer(t *testing.T) {
	p := indexedPoster(t)
	p.fillSegments(3)
	var wrecks []*memdisk.Disk
	failing := -1
	p.disk.SetHook(func(_ memdisk.Op, name string) error {
		if !strings.Contains(name, postindex.Suffix) {
			return nil
		}
		if wrecks = append(wrecks, p.disk.Clone()); len(wrecks) == failing {
			return errInjected
		}
		return nil
	})
	p.fillSegments(1)
	crashes := slices.Clone(wrecks)
	for i := range crashes {
		failing = len(wrecks) + i + 1
		p.fillSegments(1)
	}
	p.disk.SetHook(nil)
	p.expectRetries(1001)
	for _, p.disk = range crashes {
		p.restart()
		p.expect(p.post(1001), true)
		p.expect(p.post(1200), true)
		if must(t, p.Flush()); len(p.tableFiles()) != len(p.posts.tables) {
			t.Fatalf("%v are left for %d tables", p.tableFiles(), len(p.posts.tables))
		}
	}
}

// After the cut, other segments get the numbers that the old tables cover.
func TestTheTablesOfSegmentsThatWereCutOffAreNotBelieved(t *testing.T) {
	p := indexedPoster(t)
	p.post(1)
	p.seal()
	old := map[string][]byte{}
	for _, name := range p.tableFiles() {
		old[name] = contentOf(t, p.disk, name)
	}
	p.disk = memdisk.New()
	p.restart()
	p.post(2)
	p.seal()
	for name, content := range old {
		file, err := p.disk.Create(name)
		must(t, err)
		must(t, errors.Join(file.Append(content, nil), file.Sync(), file.Close(), p.disk.SyncDir(path.Dir(name))))
	}
	p.restart()
	p.expect(p.post(2), true)
}

func TestTheIndexShrinksWithTheLog(t *testing.T) {
	p := indexedPoster(t)
	for range 200 {
		p.fillSegments(1)
		trimTo(t, p.Store, 300_000)()
		if p.posts.bytes() > 30_000 || len(p.tableFiles()) != len(p.posts.tables) {
			t.Fatalf("beside a log of %d bytes, %v take %d", p.LogBytes(), p.tableFiles(), p.posts.bytes())
		}
	}
	if p.First().Index == 0 || p.indexed() != p.sealed {
		t.Fatalf("the log starts at %d, and the index covers %d of %d segments", p.First().Index, p.indexed(), p.sealed)
	}
	p.expectRetries(p.last - 3000)
}

// A lowered limit trims most of a log at once, and no further segment need ever be sealed.
func TestTheIndexOfAQuietLogShrinksAfterALargeTrim(t *testing.T) {
	p := indexedPoster(t)
	p.fillSegments(100)
	before := p.posts.bytes()
	trimTo(t, p.Store, p.LogBytes()/4)()
	if must(t, p.Flush()); p.posts.bytes() > before/2 || p.indexed() != p.sealed || len(p.tableFiles()) != len(p.posts.tables) {
		t.Fatalf("%v take %d bytes, down from %d, and cover %d of %d segments", p.tableFiles(), p.posts.bytes(), before, p.indexed(), p.sealed)
	}
	p.restart()
	p.expectRetries(p.last - 1000)
}
