package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"kestrel.example/skein/internal/store/age"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
)

// A start reads the small files, and after that only a backup does. Memory has all that they say, so a backup takes from
// there one that the disk will not give. That is a Fault until a commit has written the file anew.

// smallFiles gives, for each small file that a backup copies, its data as the last commit left it, or nil if it has none.
var smallFiles = map[string]func(*Store) []byte{
	manifestName:                              func(s *Store) []byte { return s.manifest },
	past.FloorName:                            (*Store).floorData,
	past.FloorName + smallfile.TwinSuffix:     (*Store).floorData,
	past.ForgottenName:                        (*Store).forgottenData,
	past.ForgottenName + smallfile.TwinSuffix: (*Store).forgottenData,
	past.RunsName:                             func(s *Store) []byte { return past.AppendRunsFile(nil, s.past.Runs) },
	past.SkipStateName:                        (*Store).skipStateData,
	past.SkipStateName + smallfile.TwinSuffix: (*Store).skipStateData,
	past.PassedName:                           func(s *Store) []byte { v := s.skipMarkers.Stored(); return v.AppendFormat2(nil) },
	past.BorrowedName:                         func(s *Store) []byte { v := s.skipMarkers.Stored(); return v.Borrowed.Append(nil) },
	past.SkippedName:                          func(s *Store) []byte { return past.CutData(s.skipMarkers.Stored().SkippedCut) },
	past.StartName:                            func(s *Store) []byte { return past.CutData(s.skipMarkers.Stored().StartCut) },
	past.OvertakersName:                       func(s *Store) []byte { return s.overtakers.Data() },
	age.FileName:                              func(s *Store) []byte { return s.clock.Append(nil) },
}

func isSmallFile(name string) bool { return smallFiles[name] != nil }

func (s *Store) floorData() []byte     { return s.past.Append(nil, s.past.First) }
func (s *Store) forgottenData() []byte { return s.past.Forgotten.Append(nil) }

func (s *Store) skipStateData() []byte {
	v := s.skipMarkers.Stored()
	return v.Append(nil)
}

// unreadFiles is the small files whose reads have failed, and the error of the first.
type unreadFiles struct {
	names []string
	err   error
}

// smallImages returns the image of a small file, or none if it has no data. No commit may be running.
func (s *Store) smallImages(name string) []Image {
	m, err := ImageOf(s.fs, s.path(name))
	if err == nil {
		return []Image{m}
	}
	if u := &s.unreadFiles; !slices.Contains(u.names, name) {
		if u.names, s.maintenanceDue = append(u.names, name), true; u.err == nil {
			u.err = fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
	}
	if data := smallFiles[name](s); data != nil {
		return []Image{SmallImage(s.path(name), data)}
	}
	return nil
}

// renewJob is the part of a commit that writes those files anew. It precedes the others, which may write later data.
type renewJob struct {
	files map[string][]byte
	err   error
}

func (s *Store) planRenewal() (job renewJob) {
	if s.fault != nil && !s.probeDue { // a failing disk is left to the probe's commits
		return job
	}
	for _, name := range s.unreadFiles.names {
		if job.files == nil {
			job.files = map[string][]byte{}
		}
		job.files[name] = smallFiles[name](s)
	}
	return job
}

func (job *renewJob) run(s *Store) {
	for _, name := range slices.Sorted(maps.Keys(job.files)) {
		job.err = errors.Join(job.err, smallfile.Replace(s.fs, s.path(name), job.files[name]))
	}
}

func (s *Store) finishRenewal(job renewJob) {
	if s.failed(job.err) == nil && len(job.files) == len(s.unreadFiles.names) {
		s.unreadFiles = unreadFiles{}
	}
}
