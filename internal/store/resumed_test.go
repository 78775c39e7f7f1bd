package store

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/past"
)

func resumedAt(date uint64, deps ...wire.ID) *wire.Bundle {
	return wire.Draft{Nonce: wire.Nonce{byte(date), 9}, Date: date, Deps: deps, Extensions: resume.Add(nil, wire.FolderMark{0, 1})}.Sign(testChannel, testKey)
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
	olderCopy := datedAt(2000, root.ID)
	for _, b := range []*wire.Bundle{root, resumedAt(1000, root.ID), earlier, sequel, otherDevice, olderCopy} {
		must(t, errors.Join(s.Append(b), s.Flush()))
	}
	same(t, "marks", marks(t, s), []bool{false, false, true, true, false, false})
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
	put(t, d, s.path(past.ResumedName), contentOf(t, whole, s.path(past.ResumedName)))
	s = open(t, d, 2)
	must(t, errors.Join(s.Append(root), s.Append(resumed), s.Flush()))
	same(t, "marks", marks(t, s), []bool{false, false})
}
