package store

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/paged"
)

// A saved message can be confirmed, and so free its room in the outbox, only once it is in the log. So the room for its
// record is held back from when it is saved, and nothing else may take that.

// backlog is the room for the records of the saved messages that the log lacks.
type backlog struct {
	bytes int64
	// counted is false until bytes has been worked out from the outbox, and again after a failed commit.
	counted bool
}

// roomToLog allows for a message's record and its part of an index.
func roomToLog(m *wire.Message) int64 { return int64(512 + len(m.Deps)*paged.IDSize + m.Size()*5/4) }

// oweBacklog has that room held back, and more bytes besides.
func (s *Store) oweBacklog(more int64) {
	if s.options.Reserve == nil {
		return
	}
	if !s.backlog.counted {
		s.backlog = backlog{counted: true}
		for _, b := range s.outbox.Bundles {
			if !s.Has(b.ID) {
				s.backlog.bytes += roomToLog(&b.Messages[0])
			}
		}
	}
	s.backlog.bytes = max(0, s.backlog.bytes+more)
	s.options.Reserve.Owe(s.dir, s.backlog.bytes)
}

// backlogIn returns the room that is held back for the messages that b is about to log.
func (s *Store) backlogIn(b *wire.Bundle, skipped *logfile.Skips) (bytes int64) {
	for i := range b.Messages {
		if m := &b.Messages[i]; m.Author == s.options.Author && !skipped.Has(i) && s.outbox.Holds(m.ID) {
			bytes += roomToLog(m)
		}
	}
	return bytes
}

// writeInRoom runs the write of a record of that size. One that is owed no room fails while the reserve is short.
//
// One that is owed room takes it from the reserve itself, since any other channel may take what is merely freed. That
// leaves the reserve short, which stops them. If it holds others' messages besides, the room for trimming stays.
func (s *Store) writeInRoom(size, owed int64, write func() error) error {
	if owed == 0 || s.options.Reserve == nil {
		if err := s.holdRoom(); err != nil {
			return err
		}
		return write()
	}
	var keep int64
	if size > owed {
		keep = s.roomNeeded()
	}
	_ = s.failed(s.holdRoom())
	err := s.options.Reserve.Draw(size+framed.Fixed+framed.MaxMeta, keep, write)
	if err == nil {
		s.oweBacklog(-owed)
	}
	return err
}
