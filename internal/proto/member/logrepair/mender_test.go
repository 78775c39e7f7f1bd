package logrepair_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/member/logrepair"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
)

type member struct {
	*holdingstest.Member
	needed []wire.ID
	mended int
}

func (m *member) ReviewIn(time.Duration)    {}
func (m *member) Need(id wire.ID)           { m.needed = append(m.needed, id) }
func (m *member) WatchGaps()                {}
func (m *member) KeepOwn(b *wire.Bundle)    { m.Take(b) }
func (m *member) RetryLaterIf(err error)    { m.Check(err) }
func (m *member) Mended()                   { m.mended++ }
func (m *member) IsFormerHead(wire.ID) bool { return false }

func (m *member) mender() *logrepair.Mender {
	return logrepair.New(logrepair.Config{Store: m.Store, Graph: m.Graph, Outbox: m.Outbox, Held: m.Holdings, Settings: &m.Settings, Member: m})
}

// damaged returns a member whose only record has a bad last byte, and the bundle of that record.
func damaged(t *testing.T) (*member, *wire.Bundle) {
	m := &member{Member: holdingstest.New(t)}
	b := m.Write()
	m.takeDamaged(b)
	return m, b
}

func (m *member) takeDamaged(b *wire.Bundle) {
	m.Take(b)
	file, err := m.Disk.Open(framed.Dir{Path: "log"}.Numbered(1, logfile.LogSuffix))
	m.Check(err)
	_, err = file.WriteAt([]byte{^b.Raw[len(b.Raw)-1]}, file.Size()-1)
	m.Check(err)
	m.Restart()
}

func TestDamagedRecordIsFetchedAndMendedInPlace(t *testing.T) {
	m, b := damaged(t)
	mender, end := m.mender(), m.Store.End()
	if mender.Review(0); !slices.Equal(m.needed, []wire.ID{b.ID}) || !mender.Mending() || mender.CutAt() != mono.Never {
		t.Fatalf("it needs %v, and cuts at %v", m.needed, mender.CutAt())
	}
	if mender.Mend(0, b); m.mended != 1 || mender.Mending() || m.Find(b.ID) == nil || m.Store.End() != end {
		t.Fatal("the record is not back in its place")
	}
}

// A reader that is woken at the damage has the mender review it at once, so the two would spin until the commit.
func TestARecordThatWaitsForACopyWakesNoReader(t *testing.T) {
	m := &member{Member: holdingstest.New(t)}
	b := wire.Draft{Under: wire.GrantRef{1}, Payload: make([]byte, 200)}.Sign(m.Channel, m.Key)
	m.takeDamaged(b)
	m.mender().Mend(0, b.Erase(m.Channel, func(*wire.Message) bool { return true }))
	if !m.Store.IsDamaged(b.ID) || m.mended > 0 {
		t.Errorf("it is damaged: %v, and was called mended %d times", m.Store.IsDamaged(b.ID), m.mended)
	}
}

func TestLogIsCutAtADamagedRecordThatIsGivenUpUnlessItComesFirst(t *testing.T) {
	m, b := damaged(t)
	mender := m.mender()
	if mender.GaveUp(7, b.ID); mender.CutAt() != 7 || mender.Condemned() != b.ID {
		t.Fatalf("it cuts before %v at %v", mender.Condemned(), mender.CutAt())
	}
	if mender.Mend(7, b); mender.CutAt() != mono.Never {
		t.Fatal("it cuts a log that is whole")
	}
}

func TestOrphanWaitsForWhatTheLogHasLost(t *testing.T) {
	m := &member{Member: holdingstest.New(t)}
	lost, whole := m.Write(), m.Save()
	orphan, mender := m.Save(whole.ID, lost.ID), m.mender()
	mender.FindOrphans(func(b *wire.Bundle) {
		if m.Take(b); b != whole {
			t.Error("it sends the orphan")
		}
	})
	if !mender.Orphaned() || !m.Graph.Awaits(lost.ID) {
		t.Fatal("nothing waits for the lost message")
	}
	if m.Take(lost); mender.Orphaned() || !m.Settled(orphan.ID) {
		t.Fatal("the orphan has not followed it")
	}
}

func TestAnswerToAPreviewIsNoOrphanOnceTheLossIsMended(t *testing.T) {
	m := &member{Member: holdingstest.New(t)}
	lost, previewed := m.Write(), m.Write()
	m.Settings.Previewed = []wire.ID{previewed.ID}
	answer, mender := m.Save(lost.ID, previewed.ID), m.mender()
	m.Save(answer.ID)
	if mender.FindOrphans(func(*wire.Bundle) { t.Error("it sends an orphan") }); !mender.Orphaned() {
		t.Fatal("nothing waits for the lost message")
	}
	if m.Take(lost); mender.Orphaned() {
		t.Error("the member cannot send until it has caught up")
	}
}
