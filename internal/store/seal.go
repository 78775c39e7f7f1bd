package store

import (
	"slices"

	"kestrel.example/skein/internal/store/age"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/smallfile"
)

// sealing is the part of a commit that writes indexes and the manifest. It covers only segments that an
// earlier commit made durable, so its failure loses nothing, and the next commit tries again.
//
// Sealing a segment takes four syncs: the index, the manifest, the folder and the table of chains. Sends and
// reads must not wait for them all, so each is one step, which a commit runs beside its own syncs.
type sealing struct {
	indexes []indexJob
	// manifest, unless nil, lists the segments through that number.
	manifest []byte
	through  uint64
	// names is true if the folder is synced. Only then can no power loss take those segments out of the manifest.
	names bool
	// clock, unless nil, is the new content of the clock's file.
	clock []byte
	// chainsLag, unless nil, holds the sealed segments for updateChains, and afterwards those that it has left.
	chainsLag []logfile.Summary
	// step is true if the plan is a single step. Otherwise it follows the commit's syncs.
	step bool
	err  error
}

type indexJob struct {
	segment *segment
	summary logfile.Summary
	table   *logfile.Table
}

// planSealing returns nil if there is nothing to seal, or the next step must wait for room in a commit.
func (s *Store) planSealing(room bool) *sealing {
	closed := s.rank(s.durable.Number)
	if s.indexDue || s.manifestDue || s.clock.Due || closed > s.sealed+1 {
		return s.planWholeSealing(closed)
	}
	if !room || closed == s.sealed && s.chainsLag < chainsStep {
		return nil
	}
	plan := &sealing{step: true}
	switch g := s.segments[s.sealed]; {
	case closed == s.sealed:
		plan.chainsLag = s.summaries(s.sealed)
	case g.needsIndex():
		plan.indexes = []indexJob{{g, g.Summary, g.table}}
	case g.Number != s.inManifest:
		plan.manifest, plan.through = encodeManifest(s.segments[:closed], g.heads), g.Number
	default:
		plan.names, plan.through = true, g.Number
	}
	return plan
}

// planWholeSealing is for segments that have changed, or that close faster than steps can seal them.
func (s *Store) planWholeSealing(closed int) *sealing {
	plan := new(sealing)
	if s.chainsLag >= chainsStep {
		plan.chainsLag = s.summaries(s.sealed)
	}
	for _, g := range s.segments[:closed] {
		if g.needsIndex() {
			plan.indexes = append(plan.indexes, indexJob{g, g.Summary, g.table})
		}
	}
	if s.clock.Due {
		plan.clock = s.clock.Append(nil)
	}
	if closed > s.sealed || s.manifestDue && closed > 0 {
		last := s.segments[closed-1]
		plan.manifest, plan.through, plan.names = encodeManifest(s.segments[:closed], last.heads), last.Number, true
	}
	s.indexDue, s.manifestDue, s.clock.Due = false, false, false
	return plan
}

// sealingDue reports whether a step of sealing is left.
func (s *Store) sealingDue() bool {
	return s.rank(s.durable.Number) > s.sealed || s.chainsLag >= chainsStep
}

// needsIndex is false while damage hides some of g's IDs or posts. It then keeps its table: an index could not list them.
func (g *segment) needsIndex() bool {
	return g.table != nil && len(g.table.Opaque) == 0 && len(g.table.Hinted) == 0
}

func (p *sealing) run(s *Store) (err error) {
	for i := range p.indexes {
		job := &p.indexes[i]
		err = framed.WriteSynced(s.fs, s.name(job.summary.Number, logfile.IndexSuffix), func(file disk.File) error { return logfile.WriteIndex(file, &job.summary, job.table) })
		if err != nil {
			return err
		}
	}
	if p.manifest != nil {
		err = framed.StageFile(s.fs, s.path(manifestName), smallfile.SmallWriter(p.manifest))
	}
	if err == nil && p.names {
		err = s.fs.SyncDir(s.dir)
	}
	if err == nil && p.clock != nil {
		err = smallfile.Write(s.fs, s.path(age.FileName), p.clock)
	}
	if err == nil && p.chainsLag != nil {
		if p.chainsLag, err = s.updateChains(p.chainsLag); p.chainsLag == nil {
			p.chainsLag = []logfile.Summary{}
		}
	}
	return err
}

// sealAgain leaves what a commit has failed to write to the next.
func (s *Store) sealAgain(p *sealing) {
	s.indexDue, s.manifestDue, s.clock.Due = true, s.manifestDue || p.manifest != nil, s.clock.Due || p.clock != nil
}

func (s *Store) finishSealing(p *sealing) {
	if p != nil && s.failed(p.err) != nil {
		s.sealAgain(p)
		return
	}
	if p != nil {
		s.noteSealed(p)
	}
	s.maintenanceDue = s.maintenanceDue || s.sealingDue()
}

func (s *Store) noteSealed(p *sealing) {
	if p.chainsLag != nil {
		s.noteChainsLag(p.chainsLag)
	}
	for _, job := range p.indexes {
		job.segment.table = nil
	}
	if s.inManifest = max(s.inManifest, p.through); p.manifest != nil {
		s.manifest = p.manifest
	}
	if i := slices.IndexFunc(s.segments, func(g *segment) bool { return g.Number == p.through }); i >= 0 && p.names {
		for ; s.sealed <= i; s.sealed++ {
			if s.sealed > 0 {
				s.segments[s.sealed-1].heads = nil
			}
			s.chainsLag += s.segments[s.sealed].Size
		}
		s.cachedCut = cachedCut{}
		s.noteThrough()
	}
}
