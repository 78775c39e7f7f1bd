package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/unmet"
)

func TestExpiredMessagesFillNoQuota(t *testing.T) {
	t.Parallel()
	const limit = 70_000
	for _, kind := range []string{"channel", "account", "disk"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			w, limits := newWorld(t), map[string]int64{kind: limit}
			for _, k := range w.keepers {
				k.bytes = limits["disk"]
				k.start()
			}
			w.change(func(l *fleet.List) { l.Policy.RetainAge, l.Policy.ChannelBytes = 3*time.Second, limits["channel"] })
			ann := w.join(1)
			must(0, ann.attach(w.pass(fleet.Admission{Account: "app", Bytes: limits["account"]})))
			for range 30 {
				for range 100 {
					ann.send("a")
				}
				ann.keep("last")
				w.run(6 * time.Second)
			}
			if status := w.keepers[0].keeper.Status(w.now); status.Full > 0 || status.Bytes < limit {
				t.Errorf("%+v", status)
			}
			bytes := w.keepers[0].keeper.Status(w.now).Bytes
			unmet.Bound(t, bytes <= limit, "the records of expired IDs take a keeper to %d bytes, under a limit of %d", bytes, limit)
		})
	}
}
