package store

import (
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

var modelSeeds = flag.Int("seeds", 200, "how many seeds TestAgainstTwin runs")

// TestAgainstTwin drives a store and its twin with random calls, while the disk fills, rots, fails and
// loses power between any two of its operations.
func TestAgainstTwin(t *testing.T) {
	for seed := range long.Seeds(*modelSeeds) {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, rng: seeded(uint64(seed)), disk: memdisk.New(), keys: map[string]*wire.Bundle{}}
			m.trims, m.failOneIn = seed%3 == 0, []int{0, 200, 20, 8}[seed%4]
			m.rots = seed%3 == 1
			m.run()
		})
	}
}

// The same, where a sync that fails leaves its bytes readable but unwritten.
func TestAgainstTwinWithDroppedWrites(t *testing.T) {
	for seed := range long.Seeds(*modelSeeds) {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, rng: seeded(uint64(seed)), disk: memdisk.New(), keys: map[string]*wire.Bundle{}}
			m.trims, m.failOneIn, m.drops = seed%2 == 0, 20, true
			m.run()
		})
	}
}

// The same, where most messages are keyed, and many are retries.
func TestRepeatsAgainstTwin(t *testing.T) {
	for seed := range long.Seeds(*modelSeeds) {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, rng: seeded(uint64(seed)), disk: memdisk.New(), keys: map[string]*wire.Bundle{}}
			m.trims, m.rots, m.failOneIn, m.retries = seed%3 == 0, seed%3 == 1, []int{0, 200, 20, 8}[seed%4], true
			m.run()
		})
	}
}

// The same, with the index of posts merging all the time.
func TestIndexedRepeatsAgainstTwin(t *testing.T) {
	for seed := range long.Seeds(*modelSeeds) {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, rng: seeded(uint64(seed)), disk: memdisk.New(), keys: map[string]*wire.Bundle{}, indexes: true}
			m.trims, m.rots, m.failOneIn, m.retries = seed%3 == 0, seed%3 == 1, []int{0, 200, 20, 8}[seed%4], true
			m.run()
		})
	}
}

// The same, where a full disk gives no room however much is freed, but takes overwrites.
func TestTrimmingInPlaceAgainstTwin(t *testing.T) {
	for seed := range long.Seeds(*modelSeeds) {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, rng: seeded(uint64(seed)), disk: memdisk.New(), keys: map[string]*wire.Bundle{}}
			m.trims, m.failOneIn, m.retries, m.cramped = true, []int{0, 200, 30}[seed%3], true, new(bool)
			m.run()
		})
	}
}

func (m *model) run() {
	m.reopen()
	for range 250 {
		m.step()
	}
	m.crash(m.disk, true)
}

var errInjected = errors.New("injected failure")

type model struct {
	t              *testing.T
	rng            *rand.Rand
	disk           *memdisk.Disk
	store          *Store
	author         author
	trims, rots    bool
	drops, retries bool
	failOneIn      int
	// indexes has every sealed segment added to the index of posts at once.
	indexes bool
	// previewed, unless nil, holds the IDs that saved messages cite without the log having them.
	previewed map[wire.ID]bool

	// cramped, unless nil, says whether the disk gives no room.
	cramped *bool

	twin      twin
	forgotten [][]twinRecord // logs that a failed commit cut back, which a crash may yet bring back
	positions []Position     // all that were ever shown to the app
	messages  []*wire.Bundle // all that were made, delivered or not

	saved     []*wire.Bundle // the outbox
	accepted  int            // how many of them are durable
	keys      map[string]*wire.Bundle
	everSaved []wire.ID

	commit                     *Commit
	commitRecords, commitSaves int
	// merging is the step of a merge that runs beside the commits, or nil.
	merging *IndexStep
	// mended holds the records that no commit has synced since their mending. The running one covers commitMended of them.
	mended       []twinRecord
	commitMended int

	// fuse counts down the disk operations until the next crash. wreck is the disk as it was then.
	fuse    int
	wreck   *memdisk.Disk
	calm    bool // no faults, while checking
	maySync bool
}

