package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/store/disk/memdisk"
)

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
