package folder

import (
	"errors"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestLeaveMakesRoomForItsMarkInAFullDirectory(t *testing.T) {
	d, settings := memdisk.New(), Settings{Secret: wire.Secret{1}}
	id := settings.Secret.Channel()
	must(t, errors.Join(SaveSettings(d, settings), SaveHeads(d, id, nil)))
	full := true
	d.SetHook(func(op memdisk.Op, name string) error {
		full = full && (op != memdisk.OpRemove || name != channelFile(id, secondHeadsExt))
		if full && (op == memdisk.OpRename || op == memdisk.OpCreate) {
			return disk.ErrFull
		}
		return nil
	})
	if kept, err := Leave(d, id, settings.Former()); kept || err != nil || HalfLeft(d, id) {
		t.Errorf("the channel is kept: %v, %v", kept, err)
	}
}
