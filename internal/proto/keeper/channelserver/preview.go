package channelserver

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// previews returns the channel's log as the source of previews.
func (c *Channel) previews() *preview.Log {
	log := &preview.Log{Channel: c.config.ID, Store: c.config.Store}
	if c.config.Guard != nil {
		log.Records = previewRecords{c.config.Guard}
	}
	return log
}

// previewRecords is an owned channel's guard as previews see it.
type previewRecords struct{ *acl.Guard }

func (r previewRecords) Digest() uint64 { return r.RecordSync().Digest() }

func (r previewRecords) Bars(key wire.Key) bool { return r.Roles().Bars(key) }

func (r previewRecords) Hides(h policy.Header) bool {
	v := r.Judge(h)
	return v.Void || v.Erased || r.Roles().Replaced(h)
}
