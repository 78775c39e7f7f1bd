package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// RecordsCall returns a keeper's question for the records of a sibling whose polls carry none. Done is told whether
// that was all that the sibling will give.
func RecordsCall(link wire.Secret, self wire.Key, to fleet.Keeper, recordSync RecordSync, done func(whole bool)) *session.Call {
	return newCall(link, self, to, kindRecords, append(appendSized([]byte{0}, nil), recordSync.Question(true)...), func(now mono.Time, s standing, rest *wire.Reader) {
		if s.refusal != 0 { // it has no records yet, or the fleet has no role
			done(true)
			return
		}
		_, _, _ = rest.Byte(), rest.Byte(), rest.Sized()
		_, whole, _ := recordSync.TakeAnswer(now, rest.Bytes(rest.Len()))
		done(whole)
	})
}