func (m *model) hook(op memdisk.Op, name string) error {
	if (op == memdisk.OpSync || op == memdisk.OpSyncDir) && !m.maySync {
		m.t.Fatalf("%s was synced outside Open and Run", name)
	}
	if m.calm {
		return nil
	}
	if m.fuse--; m.fuse == 0 {
		m.wreck = m.disk.Clone()
	}
	if m.wreck != nil || m.failOneIn > 0 && m.rng.IntN(m.failOneIn) == 0 {
		if m.drops && op == memdisk.OpSync {
			m.disk.DropWrites(name)
			if m.fuse > 0 && m.wreck == nil && m.rng.IntN(2) == 0 { // before the store can cut the bytes off
				m.wreck = m.disk.Clone()
			}
		}
		return errInjected
	}
	return nil
}

func (m *model) step() {
	switch n := m.rng.IntN(100); {
	case n < 45:
		m.append()
	case n < 55:
		m.save()
	case n < 62:
		m.confirm()
	case n < 88:
		m.stepCommit()
	case n < 90 && m.cramped != nil:
		m.cramp()
	case n < 90:
		m.disk.SetFull(m.rng.IntN(3) == 0)
	case n < 95 && m.trims:
		m.trim()
	case n < 95 && m.rots:
		m.rot()
	case n >= 95:
		m.check()
	}
	if m.wreck != nil {
		m.crash(m.wreck, m.rng.IntN(3) > 0)
	}
}

// deps returns some delivered IDs: mostly the heads, and sometimes old bundles or messages.
func (m *model) deps() (ids []wire.ID) {
	if m.rng.IntN(4) > 0 {
		heads := m.store.Heads()
		return slices.Clone(heads[max(0, len(heads)-8):])
	}
	for range min(len(m.twin.records), 1+m.rng.IntN(2)) {
		r := m.twin.records[m.rng.IntN(len(m.twin.records))]
		ids = append(ids, append([]wire.ID{r.bundle.ID}, r.entries...)[m.rng.IntN(1+len(r.entries))])
	}
	return ids
}

// message returns a message whose deps are delivered: a new one, or one that may be delivered itself.
func (m *model) message() *wire.Bundle {
	if len(m.messages) > 0 && m.rng.IntN(4) == 0 {
		old := m.messages[max(m.rng.IntN(len(m.messages)), len(m.messages)-1-m.rng.IntN(40))]
		if !slices.ContainsFunc(old.Cites, func(id wire.ID) bool { return !m.twin.has(id) }) {
			return old
		}
	}
	if m.retries && m.rng.IntN(5) > 0 {
		m.messages = append(m.messages, m.author.try(m.rng.IntN(200), m.deps()...))
	} else {
		m.messages = append(m.messages, m.author.solo(m.rng.IntN(300), m.deps()...))
	}
	return m.messages[len(m.messages)-1]
}

func (m *model) append() {
	b := m.message()
	if m.rng.IntN(2) == 0 {
		solos := []*wire.Bundle{b}[:m.rng.IntN(2)]
		for range m.rng.IntN(4) {
			solos = append(solos, m.message())
		}
		b = pack(m.deps(), solos...)
	}
	switch err := m.store.Append(b); {
	case m.twin.has(b.ID):
		if err == nil {
			m.t.Fatalf("appended %v twice", b.ID)
		}
	case err == nil:
		m.twin.append(b)
	case errors.Is(err, ErrDelivered):
		m.t.Fatalf("%v is not delivered", b.ID)
	}
}

func (m *model) save() {
	b, key := m.author.solo(m.rng.IntN(20_000), m.withPreviewed(m.deps())...), ""
	if m.rng.IntN(2) == 0 {
		key = b.ID.String()
	}
	m.everSaved = append(m.everSaved, b.ID)
	if m.store.Save(b, key) == nil {
		m.saved = append(m.saved, b)
		if key != "" {
			m.keys[key] = b
		}
	}
}

func (m *model) confirm() {
	if m.accepted > 0 {
		i := m.rng.IntN(m.accepted)
		m.store.Confirm(m.saved[i].ID)
		m.saved, m.accepted, m.commitSaves = slices.Delete(m.saved, i, i+1), m.accepted-1, m.commitSaves-1
	}
}

