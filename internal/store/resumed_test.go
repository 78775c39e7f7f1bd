package store

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/blocked"
	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/past"
)

func resumedAt(date uint64, deps ...wire.ID) *wire.Bundle {
	return wire.Draft{Nonce: wire.Nonce{byte(date), 9}, Date: date, Deps: deps, Extensions: resume.Add(nil, resume.Notice{Device: wire.FolderMark{0, 1}})}.Sign(testChannel, testKey)
}

func datedAt(date uint64, deps ...wire.ID) *wire.Bundle {
	return wire.Draft{Nonce: wire.Nonce{0, 1}, Date: date, Deps: deps}.Sign(testChannel, testKey)
}

func TestWhatAnAuthorWroteBeforeItResumedIsLateWhateverHappensInBetween(t *testing.T) {
	t.Parallel()
	root := datedAt(10)
	resumed, forgotten := resumedAt(1000, root.ID), written(1, 0, 1, root.ID)
	higher, successor := written(1, 1, 1, forgotten.ID), datedAt(1001, resumed.ID)
	for name, between := range map[string]func(*Store, *memdisk.Disk) *Store{
		"nothing": func(s *Store, _ *memdisk.Disk) *Store { return s },
		"a kill before the commit, then sealing and a power loss": func(_ *Store, d *memdisk.Disk) *Store {
			s := open(t, d, 2)
			must(t, errors.Join(s.rotate(), s.Flush()))
			d.PowerLoss(nil)
			return open(t, d, 3)
		},
		"a failed write of the file, then sealing and a power loss": func(s *Store, d *memdisk.Disk) *Store {
			d.SetHook(func(op memdisk.Op, _ string) error {
				if op == memdisk.OpRename {
					return errInjected
				}
				return nil
			})
			must(t, s.Flush())
			d.SetHook(nil)
			must(t, errors.Join(s.rotate(), s.Flush()))
			d.PowerLoss(nil)
			return open(t, d, 2)
		},
	} {
		d := memdisk.New()
		s := open(t, d, 1)
		must(t, errors.Join(s.Append(root), s.Flush(), s.Append(resumed)))
		s = between(s, d)
		must(t, errors.Join(s.Append(forgotten), s.Append(successor), s.Append(higher), s.Flush()))
		same(t, "after "+name, marks(t, s), []bool{false, false, true, false, true})
	}
}

func TestOnlyTheDeviceThatResumedHasLateMessages(t *testing.T) {
	t.Parallel()
	s, root := open(t, memdisk.New(), 1), datedAt(10)
	earlier := resumedAt(100, root.ID) // from the same backup, under a mark that the second restore does not know
	sequel := wire.Draft{Nonce: earlier.Messages[0].Nonce, Date: 101, Deps: []wire.ID{earlier.ID}}.Sign(testChannel, testKey)
	otherDevice := wire.Draft{Nonce: wire.Nonce{0, 2}, Date: 20}.Sign(testChannel, testKey)
	resumed := resumedAt(1000, root.ID)
	aheadOfTheClock := datedAt(2000, root.ID)
	original := datedAt(2001, aheadOfTheClock.ID, resumed.ID, sequel.ID) // it still runs, and has heard of its copies
	for _, b := range []*wire.Bundle{root, resumed, earlier, sequel, otherDevice, aheadOfTheClock, original, datedAt(2002, original.ID)} {
		must(t, errors.Join(s.Append(b), s.Flush()))
	}
	same(t, "marks", marks(t, s), []bool{false, false, true, true, false, true, false, false})
}

// byHal is a message of another author. A date of 0 is none.
func byHal(date uint64, deps ...wire.ID) *wire.Bundle {
	return wire.Draft{Date: date, Deps: deps}.Sign(testChannel, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{'h'}, ed25519.SeedSize)))
}

func restoredAt(date uint64, deps ...wire.ID) *wire.Bundle {
	notice := resume.Notice{Device: wire.FolderMark{0, 1}, Restore: resume.Restore{At: date}}
	return wire.Draft{Nonce: wire.Nonce{9, 9}, Date: date + 40, Deps: deps, Extensions: resume.Add(nil, notice)}.Sign(testChannel, testKey)
}

