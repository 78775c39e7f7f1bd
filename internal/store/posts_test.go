package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/unmet"
)

// try returns a new message of the post with that number.
func (a *author) try(post int, deps ...wire.ID) *wire.Bundle {
	a.count++
	var tag wire.Tag
	binary.BigEndian.PutUint64(tag[8:], uint64(post)+1)
	return wire.Draft{Tag: tag, Date: uint64(a.count), Deps: deps, Payload: fmt.Appendf(nil, "<post %d>%100s", post, "")}.Sign(testChannel, testKey)
}

// poster logs keyed messages.
type poster struct {
	*testing.T
	*Store
	author
	disk *memdisk.Disk
	// last is the last post that fill has used.
	last int
}

func newPoster(t *testing.T) *poster {
	t.Parallel()
	d := memdisk.New()
	return &poster{T: t, Store: open(t, d, 1), disk: d, last: 1000}
}

func (p *poster) add(b *wire.Bundle) *wire.Bundle {
	must(p.T, errors.Join(p.Append(b), p.Flush()))
	return b
}

func (p *poster) post(post int) *wire.Bundle { return p.add(p.try(post, p.Heads()...)) }

// fill logs bundles of 50 new posts, each of which is higher than the last.
func (p *poster) fill(bundles int) {
	for range bundles {
		solos, deps := make([]*wire.Bundle, 50), slices.Clone(p.Heads())
		for i := range solos {
			p.last++
			solos[i] = p.try(p.last, deps...)
			deps = []wire.ID{solos[i].ID}
		}
		p.add(pack(p.Heads(), solos...))
	}
}

func (p *poster) seal() { must(p.T, errors.Join(p.rotate(), p.Flush())) }

func (p *poster) restart() { p.Store = open(p.T, p.disk, uint64(p.count)) }

// spoil damages the record that holds the text of a post.
func (p *poster) spoil(post int) {
	for _, name := range p.disk.Files() {
		if at := bytes.Index(contentOf(p.T, p.disk, name), fmt.Appendf(nil, "<post %d>", post)); at >= 0 && path.Ext(name) == logfile.LogSuffix {
			must(p.T, p.disk.Corrupt(name, int64(at)))
			return
		}
	}
	p.Fatalf("no log has post %d", post)
}

func (p *poster) expect(b *wire.Bundle, repeat bool) {
	p.Helper()
	if e, err := p.Entry(b.ID); err != nil || e.Repeat != repeat {
		p.Fatalf("Repeat of %v is %v: %v", b.ID, e.Repeat, err)
	}
}

func TestRepeatIsFoundThroughoutTheWindow(t *testing.T) {
	p := newPoster(t)
	p.segmentBytes = 100_000
	first := p.post(1)
	p.fill(postWindow/51 - 1)
	p.restart()
	p.expect(p.post(1), true)
	p.expect(first, false)
}

// An author with a limit forgets a key after 10,000 more, which in a quiet channel are as many heights.
func TestRepeatIsFoundAmongTheLastPostsHoweverLow(t *testing.T) {
	p := newPoster(t)
	p.post(1)
	p.post(2)
	p.fill(past.ReachedPosts/50 - 1)
	p.expect(p.post(1), true)
	p.fill(past.ReachedPosts / 50)
	p.expect(p.post(2), true)
}

func TestRetryOfAPostThatASmallBudgetHasForgotten(t *testing.T) {
	const later = 6000
	p := newPoster(t)
	p.post(1)
	for range later / 50 {
		p.fill(1)
		must(t, errors.Join(p.Retain(Limits{Bytes: 50_000, Beside: 100_000, UpTo: p.End().Index}), p.Flush()))
	}
	e, err := p.Entry(p.post(1).ID)
	must(t, err)
	unmet.Bound(t, e.Repeat, "after %d further posts a retry is a repeat: %v", later, e.Repeat)
}

// A retry from an old copy is low, and so is a first try that comes late.
func TestLowTriesAreFoundAfterAnyTime(t *testing.T) {
	p := newPoster(t)
	p.segmentBytes = 100_000
	first := p.post(1)
	p.post(2)
	p.fill(postWindow/50 + 30)
	p.expect(p.add(p.try(1, first.ID)), true)
	p.expect(p.post(2), true)
	late := p.add(p.try(3, first.ID))
	p.fill(30)
	p.expect(late, false)
	p.expect(p.post(3), true)
}

func TestRepeatOfATrimmedPostIsFoundAlsoInABackup(t *testing.T) {
	p := newPoster(t)
	first := p.post(1)
	for p.Top() < 7000 {
		p.fill(1)
		trimTo(t, p.Store, 50_000)()
	}
	retry, fresh := p.post(1), p.post(2)
	for _, p.disk = range []*memdisk.Disk{p.disk, backUp(t, p.Store, p.disk)} {
		if p.restart(); p.Lookup(first.ID) != Forgotten {
			t.Fatal("the first try is", p.Lookup(first.ID))
		}
		p.expect(retry, true)
		p.expect(fresh, false)
	}
}

