package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/engine"
)

func TestPacketThatChangesTheSettingsCostsFewSyncs(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(3)
	r := s.rogue()
	s.wait(5 * time.Second)
	var syncs []int
	for _, p := range people {
		syncs = append(syncs, p.disk.Syncs())
	}
	packet := fill(func() []byte { return frame.Move{Edition: 1 << 40}.Append(nil) })
	r.act = func() { r.tell(packet); r.act = nil }
	s.wait(time.Minute)
	for i, p := range people {
		syncs[i] = p.disk.Syncs() - syncs[i]
	}
	s.expect(slices.Min(syncs) > 0 && slices.Max(syncs) < 20, "all store the change, with few syncs: %v", syncs)
}

func TestSettingsThatCannotBeWrittenAreReportedAndTriedAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, _ := s.pair()
	alice.disk.SetFull(true)
	var err error
	alice.do(func() {
		alice.channel.SetPaused(alice.clock, true)
		alice.channel.AfterCommit(alice.clock, func(failure error) { err = failure })
	})
	s.within(time.Second, "the caller and the status learn of it", func() bool {
		return errors.Is(err, engine.ErrFull) && alice.status().DiskError != nil
	})
	alice.disk.SetFull(false)
	s.within(5*time.Second, "the disk works again", func() bool { return alice.status().DiskError == nil })
	alice.losePower()
	alice.restart()
	s.expect(alice.channel.Settings().Paused, "the change outlasts a power loss")
}