// logAcrossStarts seals the log and starts again after each bundle, if asked to. It returns the marks.
func logAcrossStarts(t *testing.T, restarts bool, bundles ...*wire.Bundle) []bool {
	d := memdisk.New()
	s := open(t, d, 1)
	for _, b := range bundles {
		if must(t, errors.Join(s.AppendExactly(b), s.Flush())); restarts {
			must(t, errors.Join(s.rotate(), s.Flush()))
			d.PowerLoss(nil)
			s = open(t, d, 1)
		}
	}
	return marks(t, s)
}

func TestWhichMessagesAreOvertaken(t *testing.T) {
	t.Parallel()
	root := datedAt(10)
	restored, snapshot := restoredAt(1000, root.ID), datedAt(1000, root.ID)
	read, news := byHal(500, root.ID), byHal(1010, root.ID)
	streamed, answer := byHal(0, read.ID), datedAt(600, read.ID)
	gaveUp := wire.Draft{Date: 1040, Deps: []wire.ID{read.ID}, Extensions: resume.Add(nil, resume.Notice{Restore: resume.Restore{At: 1000, GaveUp: true}})}.Sign(testChannel, testKey)
	reply := wire.Draft{Deps: []wire.ID{root.ID}, Extensions: blocked.Add(nil, blocked.With(nil, []*wire.Message{&streamed.Messages[0]}))}.Sign(testChannel, testKey)
	notice := resume.Notice{Device: wire.FolderMark{7, 7}, Former: wire.FolderMark{0, 1}}
	rejoined := wire.Draft{Nonce: wire.Nonce{9, 9}, Date: 1000, Deps: []wire.ID{root.ID}, Extensions: resume.Add(nil, notice)}.Sign(testChannel, testKey)
	slow := byHal(20, restored.ID)
	for name, c := range map[string]struct {
		after []*wire.Bundle
		late  []bool
	}{
		"another's from before a restore":     {[]*wire.Bundle{restored, read, streamed}, []bool{false, true, true}},
		"those packed together":               {[]*wire.Bundle{restored, pack(nil, read, streamed)}, []bool{false, true, true}},
		"its stream, until that has met her":  {[]*wire.Bundle{restored, read, byHal(0, read.ID, restored.ID)}, []bool{false, true, false}},
		"another's from after a restore":      {[]*wire.Bundle{restored, news, byHal(0, news.ID)}, []bool{false, false, false}},
		"another's after any other loss":      {[]*wire.Bundle{resumedAt(1000, root.ID), read}, []bool{false, false}},
		"a known member's, whose dates lag":   {[]*wire.Bundle{read, restoredAt(1000, read.ID), byHal(501, read.ID)}, []bool{false, false, false}},
		"the same, if she gave him up":        {[]*wire.Bundle{read, gaveUp, byHal(501, read.ID)}, []bool{false, false, true}},
		"one that was listed":                 {[]*wire.Bundle{reply, read, streamed, byHal(0, streamed.ID)}, []bool{false, false, true, false}},
		"one that follows the list":           {[]*wire.Bundle{reply, snapshot, byHal(0, reply.ID)}, []bool{false, false, false}},
		"one under a mark that had no notice": {[]*wire.Bundle{rejoined, datedAt(2000, root.ID)}, []bool{false, true}},
		"a follower's with a slow clock":      {[]*wire.Bundle{restored, slow, byHal(21, slow.ID)}, []bool{false, false, false}},
		"a snapshot's, at the same height":    {[]*wire.Bundle{snapshot, datedAt(600, root.ID)}, []bool{false, true}},
		"a snapshot's, higher":                {[]*wire.Bundle{snapshot, read, answer, datedAt(0, answer.ID)}, []bool{false, false, true, true}},
		"a snapshot's, in order":              {[]*wire.Bundle{read, answer, snapshot}, []bool{false, false, false}},
		"a chain whose clock is set back":     {[]*wire.Bundle{snapshot, byHal(1001, snapshot.ID), datedAt(20, byHal(1001, snapshot.ID).ID)}, []bool{false, false, false}},
	} {
		for _, restarts := range []bool{false, true} {
			same(t, fmt.Sprintf("%s (restarts: %v)", name, restarts), logAcrossStarts(t, restarts, append([]*wire.Bundle{root}, c.after...)...)[1:], c.late)
		}
	}
}

// halsStream returns a dated message of Hal's after root, and then some that have no date.
func halsStream(root *wire.Bundle, count int) []*wire.Bundle {
	bundles := []*wire.Bundle{byHal(500, root.ID)}
	for range count - 1 {
		bundles = append(bundles, byHal(0, bundles[len(bundles)-1].ID))
	}
	return bundles
}