// stepMerge may end the step that is running.
func (m *model) stepMerge() {
	if m.merging == nil || m.rng.IntN(4) == 0 {
		return
	}
	m.maySync = true
	m.merging.Run()
	if m.maySync = false; m.wreck == nil {
		m.store.FinishIndexing(m.merging)
		m.merging = nil
	}
}

func (m *model) stepCommit() {
	if m.stepMerge(); m.wreck != nil {
		return
	}
	if m.commit == nil {
		if m.store.Dirty() {
			m.commit, m.commitRecords, m.commitSaves = m.store.Begin(), len(m.twin.records), len(m.saved)
			m.commitMended = len(m.mended)
		} else if m.twin.durable < len(m.twin.records) || len(m.mended) > 0 || m.accepted < len(m.saved) {
			m.t.Fatal("the store is not dirty, but holds what is not durable")
		}
		return
	}
	c := m.commit
	m.maySync = true
	err := c.Run()
	m.maySync = false
	if m.wreck != nil {
		return
	}
	for range m.rng.IntN(2) { // the sync does not cover these
		m.append()
		m.save()
	}
	m.store.Finish(c, err)
	if m.merging == nil {
		m.merging = m.store.BeginIndexing()
	}
	m.mended = m.mended[m.commitMended:]
	m.noteFloor()
	if m.commit = nil; err == nil {
		m.twin.durable, m.accepted = m.commitRecords, m.commitSaves
		m.checkPowerLoss()
		return
	}
	m.forgotten = append(m.forgotten, slices.Clone(m.twin.records))
	m.twin.records = m.twin.records[:m.twin.durable]
	m.forgetUnaccepted()
}

func (m *model) forgetUnaccepted() {
	for _, b := range m.saved[m.accepted:] {
		delete(m.keys, b.ID.String())
	}
	m.saved = m.saved[:m.accepted]
}

func (m *model) trim() {
	if m.rng.IntN(10) == 0 {
		b := m.author.solo(1, m.deps()...)
		if m.skip(b.ID) {
			m.messages, m.twin.passed = append(m.messages, b), append(m.twin.passed, b.ID)
		}
	} else {
		size := m.store.segmentBytes
		_ = m.store.Retain(Limits{Bytes: 5000 + m.rng.Int64N(30_000), UpTo: m.store.End().Index})
		m.store.segmentBytes = size
	}
	m.noteFloor()
}

// cramp takes all room away for some commits, under a limit that the log is over.
func (m *model) cramp() {
	*m.cramped = true
	for range m.rng.IntN(25) {
		if m.rng.IntN(4) == 0 {
			_ = m.store.Retain(Limits{Bytes: 1000, UpTo: m.store.End().Index})
		}
		m.store.Probe()
		if m.stepCommit(); m.wreck != nil {
			break
		}
	}
	*m.cramped = false
}

// skip gives an ID up in a commit of its own, and reports whether that has worked.
func (m *model) skip(id wire.ID) bool {
	if m.commit != nil {
		return false
	}
	m.store.AddSkipMarker(SkipMarker{Gaps: []wire.ID{id}})
	for m.stepCommit(); m.commit != nil && m.wreck == nil; {
		m.stepCommit()
	}
	_, durable := m.store.NextSkipMarker()
	if durable {
		m.store.ApplySkipMarker()
	}
	return durable
}

// rot spoils a byte of a sealed segment's index, or of one of its bundles.
func (m *model) rot() {
	s := m.store
	if s.sealed == 0 {
		return
	}
	g := s.segments[m.rng.IntN(s.sealed)]
	if p, err := s.place(g, m.rng.IntN(g.Records)); err == nil && m.rng.IntN(2) == 0 {
		must(m.t, m.disk.Corrupt(s.name(g.Number, logfile.LogSuffix), int64(p.Body.Offset+m.rng.Uint32N(p.Body.Length))))
	} else {
		_ = m.disk.Corrupt(s.name(g.Number, logfile.IndexSuffix), m.rng.Int64N(3*paged.PageSize)) // it may have none
	}
	s.dropReadCache()
}