func TestPostsKeepTheRecordOfTrimmedIDsWithinItsBoundAndItsReach(t *testing.T) {
	for _, limit := range []int64{50_000, 2_400_000} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			p := newPoster(t)
			for p.Watermark() < 2000 {
				p.fill(1)
				if trimTo(t, p.Store, limit)(); p.past.LedgerBytes() > max(480<<10, limit/past.LedgerShare) {
					t.Fatalf("it takes %d bytes", p.past.LedgerBytes())
				}
			}
			if reach := p.Floor() - p.Watermark(); reach < 7000 {
				t.Fatalf("it reaches %d heights", reach)
			}
		})
	}
}

func TestPostsDoNotTakeTheRecordOverASmallBudget(t *testing.T) {
	p := newPoster(t)
	for p.Watermark() < 6000 {
		p.fill(1)
		must(t, errors.Join(p.Retain(Limits{Bytes: 50_000, Beside: 100_000, UpTo: p.End().Index}), p.Flush()))
		if p.past.LedgerBytes() > past.MinLedgerBytes {
			t.Fatalf("it takes %d bytes", p.past.LedgerBytes())
		}
	}
	if reach := p.Floor() - p.Watermark(); reach < 3500 {
		t.Fatalf("it reaches %d heights", reach)
	}
}

// A crash can leave a ledger that lists entries which are still in the log.
func TestEntryIsNoRepeatOfItsOwnRowInALedger(t *testing.T) {
	p := newPoster(t)
	first, retry := p.post(1), p.post(1)
	p.fill(20)
	p.seal()
	var wreck *memdisk.Disk
	p.disk.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpRename && bytes.Contains([]byte(name), []byte(restSuffix)) && wreck == nil {
			wreck = p.disk.Clone()
		}
		return nil
	})
	trimTo(t, p.Store, 100_000)()
	p.disk = wreck
	if p.restart(); len(p.past.Ledgers) == 0 {
		t.Fatal("there is no ledger")
	}
	p.expect(first, false)
	p.expect(retry, true)
}

func TestOnlyAPossibleRepeatWaitsForADamagedRecord(t *testing.T) {
	for _, others := range []int{0, 1, logfile.MaxHints - 1, logfile.MaxHints} {
		t.Run(fmt.Sprint(others), func(t *testing.T) {
			p := newPoster(t)
			damaged := p.try(1)
			if solos := []*wire.Bundle{damaged}; others > 0 {
				for i := range others {
					solos = append(solos, p.try(10+i))
				}
				damaged = pack(nil, solos...)
			}
			p.add(damaged)
			retry, fresh := p.post(1), p.post(2)
			p.spoil(1)
			p.restart()
			p.seal() // it must not get an index that lacks the post
			p.restart()
			if _, err := p.Entry(retry.ID); !errors.Is(err, ErrDamaged) || !p.IsDamaged(damaged.ID) {
				t.Fatalf("the retry gives %v", err)
			}
			if others < logfile.MaxHints {
				p.expect(fresh, false)
			}
			must(t, errors.Join(p.Mend(damaged), p.Flush()))
			for range 2 {
				p.expect(retry, true)
				p.expect(fresh, false)
				p.restart()
			}
		})
	}
}

func TestRetryShowsTheTextOfAFirstTryThatWasGivenUp(t *testing.T) {
	p := newPoster(t)
	p.post(2)
	first, retry := p.post(1), p.add(p.try(1))
	p.spoil(1)
	p.restart()
	must(t, cutBack(p.Store, first.ID))
	p.expect(p.add(retry), false)
}

func TestPostsOfAFailedCommitAreForgotten(t *testing.T) {
	p := newPoster(t)
	durable := p.post(1)
	must(t, p.Append(p.try(2, p.Heads()...)))
	p.expect(durable, false) // the search takes in what is not durable yet
	p.Finish(p.Begin(), errInjected)
	p.post(3)
	p.expect(p.post(3), true)
	p.expect(p.post(2), false)
	if p.active().Posts != 4 {
		t.Fatalf("the segment counts %d posts", p.active().Posts)
	}
}

func TestFailedReadOfPostsIsNoAnswer(t *testing.T) {
	for _, suffix := range []string{logfile.IndexSuffix, past.LedgerSuffix} {
		t.Run(suffix, func(t *testing.T) {
			p := newPoster(t)
			p.post(1)
			p.seal()
			for suffix == past.LedgerSuffix && p.First().Index == 0 {
				p.fill(1)
				trimTo(t, p.Store, 50_000)()
			}
			retry := p.post(1)
			p.dropReadCache()
			p.disk.SetHook(func(op memdisk.Op, name string) error {
				if op == memdisk.OpRead && (path.Ext(name) == suffix || suffix == logfile.IndexSuffix && name == p.name(1, logfile.LogSuffix)) {
					return errInjected
				}
				return nil
			})
			if _, err := p.Entry(retry.ID); !errors.Is(err, ErrUnreadable) {
				t.Fatal(err)
			}
			p.disk.SetHook(nil)
			p.expect(retry, true)
		})
	}
}