func TestAForgottenStreamIsMarkedToItsEnd(t *testing.T) {
	t.Parallel()
	root := datedAt(10)
	got := logAcrossStarts(t, false, slices.Concat([]*wire.Bundle{root, restoredAt(1000, root.ID)}, halsStream(root, 1000))...)
	same(t, "marks", got[2:], slices.Repeat([]bool{true}, 1000))
}

func TestAForgottenMessageIsMarkedAfterALongChatOfOthers(t *testing.T) {
	t.Parallel()
	root := datedAt(10)
	chat := halsStream(root, maxWalk+2)
	for name, c := range map[string]struct {
		overtaker *wire.Bundle
		lines     int
		date      uint64
	}{
		"a snapshot's":               {datedAt(1000, root.ID), 1000, 600},
		"a snapshot's, with no date": {datedAt(1000, root.ID), 1000, 0},
		"beyond any walk":            {resumedAt(1000, root.ID), len(chat), 600},
	} {
		s := open(t, memdisk.New(), 1)
		forgotten := datedAt(c.date, chat[c.lines-1].ID)
		for _, b := range slices.Concat([]*wire.Bundle{root, c.overtaker}, chat[:c.lines], []*wire.Bundle{forgotten}) {
			must(t, s.Append(b))
		}
		must(t, s.Flush())
		if e, err := s.Entry(forgotten.ID); err != nil || !e.Late {
			t.Errorf("%s is unmarked: %v", name, err)
		}
	}
}

func TestANewMessageIsNotMarkedForBeingPackedUnderALateOne(t *testing.T) {
	t.Parallel()
	s, root := open(t, memdisk.New(), 1), datedAt(10)
	other := written(2, 0, 1, root.ID)
	must(t, errors.Join(s.Append(root), s.Append(resumedAt(1000, root.ID)), s.AppendExactly(pack(nil, other, datedAt(11, other.ID))), s.Flush()))
	same(t, "marks", marks(t, s), []bool{false, false, false, true})
}

func TestALogThatHasLostAResumptionMarksNothingThatComesBeforeItAgain(t *testing.T) {
	t.Parallel()
	root := datedAt(10)
	resumed := resumedAt(1000, root.ID)
	whole, d := memdisk.New(), memdisk.New()
	s := open(t, whole, 1)
	must(t, errors.Join(s.Append(root), s.Append(resumed), s.Flush()))
	put(t, d, s.path(past.OvertakersName), contentOf(t, whole, s.path(past.OvertakersName)))
	s = open(t, d, 2)
	must(t, errors.Join(s.Append(root), s.Append(resumed), s.Flush()))
	same(t, "marks", marks(t, s), []bool{false, false})
}

func TestALowMessageIsNotMarkedForASuccessorThatAFailedCommitHasDropped(t *testing.T) {
	t.Parallel()
	d := memdisk.New()
	s, first := open(t, d, 1), byHal(500)
	second := byHal(501, first.ID)
	must(t, errors.Join(s.Append(datedAt(10)), s.Flush(), s.Append(first), s.Append(second)))
	s.Finish(s.Begin(), errInjected)
	s.past.Watermark = 100 // as in a log that has trimmed more than it remembers
	must(t, errors.Join(s.Append(first), s.Append(second), s.Flush()))
	same(t, "marks", marks(t, s), []bool{false, false, false})
}

func TestAMessageIsMarkedThoughItsOvertakerIsTrimmed(t *testing.T) {
	t.Parallel()
	var a author
	s, root := open(t, memdisk.New(), 1), datedAt(10)
	resumed, forgotten := resumedAt(1000, root.ID), datedAt(600, root.ID)
	must(t, errors.Join(s.Append(root), s.Append(resumed), s.Flush()))
	for s.Get(resumed.ID) != nil {
		a.chain(t, s, 8)
		must(t, errors.Join(s.Retain(Limits{Bytes: 20_000, UpTo: s.End().Index, Proven: s.End().Index}), s.Flush()))
	}
	s.past.Ledgers, s.past.Watermark = nil, resumed.ID.Height+1 // it no longer remembers those IDs
	if !s.Overtaken(forgotten, &forgotten.Messages[0]) {
		t.Error("it is not overtaken")
	}
}
