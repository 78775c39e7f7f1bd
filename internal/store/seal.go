package store

import (
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/store/disk"
)

// sealing is the part of a commit that writes indexes and the manifest. It covers only segments that an
// earlier commit made durable, so its failure loses nothing, and the next commit tries again.
type sealing struct {
	indexes []indexJob
	// manifest, unless nil, lists the segments through that number.
	manifest []byte
	through  uint64
	// clock, unless nil, is the new content of the clock's file.
	clock []byte
	err   error
	// chainsLag, unless nil, holds the sealed segments for updateChains, and afterwards those that it has left.
	chainsLag []summary
}

type indexJob struct {
	segment *segment
	summary summary
	table   *table
}

// planSealing returns nil if there is nothing to seal.
func (s *Store) planSealing() *sealing {
	closed := s.rank(s.durable.number)
	if closed == s.sealed && !s.indexDue && !s.manifestDue && !s.clock.due && s.chainsLag < chainsStep {
		return nil
	}
	plan := new(sealing)
	if s.chainsLag >= chainsStep {
		plan.chainsLag = s.summaries(s.sealed)
	}
	for _, g := range s.segments[:closed] {
		// A segment with opaque records keeps its table: an index could not list their messages.
		if g.table != nil && len(g.table.opaque) == 0 {
			plan.indexes = append(plan.indexes, indexJob{g, g.summary, g.table})
		}
	}
	if s.clock.due {
		plan.clock = binary.AppendVarint(nil, s.clock.behind)
	}
	if closed > s.sealed || s.manifestDue && closed > 0 {
		last := s.segments[closed-1]
		plan.manifest, plan.through = encodeManifest(s.segments[:closed], last.heads), last.number
	}
	s.indexDue, s.manifestDue, s.clock.due = false, false, false
	return plan
}

func (p *sealing) run(s *Store) {
	if p == nil {
		return
	}
	for i := range p.indexes {
		job := &p.indexes[i]
		p.err = writeSynced(s.fs, s.name(job.summary.number, indexSuffix), func(file disk.File) error { return writeIndex(file, &job.summary, job.table) })
		if p.err != nil {
			return
		}
	}
	if p.manifest != nil {
		p.err = WriteFile(s.fs, s.path(manifestName), p.manifest)
	}
	if p.err == nil && p.clock != nil {
		p.err = WriteFile(s.fs, s.path(clockName), p.clock)
	}
	if p.err == nil && p.chainsLag != nil {
		if p.chainsLag, p.err = s.updateChains(p.chainsLag); p.chainsLag == nil {
			p.chainsLag = []summary{}
		}
	}
}

// sealAgain leaves what a commit has failed to write to the next.
func (s *Store) sealAgain(p *sealing) {
	s.indexDue, s.manifestDue, s.clock.due = true, s.manifestDue || p.manifest != nil, s.clock.due || p.clock != nil
}

func (s *Store) finishSealing(p *sealing) {
	if p == nil {
		return
	}
	if s.failed(p.err) != nil {
		s.sealAgain(p)
		return
	}
	if p.chainsLag != nil {
		s.noteChainsLag(p.chainsLag)
	}
	for _, job := range p.indexes {
		job.segment.table = nil
	}
	if i := slices.IndexFunc(s.segments, func(g *segment) bool { return g.number == p.through }); i >= 0 {
		for ; s.sealed <= i; s.sealed++ {
			if s.sealed > 0 {
				s.segments[s.sealed-1].heads = nil
			}
			s.chainsLag += s.segments[s.sealed].size
		}
		s.maintenanceDue = s.maintenanceDue || s.chainsLag >= chainsStep
		s.cachedCut = cachedCut{}
		s.noteThrough()
	}
}