// BenchmarkRepeat reads messages with and without tags from the real disk, in the page cache. A live reader takes each bundle
// as it comes, and one of history starts at the front. The lowest message has a height under all the others.
func BenchmarkRepeat(b *testing.B) {
	const perBundle = 24 // so heights rise by 25 for each 300 messages, as in the busiest channel
	for _, messages := range []int{2400, 120_000, 1_200_000, 12_000_000} {
		for _, tagged := range []bool{false, true} {
			b.Run(fmt.Sprintf("messages=%d/tagged=%v", messages, tagged), func(b *testing.B) {
				d, err := disk.OS(b.TempDir())
				must(b, err)
				s, serial := open(b, d, 1), uint64(0)
				defer d.Close()
				defer func() { _ = s.Close() }()
				next := func(deps []wire.ID) *wire.Message {
					serial++
					m := &wire.Message{Author: wire.Key{1}, Deps: deps, Payload: binary.BigEndian.AppendUint64(make([]byte, payloadSize-8), serial)}
					if m.Tag[15] = framed.BoolByte(tagged); len(deps) > 0 {
						m.ID.Height = deps[0].Height
					}
					m.ID.Height++
					binary.BigEndian.PutUint64(m.ID.Hash[:], serial)
					return m
				}
				grow := func(bundles int, deps func() []wire.ID) {
					for range bundles {
						all := make([]*wire.Message, perBundle)
						for i := range all {
							all[i] = next(deps())
						}
						must(b, s.Append(wire.NewPacked(testChannel, testKey, s.Heads(), all)))
					}
					must(b, s.Flush())
				}
				page := make([]Entry, 0, perBundle)
				read := func(b *testing.B, after Position) Position {
					entries, err := s.Read(after, page)
					if must(b, err); entries[0].Repeat || entries[0].Message.Tagged() != tagged {
						b.Fatalf("read %+v", entries[0])
					}
					return entries[len(entries)-1].Position
				}
				began := time.Now()
				for int(s.End().Index) < messages {
					grow(100, s.Heads)
				}
				appending := time.Since(began) // with the syncs, the sealing and the merges of the index of posts
				last := func() Position {
					entries, err := s.ReadBefore(s.End(), page)
					must(b, err)
					return entries[0].Position
				}
				timed := func(name string, each func(b *testing.B)) {
					b.Run(name, func(b *testing.B) {
						for b.Loop() {
							each(b)
						}
						b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*perBundle), "ns/message")
						b.ReportMetric(float64(appending.Nanoseconds())/float64(messages), "ns/append")
					})
				}
				at, tail := s.First(), []Position{}
				timed("history", func(b *testing.B) {
					if at = read(b, at); at == s.End() {
						at = s.First()
					}
				})
				for range 30 {
					tail = append(tail, s.End())
					grow(1, s.Heads)
				}
				timed("live", func(b *testing.B) {
					read(b, tail[serial%uint64(len(tail))])
					serial++
				})
				grow(1, func() []wire.ID { return nil })
				lowest := last()
				timed("lowest", func(b *testing.B) { read(b, lowest) })
				b.Run("upgrade", func(b *testing.B) { // the first start of a folder that has no index of posts
					for b.Loop() {
						s.dropPostTables(0, len(s.posts.tables))
						must(b, s.Close())
						for _, name := range s.obsolete {
							must(b, framed.Remove(d, name))
						}
						s = open(b, d, 1)
					}
					b.ReportMetric(float64(s.posts.bytes())/float64(messages), "index-B/message")
					b.ReportMetric(float64(len(s.posts.tables)), "tables")
				})
			})
		}
	}
}

func TestATrimmedTryCountsUnlessItsOwnGrantIsVoid(t *testing.T) {
	p, void, good := newPoster(t), wire.GrantRef{1}, wire.GrantRef{2}
	try := func(post byte, under wire.GrantRef) *wire.Bundle {
		return p.add(wire.Draft{Tag: wire.Tag{post}, Under: under, Deps: p.Heads(), Payload: []byte("text")}.Sign(testChannel, testKey))
	}
	try(1, good)
	try(2, void)
	for range 20 {
		p.fill(1)
		must(t, errors.Join(p.Retain(Limits{Bytes: 50_000, UpTo: p.End().Index}), p.Flush()))
	}
	if p.restart(); p.First().Index < 2 {
		t.Fatal("the tries are not trimmed")
	}
	p.DiscountTries(func(*wire.Message) []wire.GrantRef { return []wire.GrantRef{void} })
	p.expect(try(1, good), true)
	retry := try(2, good)
	p.expect(retry, false)
	p.DiscountTries(nil)
	p.expect(retry, true)
}
