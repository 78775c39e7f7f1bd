package store

import "kestrel.example/skein/internal/store/disk"

// A start on a disk that takes no writes or syncs cannot make what it finds durable: it may be only in the system's cache.
// The app may read it, since it may have done so before. But no other member may count on this copy.

// Unsettled reports whether that is so. It ends with the first probe that has written and synced all that was in doubt.
func (s *Store) Unsettled() bool { return s.unsettled }

// syncFound syncs what Open has found and left as it was.
func (s *Store) syncFound(sync func() error) error {
	if s.options.Synced {
		return nil
	}
	return s.excuseSync(sync())
}

// excuseSync takes the result of one of Open's syncs, of files with nothing past their marks. A volume that has turned
// read-only after an error refuses every sync, and must still be read.
func (s *Store) excuseSync(err error) error {
	if disk.RefusesWrites(err) {
		s.unsettled, s.namesUnsynced = true, true
		_ = s.failed(err)
		return nil
	}
	return err
}
