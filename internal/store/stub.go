package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path"
	"slices"

	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
)

// Freeing the reserve need not give room: ext4 keeps the last blocks for root, and another program may take them at once.
// Then a segment is trimmed in place. What a trim records of it is written over its own log, which is larger. That file,
// the stub, stands in for a ledger and the floor file until the next ordinary trim takes it into them.
//
//  1. A commit reads the segment, and sees that its file can be overwritten. Finish takes the segment out of the store.
//  2. The next commit renames the log, durably, and then overwrites and cuts it. That makes the change.
//
// Open gives a stub that was not written its old name back. If a power loss has torn the write, the log is then damaged.
const (
	stubSuffix = ".stub"
	// maxLoose bounds the IDs of the stubs, which stay in memory. It is what the ledgers keep at least.
	maxLoose = minLedgerBytes / pageSize * (pageRoom / idSize)
)

// stub is the record of one trimmed segment.
type stub struct {
	number uint64
	// under is above all that was trimmed before it, and horizon above the IDs that it leaves out.
	under, horizon uint64
	end            state
	// heads are those at its end, unless the manifest has later ones.
	heads  []wire.ID
	runs   []run
	chains cut.Cut
	ids    []trimmedID
}

func (t *stub) append(b []byte) []byte {
	b = t.end.append(binary.AppendUvarint(binary.AppendUvarint(b, t.under), t.horizon))
	b = binary.AppendUvarint(wire.AppendIDs(b, t.heads), uint64(len(t.runs)))
	b = t.chains.Append(appendRunsFile(b, t.runs))
	for i := range t.ids {
		v := &t.ids[i]
		if b = append(wire.AppendID(b, v.id), boolByte(isPost(&v.post))); isPost(&v.post) {
			b = append(b, v.post[:]...)
		}
	}
	return b
}

func parseStub(number uint64, data []byte) (stub, bool) {
	r := wire.NewReader(data)
	t := stub{number: number, under: r.Uvarint(), horizon: r.Uvarint(), end: readState(&r)}
	t.heads = r.IDs(nil, r.Len())
	for range r.Count(segmentRecords) {
		t.runs = append(t.runs, readRun(&r))
	}
	for t.chains = cut.Read(&r); r.Len() > 0; {
		v := trimmedID{id: r.ID()}
		if r.Count(1) == 1 {
			r.Fill(v.post[:])
		}
		t.ids = append(t.ids, v)
	}
	return t, r.Err() == nil
}

// stubs is what a store's stubs add to its past, besides their cuts.
type stubs struct {
	numbers []uint64
	runs    []run
	// loose holds the highest of their IDs, in ascending order.
	loose []trimmedID
	// heads are those of the last.
	heads []wire.ID
}

// addStub takes in a stub. It shares nothing that it changes with the past that p was copied from.
func (p *past) addStub(t *stub) {
	all := &p.stubs
	all.numbers, all.runs, all.heads = append(slices.Clip(all.numbers), t.number), slices.Concat(all.runs, t.runs), t.heads
	var horizon uint64
	all.loose, horizon = highest(slices.Concat(all.loose, t.ids), maxLoose)
	p.floor, p.horizon = max(p.floor, t.end.top+1), max(p.horizon, t.horizon, horizon)
	p.merge(t.chains)
}

// stubFile is a stub that a commit has yet to write.
type stubFile struct {
	number  uint64
	content []byte
}

func (t *stub) file() stubFile { return stubFile{t.number, appendCopy(nil, t.append(nil))} }

// addStub adds a segment that a trim has scanned to the job's past, as a stub. It fails if the file cannot be overwritten,
// as on a volume that copies on write.
func (job *trimJob) addStub(s *Store, v *trimTarget, found *scanResult, chains cut.Cut) error {
	g := &v.summary
	t := stub{number: g.number, under: g.start.top + 1, end: g.end, heads: v.heads, runs: appendRuns(nil, g, found, g.records), chains: chains}
	t.ids, t.horizon = highest(found.table.appendIDs(nil), maxLoose)
	f := t.file()
	if err := tryOverwrite(s.fs, s.name(g.number, logSuffix), int64(len(f.content))); err != nil {
		return err
	}
	job.past.addStub(&t)
	job.stubs = append(job.stubs, f)
	return nil
}

// tryOverwrite writes a file's first bytes again as they are, and zeros where it is shorter.
func tryOverwrite(fsys disk.FS, name string, size int64) error {
	file, err := fsys.Open(name)
	if err != nil {
		return err
	}
	defer release(file)
	if lacking := size - file.Size(); lacking > 0 {
		if err := file.Append(make([]byte, lacking), nil); err != nil {
			return err
		}
	}
	if err := (&tail{file: file}).writeAgain(extent{length: uint32(size)}); err != nil {
		return err
	}
	return file.Sync()
}

// writeStub puts a stub in the place of its segment's files. It can be repeated after a failure, on any goroutine.
func (s *Store) writeStub(f stubFile) error {
	name := s.name(f.number, stubSuffix)
	if err := s.fs.Rename(s.name(f.number, logSuffix), name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	file, err := s.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return replaceFile(s.fs, name, func(file disk.File) error { return file.Append(f.content, nil) })
	} else if err != nil {
		return err
	}
	defer release(file)
	return disk.InTurn([]disk.SyncFunc{
		func() error { _, err := file.WriteAt(f.content, 0); return err },
		file.Sync,
		func() error { return file.Truncate(int64(len(f.content))) },
		file.Sync,
		func() error { return remove(s.fs, s.name(f.number, indexSuffix)) },
	})
}

// stubJob is the part of a commit that writes stubs. Until they are all written, nothing else may say that their
// segments are gone, so sealing and trimming wait.
type stubJob struct {
	files []stubFile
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
func (s *Store) readStubs(names []string) (all []stub, _ error) {
	for i, name := range names {
		number, numbered := segmentNumber(name)
		if !numbered || path.Ext(name) != stubSuffix {
			continue
		}
		data, err := PeekFile(s.fs, s.path(name))
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if t, ok := parseStub(number, data); ok {
			all = append(all, t)
			continue
		}
		names[i] = path.Base(s.name(number, logSuffix))
		if err := s.fs.Rename(s.path(name), s.path(names[i])); err != nil {
			return nil, err
		}
	}
	slices.Sort(names)
	return all, nil
}

// adoptStubs takes those from first on into the past, and returns where the log then starts.
func (s *Store) adoptStubs(all []stub, first origin) origin {
	for i := range all {
		t := &all[i]
		if t.number < first.number {
			continue
		}
		if t.number > first.number {
			s.past.lose(t.under)
		}
		s.past.addStub(t)
		first = origin{t.number + 1, t.end}
		// A kill may have left the last one unsynced, or with the end of its log.
		s.retention.unwritten, s.maintenanceDue = []stubFile{t.file()}, true
	}
	return first
}
