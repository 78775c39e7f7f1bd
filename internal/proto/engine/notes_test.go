package engine_test

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestNotesOfManyChannelsAreSyncedSideBySide(t *testing.T) {
	d := memdisk.New()
	h := newHermit(t, d)
	var channels []*engine.Channel
	for i := range byte(20) {
		channels = append(channels, h.join(wire.Secret{1, i}))
		h.say(channels[i], "first")
	}
	for _, c := range channels {
		_, _, err := c.Send(h.now, "", []byte("second"))
		must(t, err)
	}
	commit, before := h.BeginCommit(h.now), d.Syncs()-d.Overlapped()
	must(t, commit.Run())
	if inTurn := d.Syncs() - d.Overlapped() - before; inTurn > len(channels)+1 {
		t.Fatalf("%d channels take %d syncs in turn", len(channels), inTurn)
	}
}
