package sim

import (
	"errors"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func isWrite(op memdisk.Op) bool {
	return slices.Contains([]memdisk.Op{memdisk.OpCreate, memdisk.OpWrite, memdisk.OpRemove, memdisk.OpRename, memdisk.OpTruncate}, op)
}

// The system goes on showing the bytes of a failed sync, and the volume is read-only before they can be cut off.
func TestNoReceiptForBytesWhoseSyncFailed(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	alice.say("hello")
	s.allArrive(10 * time.Second)
	s.wait(5 * time.Second)
	readOnly := false
	volume := func(op memdisk.Op, name string) error {
		if !readOnly && op == memdisk.OpSync && (path.Ext(name) == ".log" || journalFile(name)) {
			bob.disk.DropWrites(name)
			readOnly = true
			return errSyncFailed
		}
		if readOnly && isWrite(op) {
			return syscall.EROFS
		}
		return nil
	}
	bob.sabotage = volume
	id := alice.say("unwritten")
	s.within(10*time.Second, "his sync fails", func() bool { return readOnly })
	bob.kill()
	bob.sabotage = volume
	bob.restart()
	s.throughout(time.Minute, "it is not confirmed", func() bool { return alice.state(id) == engine.StateSaved })
	bob.sabotage = nil
	s.within(time.Minute, "it is confirmed once he can write", func() bool { return alice.state(id) == engine.StateConfirmed })
	alice.kill()
	bob.losePower()
	bob.restart()
	s.expect(bob.channel.Holds(id), "he has it")
}

func TestStartOnAVolumeThatRefusesSyncsReadsAndServes(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	id := alice.say("hello")
	s.allArrive(10 * time.Second)
	s.wait(5 * time.Second)
	bob.kill()
	alice.kill()
	bob.sabotage = func(op memdisk.Op, _ string) error {
		if isWrite(op) || isSync(op) {
			return syscall.EROFS
		}
		return nil
	}
	bob.restart()
	s.expect(bob.channel != nil && bob.channel.Holds(id) && bob.status().DiskError != nil, "he has his log, and reports the fault")
	s.join().hears(time.Minute, id)
	bob.sabotage = nil
	s.within(time.Minute, "the fault is over", func() bool { return bob.status().DiskError == nil })
	alice.restart()
	next := alice.say("again")
	s.allArrive(time.Minute)
	s.within(time.Minute, "it is confirmed", func() bool { return alice.state(next) == engine.StateConfirmed })
}

// A retry must not call a message saved that a start has found only in the system's cache.
func TestRetryOfASendWhoseSyncFailedIsSavedOnlyByASync(t *testing.T) {
	t.Parallel()
	for name, syncs := range map[string]error{"syncs fail": syscall.EROFS, "syncs do nothing": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			alice := s.join()
			for range 20 { // so that the journal is in use
				alice.say("hello")
				s.wait(time.Second)
			}
			readOnly := false
			volume := func(op memdisk.Op, name string) error {
				switch {
				case !readOnly && op == memdisk.OpSync && journalFile(name):
					readOnly = true
					return errSyncFailed
				case readOnly && isWrite(op):
					return syscall.EROFS
				case readOnly && isSync(op):
					return syncs
				}
				return nil
			}
			alice.sabotage = volume
			_, err := alice.send("invoice", "pay")
			s.expect(readOnly && err != nil, "the first try fails")
			alice.kill()
			alice.sabotage = volume
			alice.restart()
			s.wait(3 * time.Second)
			var id wire.ID
			var saved bool
			retry := func() { id, saved, err = alice.channel.Send(s.world.now, "invoice", []byte("pay")) }
			alice.do(retry)
			s.expect(errors.Is(err, syscall.EROFS), "the retry fails with the disk's error, and not with %v", err)

			alice.sabotage = nil
			s.within(time.Minute, "the fault is over", func() bool { return alice.status().DiskError == nil })
			alice.do(retry)
			s.expect(saved, "the retry works: %v", err)
			alice.losePower()
			alice.restart()
			s.join().hears(time.Minute, id)
		})
	}
}
