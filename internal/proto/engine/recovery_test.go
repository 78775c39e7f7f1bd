package engine_test

import (
	"fmt"
	"path"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestLostMessagesAreCountedAfterAPowerLoss(t *testing.T) {
	const lost = 10
	dir := path.Join("log", wire.Secret{1}.Channel().String())
	for name, harm := range map[string]func(d *memdisk.Disk, from int64){
		"both files are gone": func(d *memdisk.Disk, _ int64) {
			must(t, d.Remove(path.Join(dir, "outbox")))
			_ = d.Remove(path.Join(dir, "spare")) // the power loss may have taken it
		},
		"damage that looks like a torn write": func(d *memdisk.Disk, from int64) {
			file, err := d.Open(path.Join(dir, "outbox"))
			must(t, err)
			_, err = file.WriteAt(make([]byte, file.Size()-from), from)
			must(t, err)
		},
	} {
		for _, logged := range []int{1, 3} {
			d := memdisk.New()
			h := newHermit(t, d)
			c := h.join(wire.Secret{1})
			for i := range logged {
				h.say(c, fmt.Sprint("logged ", i))
			}
			file, err := d.Open(path.Join(dir, "outbox"))
			must(t, err)
			from := file.Size()
			for i := range lost {
				_, _, err := c.Send(h.now, "", fmt.Append(nil, "lost ", i))
				must(t, err)
			}
			must(t, h.BeginCommit(h.now).Run())
			d.PowerLoss(nil)
			harm(d, from)
			c = newHermit(t, d).Channels()[0]
			if got := c.Status().Counters.OutboxLost; got != lost || c.Recovering() == "" {
				t.Errorf("%s, after %d that are in the log: %d are reported lost, and the recovery is %q", name, logged, got, c.Recovering())
			}
		}
	}
}
