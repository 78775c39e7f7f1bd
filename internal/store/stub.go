package store

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
)

// addStub adds a segment that a trim has scanned to the job's past, as a stub. It fails if the file cannot be overwritten,
// as on a volume that copies on write.
func (job *trimJob) addStub(s *Store, v *trimTarget, found *scanResult, chains cut.Cut, grants past.Grants) error {
	g := &v.summary
	t := past.Stub{Number: g.Number, Under: g.Start.Top + 1, End: g.End, Heads: v.heads, Runs: appendRuns(nil, g, found, g.Records), Chains: chains}
	t.IDs, t.Watermark = past.Highest(grants.List(found.table), past.MaxLoose)
	f := t.File()
	if err := tryOverwrite(s.fs, s.name(g.Number, logfile.LogSuffix), int64(len(f.Content))); err != nil {
		return err
	}
	job.past.AddStub(&t)
	job.stubs = append(job.stubs, f)
	return nil
}

// tryOverwrite writes a file's first bytes again as they are, and zeros where it is shorter.
func tryOverwrite(fsys disk.FS, name string, size int64) error {
	file, err := fsys.Open(name)
	if err != nil {
		return err
	}
	defer framed.Release(file)
	if lacking := size - file.Size(); lacking > 0 {
		if err := file.Append(make([]byte, lacking), nil); err != nil {
			return err
		}
	}
	if err := (&framed.Tail{File: file}).WriteAgain(framed.Extent{Length: uint32(size)}); err != nil {
		return err
	}
	return file.Sync()
}

// writeStub puts a stub in the place of its segment's files. It can be repeated after a failure, on any goroutine.
func (s *Store) writeStub(f past.StubFile) error {
	name := s.name(f.Number, past.StubSuffix)
	if err := s.fs.Rename(s.name(f.Number, logfile.LogSuffix), name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	file, err := s.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return framed.ReplaceFile(s.fs, name, func(file disk.File) error { return file.Append(f.Content, nil) })
	} else if err != nil {
		return err
	}
	defer framed.Release(file)
	return disk.InTurn([]disk.SyncFunc{
		func() error { _, err := file.WriteAt(f.Content, 0); return err },
		file.Sync,
		func() error { return file.Truncate(int64(len(f.Content))) },
		file.Sync,
		func() error { return framed.Remove(s.fs, s.name(f.Number, logfile.IndexSuffix)) },
	})
}

// stubJob is the part of a commit that writes stubs. Until they are all written, nothing else may say that their
// segments are gone, so sealing and trimming wait.
type stubJob struct {
	files []past.StubFile
	done  int
	err   error
}

func (job *stubJob) run(s *Store) {
	for ; job.done < len(job.files); job.done++ {
		if job.err = s.writeStub(job.files[job.done]); job.err != nil {
			return
		}
	}
}

func (s *Store) finishStubs(job stubJob) {
	s.retention.unwritten = s.retention.unwritten[job.done:]
	if s.failed(job.err) == nil && job.done > 0 {
		s.maintenanceDue = true
	}
}

// readStubs returns the stubs in a folder. Those that were not written get their old names back, in names too.
func (s *Store) readStubs(names []string) (all []past.Stub, _ error) {
	for i, name := range names {
		number, numbered := segmentNumber(name)
		if !numbered || path.Ext(name) != past.StubSuffix {
			continue
		}
		data, err := smallfile.Peek(s.fs, s.path(name))
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if t, ok := past.ParseStub(number, data); ok {
			all = append(all, t)
			continue
		}
		names[i] = path.Base(s.name(number, logfile.LogSuffix))
		if err := s.fs.Rename(s.path(name), s.path(names[i])); err != nil {
			return nil, err
		}
	}
	slices.Sort(names)
	return all, nil
}

// adoptStubs takes those from first on into the past, and returns where the log then starts.
func (s *Store) adoptStubs(all []past.Stub, first logfile.Origin) logfile.Origin {
	for i := range all {
		t := &all[i]
		if t.Number < first.Number {
			continue
		}
		if t.Number > first.Number {
			s.past.Lose(t.Under)
		}
		s.past.AddStub(t)
		first = logfile.Origin{Number: t.Number + 1, Start: t.End}
		// A kill may have left the last one unsynced, or with the end of its log.
		s.retention.unwritten, s.maintenanceDue = []past.StubFile{t.File()}, true
	}
	return first
}
