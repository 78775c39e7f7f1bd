package engine_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

const manyChannels = 40

func inManyChannels(t *testing.T, d *memdisk.Disk) *hermit {
	h := newHermit(t, d)
	for i := range byte(manyChannels) {
		h.say(h.join(wire.Secret{1, i}), "first")
	}
	return h
}

func sendInAll(h *hermit) map[wire.ChannelID]wire.ID {
	sent := map[wire.ChannelID]wire.ID{}
	for _, c := range h.Channels() {
		id, _, err := c.Send(h.now, "", []byte("second"))
		must(h.t, err)
		sent[c.ID()] = id
	}
	return sent
}

func TestChannelsOpenSideBySide(t *testing.T) {
	d := memdisk.New()
	inManyChannels(t, d)
	before := d.Overlapped()
	if h := newHermit(t, d); len(h.Channels()) != manyChannels || d.Overlapped()-before < manyChannels*3/4 {
		t.Fatalf("%d channels opened, and %d beside another", len(h.Channels()), d.Overlapped()-before)
	}
}

// One channel's disk fails, and the power goes at some step of the commit or after it.
func TestChannelsOfOneCommitKeepWhatEachHasSaved(t *testing.T) {
	d, rng := memdisk.New(), rand.New(rand.NewPCG(1, 0))
	h := inManyChannels(t, d)
	sent, bad := sendInAll(h), h.Channels()[7].ID()
	var wrecks []*memdisk.Disk
	d.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && rng.IntN(8) == 0 {
			wrecks = append(wrecks, d.Clone())
		}
		if op == memdisk.OpSync && strings.Contains(name, "log/"+bad.String()) {
			return errors.New("input/output error")
		}
		return nil
	})
	commit := h.BeginCommit(h.now)
	_ = commit.Run()
	h.FinishCommit(h.now, commit)
	d.SetHook(nil)
	for _, wreck := range append(wrecks, d) {
		wreck.PowerLoss(rng)
		again := newHermit(t, wreck)
		for id, message := range sent {
			c := again.Channel(id)
			if lost := wreck == d && id != bad && c.State(message) == engine.Unknown; lost || c.Status().Recovering != "" {
				t.Fatalf("channel %v has lost its message: %v, or recovers: %q", id, lost, c.Status().Recovering)
			}
		}
	}
}
