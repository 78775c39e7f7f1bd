package acllog_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"runtime"
	"testing"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/store"
)

// BenchmarkOpen20000 opens the largest channel's ACL log, and reports the heap that stays.
func BenchmarkOpen20000(b *testing.B) {
	var o record.Ownership
	o.Found(owner, ed25519.NewKeyFromSeed(append(make([]byte, 31), 9)))
	channel := o.Secret().Channel()
	open := func(files folder.Records) *acllog.Log {
		return acllog.Open(channel, wire.Direct{}, policy.New(o.Owner), o.Records(channel), files)
	}
	aclLog := open(folder.Records{})
	for i := range uint64(20_000) {
		aclLog.Add(o.Join(channel, ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), 100+i))))
	}
	entries := aclLog.Begin(store.Position{}, 1, nil).Entries
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / 1e6
	}
	before := heap()
	for b.Loop() {
		var files folder.Records
		for _, entry := range entries {
			files.Entries = append(files.Entries, append([]byte(nil), entry...))
		}
		opened := open(files)
		opened.Standing(record.OfJoins)
		b.StopTimer()
		b.ReportMetric(heap()-before, "MB")
		runtime.KeepAlive(opened)
		b.StartTimer()
	}
}
