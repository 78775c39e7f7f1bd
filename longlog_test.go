package skein_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
)

// withKeyedHistory returns a member whose log holds that many short keyed messages.
func withKeyedHistory(t testing.TB, count int) *Member {
	return WithDrafts(t, count, 100, func(i int) (d wire.Draft) {
		binary.BigEndian.PutUint64(d.Tag[:], uint64(i)+1)
		d.Date, d.Payload = 1, []byte("an old message")
		return d
	})
}

// BenchmarkWaitBesideALongLog measures the wait from Send to the app of a member that has 400,000 keyed messages, on the real
// disk. A segment fills up during the stream, so the whole index of posts is written again. Sends are timed from when they were due.
func BenchmarkWaitBesideALongLog(b *testing.B) {
	const history, rate, count = 400_000, 1500, 24_000
	reader := withKeyedHistory(b, history)
	writer := Join(b, reader.Invite(), skein.FromNow())
	writer.Say("hello")
	writer.Confirm()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	tables := func() []string { return Must(filepath.Glob(filepath.Join(reader.Dir, "log", "*", "*.posts"))) }
	before := tables()
	from, began := Must(reader.Latest(1))[0].Position, time.Now()
	due := func(i uint64) time.Time { return began.Add(time.Duration(i) * time.Second / rate) }
	var senders sync.WaitGroup
	defer senders.Wait()
	senders.Go(func() {
		for i := range uint64(count) {
			time.Sleep(time.Until(due(i)))
			senders.Go(func() {
				if _, err := writer.Send(ctx, fmt.Sprint(i), binary.BigEndian.AppendUint64(nil, i)); err != nil {
					b.Error(err)
					cancel()
				}
			})
		}
	})
	var waits []time.Duration
	for m, err := range reader.Messages(ctx, from) {
		if err != nil || m.Repeat {
			b.Fatalf("after %d messages: %v; Repeat is %t", len(waits), err, m.Repeat)
		}
		if waits = append(waits, time.Since(due(binary.BigEndian.Uint64(m.Payload)))); len(waits) == count {
			break
		}
	}
	b.Logf("the index was merged meanwhile: %t", !slices.Equal(before, tables()))
	slices.Sort(waits)
	for unit, at := range map[string]int{"p50-ms": count / 2, "p99-ms": count * 99 / 100, "p99.9-ms": count * 999 / 1000, "max-ms": count - 1} {
		b.ReportMetric(waits[at].Seconds()*1000, unit)
	}
}
