package journal

import (
	"sync"

	"kestrel.example/skein/internal/store/disk"
)

// A generation names each file that has had a message, and a busy keeper has thousands. Their syncs would take most of every
// commit's time, so its journal makes them on a goroutine of its own. journal/keeper-engine.md has the measurements.

// settler runs those syncs, a batch at a time.
type settler struct {
	fs      disk.FS
	running sync.WaitGroup

	mu      sync.Mutex
	waiting []disk.Syncer
	busy    bool
}

// SettleInBackground has the journal sync its files by itself, so that commits wait for that only once they lack room.
// It must precede the first Plan.
func (j *Journal) SettleInBackground() { j.settler = &settler{fs: j.FS} }

// AwaitChores implements disk.Journal.
func (j *Journal) AwaitChores() {
	if j.settler != nil {
		j.settler.running.Wait()
	}
}

// handOver returns what a commit must run in place of the syncs of overdue files. The caller holds writing.
func (j *Journal) handOver(chores []disk.Syncer) []disk.Syncer {
	if j.settler == nil {
		return chores
	}
	if j.settler.add(chores); !j.cramped {
		return nil
	}
	return []disk.Syncer{disk.SyncFunc(func() error {
		j.AwaitChores()
		return nil
	})}
}

func (s *settler) add(chores []disk.Syncer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting = append(s.waiting, chores...); len(s.waiting) > 0 && !s.busy {
		s.busy = true
		s.running.Go(s.run)
	}
}

func (s *settler) run() {
	for chores := s.take(); len(chores) > 0; chores = s.take() {
		_ = disk.SyncMany(s.fs, chores) // a failure spoils the journal, and the file's owner learns of it at its next sync
	}
}

func (s *settler) take() (chores []disk.Syncer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	chores, s.waiting, s.busy = s.waiting, nil, len(s.waiting) > 0
	return chores
}