func (m *model) noteFloor() {
	if m.store.Floor() < m.twin.floor || m.store.First().Index < m.twin.trimmed || !m.trims && m.store.Floor() > 0 {
		m.t.Fatalf("the floor went from %d to %d", m.twin.floor, m.store.Floor())
	}
	for _, id := range m.twin.passed {
		if !m.store.GivenUp(id) {
			m.t.Fatalf("%v is no longer given up", id)
		}
	}
	m.twin.floor, m.twin.trimmed = m.store.Floor(), m.store.First().Index
}

// reopen opens the store, again and again if the disk fails. Power may go meanwhile.
func (m *model) reopen() {
	m.commit, m.merging, m.wreck, m.mended, m.fuse = nil, nil, nil, nil, -1
	m.disk.SetHook(m.hook)
	m.maySync = true
	defer func() { m.maySync = false }()
	for try := 0; ; try++ {
		m.calm = try > 5
		fsys, options := disk.FS(m.disk), Options{Channel: testChannel, Salt: m.rng.Uint64()}
		if m.cramped != nil {
			fsys, options.Reserve = noGrowth{m.disk, m.cramped}, noReserve{}
		}
		s, err := Open(fsys, testDir, options)
		if err == nil {
			m.store, m.fuse, m.calm = s, 1+m.rng.IntN(200), false
			s.segmentBytes, s.minGarbage = 500+m.rng.Int64N(8000), testGarbage
			if m.indexes {
				s.posts.duePosts = 1
			}
			if m.trims && m.rng.IntN(2) == 0 { // so that the front of a segment is trimmed
				s.segmentBytes = logfile.SegmentBytes
			}
			return
		}
		if !errors.Is(err, errInjected) {
			m.t.Fatal(err)
		}
		if m.rng.IntN(2) == 0 {
			m.disk.PowerLoss(m.rng)
		}
	}
}

func (m *model) crash(wreck *memdisk.Disk, powerLoss bool) {
	if m.disk = wreck; powerLoss {
		wreck.PowerLoss(m.rng)
	}
	wreck.SetFull(m.rng.IntN(5) == 0 && !m.drops) // a full disk cannot take dropped bytes again
	m.reopen()
	if m.calm = true; m.cramped != nil { // segments come back if their stubs were not written
		m.twin.floor, m.twin.trimmed = 0, 0
	}
	m.noteFloor()
	m.adoptLog()
	m.adoptOutbox()
	m.check()
	wreck.SetFull(false)
}

// adoptLog finds which of the logs that the store once had it has come back with.
func (m *model) adoptLog() {
	for _, records := range append([][]twinRecord{m.twin.records}, m.forgotten...) {
		for count := m.twin.durable; count <= len(records); count++ {
			entries := 0
			for _, r := range records[:count] {
				entries += len(r.entries)
			}
			if uint64(entries) == m.store.End().Index && slices.Equal(headsOf(records[:count]), m.store.Heads()) {
				m.twin.records, m.twin.durable, m.forgotten = records[:count], count, nil
				return
			}
		}
	}
	m.t.Fatalf("came back with %d entries and heads %v, which no log after the last commit had", m.store.End().Index, m.store.Heads())
}

func (m *model) adoptOutbox() {
	m.forgetUnaccepted()
	found := idsOf(m.store.Outbox())
	kept := slices.DeleteFunc(slices.Clone(found), func(id wire.ID) bool { return !slices.Contains(idsOf(m.saved), id) })
	same(m.t, "accepted messages", kept, idsOf(m.saved))
	for _, b := range m.store.Outbox() {
		if !slices.Contains(m.everSaved, b.ID) || slices.ContainsFunc(b.Cites, func(id wire.ID) bool { return !m.twin.has(id) && !m.previewed[id] }) {
			m.t.Fatalf("%v was never saved, or has outlived what it cites", b.ID)
		}
	}
	m.saved, m.accepted = slices.Clone(m.store.Outbox()), len(found)
}
