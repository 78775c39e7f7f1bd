package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// sealedHistory returns a phone whose first segment is sealed, and the IDs in its log.
func sealedHistory() (copyOfPhone, []wire.ID) {
	var history []*wire.Bundle
	var ids []wire.ID
	for i := range 9000 {
		b := wire.NewSolo(storySecret.Channel(), historian, wire.Nonce{}, ids[max(0, i-1):], nil)
		history, ids = append(history, b), append(ids, b.ID)
	}
	return phoneWith(storyCodec, history), ids
}

// keeperOf starts a phone on a copy of a disk. Its app reads nothing unless it is told to.
func (s *story) keeperOf(phone copyOfPhone) *person {
	p := s.newcomer()
	p.stall(true)
	p.restore(copyOfPhone{phone.disk.Clone(), newMemory()})
	return p
}

// failReads fails one kind of operation on the files whose names end so.
func (p *person) failReads(failing memdisk.Op, suffix string) {
	p.sabotage = func(op memdisk.Op, name string) error {
		if op == failing && strings.HasSuffix(name, suffix) {
			return errReadFailed
		}
		return nil
	}
}

func TestFailedReadsAreNotTakenForAbsence(t *testing.T) {
	t.Parallel()
	phone, ids := sealedHistory()
	for name, c := range map[string]struct {
		op     memdisk.Op
		suffix string
	}{"all reads": {memdisk.OpRead, ""}, "reads of logs": {memdisk.OpRead, logExt}, "all opens": {memdisk.OpOpen, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			keeper := s.keeperOf(phone)
			keeper.failReads(c.op, c.suffix)
			keeper.stall(false)
			newcomer := s.join()
			s.wait(2 * time.Second)
			s.throughout(4*searchTime, "the disk is blamed, and nothing is missing or given up", func() bool {
				return errors.Is(keeper.status().DiskError, errReadFailed) && every(s.people, func(p *person) bool {
					return len(p.status().Missing) == 0 && p.status().Skipped == 0
				})
			})
			keeper.giveUpMissing()
			s.wait(time.Second)

			keeper.sabotage = nil
			keeper.hears(2*time.Second, ids[len(ids)-1])
			s.expect(keeper.status().DiskError == nil, "the fault has ended: %v", keeper.status().DiskError)
			newcomer.hears(5*time.Minute, ids[len(ids)-1])
			s.expect(slices.Equal(keeper.log, ids) && slices.Equal(newcomer.log, ids), "both have read it all, in order")
		})
	}
}

func TestBadSectorIsMendedFromANeighbour(t *testing.T) {
	t.Parallel()
	phone, ids := sealedHistory()
	s := newStory(t, setting{})
	alice, bob := s.keeperOf(phone), s.keeperOf(phone)
	bad := true
	alice.sabotage = func(op memdisk.Op, name string) error {
		if !strings.HasSuffix(name, "1"+logExt) {
			return nil
		}
		if bad = bad && op != memdisk.OpWrite; bad && op == memdisk.OpRead {
			return errReadFailed
		}
		return nil
	}
	alice.stall(false)
	alice.hears(time.Minute, ids[len(ids)-1])
	s.within(2*time.Second, "the fault ends", func() bool { return alice.status().DiskError == nil })
	s.expect(!bad && alice.position == bob.channel.End(), "the record was written again, and the positions stay")
}

func TestFailedLookupIsNoUnknownMessage(t *testing.T) {
	t.Parallel()
	phone, ids := sealedHistory()
	for _, suffix := range []string{"", logExt} {
		s := newStory(t, setting{})
		keeper := s.keeperOf(phone)
		keeper.failReads(memdisk.OpOpen, suffix)
		keeper.do(func() {
			_, err := keeper.channel.Get(ids[5])
			s.expect(errors.Is(err, errReadFailed) && !errors.Is(err, store.ErrDamaged), "Get gives the cause: %v", err)
			state := keeper.state(ids[5])
			s.expect(state == engine.StateConfirmed || suffix == "", "a record that cannot be read is %v", state)
			_, _, err = keeper.channel.Send(keeper.mono(), "", []byte("answer"), ids[5])
			s.expect(!errors.Is(err, engine.ErrUnknownAnswer), "an answer to it: %v", err)
		})
	}
}

func TestHungSyncIsADiskFault(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	s.within(time.Minute, "Bob is synced", func() bool { return bob.status().Synced })
	usual := bob.cost.Sync
	bob.cost.Sync = time.Minute
	id := alice.say("held up")
	s.within(15*time.Second, "Bob's status says so", func() bool { return bob.status().DiskError != nil && !bob.status().Synced })
	bob.cost.Sync = usual
	bob.hears(2*time.Minute, id)
	s.within(5*time.Second, "the fault ends", func() bool { return bob.status().DiskError == nil && bob.status().Synced })
}

func TestFileThatNeverReadsIsInTheEndReportedMissing(t *testing.T) {
	t.Parallel()
	phone, ids := sealedHistory()
	s := newStory(t, setting{})
	keeper := s.keeperOf(phone)
	keeper.failReads(memdisk.OpRead, "1"+logExt)
	keeper.stall(false)
	s.join()
	s.within(5*time.Minute+2*searchTime, "its first message is missing", func() bool { return slices.Contains(keeper.status().Missing, ids[0]) })
}

// A file may take writes and still fail its reads. Mending it is then in vain.
func TestFileThatCannotBeMendedIsShownAndRarelyFetched(t *testing.T) {
	t.Parallel()
	phone, ids := sealedHistory()
	s := newStory(t, setting{})
	keeper := s.keeperOf(phone)
	s.join().hears(5*time.Minute, ids[len(ids)-1])
	keeper.kill()
	keeper.restart()
	keeper.failReads(memdisk.OpRead, "1"+logExt)
	keeper.stall(false)
	s.wait(6 * time.Minute)
	before := s.uploaded()
	s.throughout(time.Minute, "the status shows it", func() bool { return keeper.status().DiskError != nil })
	used := s.uploaded() - before
	t.Logf("%d bytes in a minute", used)
	s.expect(used < 500_000, "little is fetched, and not %d bytes", used)
	keeper.sabotage = nil
	keeper.hears(2*time.Minute, ids[len(ids)-1])
	s.expect(keeper.status().DiskError == nil, "the status shows that it is over")
}

func TestAnAppHasTimeToReadOnceReadsWorkAgain(t *testing.T) {
	t.Parallel()
	phone, ids := sealedHistory()
	s := newStory(t, setting{})
	reader := s.keeperOf(phone)
	reader.failReads(memdisk.OpRead, logExt)
	reader.stall(false)
	s.within(5*time.Second, "a read fails", func() bool { return reader.status().DiskError != nil })
	reader.stall(true)
	reader.invite.RetainBytes = 64 << 10
	reader.do(func() { reader.node.Join(s.world.now, reader.invite, func(*engine.Channel, error) {}) })
	s.wait(time.Minute)
	reader.sabotage = nil
	s.throughout(8*time.Second, "nothing is trimmed", func() bool { return reader.channel.First().Index == 0 })
	reader.stall(false)
	reader.hears(time.Second, ids...)
	s.within(15*time.Second, "trimming goes on", func() bool { return reader.channel.First().Index > 0 })
}
