package feed

import (
	"bytes"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

// A follower has no links, so what neighbours would tell it comes in its stream, between the bundles.

const (
	// A note waits up to noteDelay for a bundle to share its packets with.
	noteDelay = 100 * time.Millisecond
	// A server beats from when its log has grown briskGrowths times within about beatMemory, until it has not grown for that long.
	beatEvery, briskGrowths, beatMemory = 150 * time.Millisecond, 8, 2 * time.Second
	// In a quiet channel each new guide costs every follower about five packets, with parity and its report. While a crowd gathers
	// or the fleet is overloaded, the guide changes several times a second. So the pause between two that are told begins at
	// firstGuidePause, and doubles up to longestGuidePause. It begins anew once the guide has stayed the same for longestGuidePause.
	firstGuidePause, longestGuidePause = 500 * time.Millisecond, 16 * time.Second
	// maxNotes bounds those that wait for one stream. A reader that is behind misses further ephemeral messages.
	maxNotes = 64
)

// NoteKind says what a note holds. The values are a format, and a reader ignores those that it does not know.
type NoteKind byte

const (
	// NoteGuide holds the channel's guide, which is empty once there is none. It comes at the start of a stream, and after changes.
	NoteGuide NoteKind = iota + 1
	// NoteEphemeral holds an ephemeral message, as its frame.
	NoteEphemeral
	// NoteFull says that the keeper cannot afford the reader as a follower. No more bundles come.
	NoteFull
	// NoteBeat holds 1 if the server will send something at least every beatEvery from now on, and 0 once it stops that.
	// So a follower of a busy channel can tell a dead server from a pause in the channel.
	NoteBeat
	// NoteLate holds 1 while the server is short of CPU, and 0 once that is over.
	NoteLate
	// NoteGrace says that a NoteFull will follow in a few seconds.
	NoteGrace
)

// Note is the content of a frameNote.
type Note struct {
	Kind NoteKind
	Body []byte
}

// Guide is what a server tells its readers of the channel and its other servers.
type Guide struct {
	Bytes []byte
	// Crowd is true if the readers are to go on following, and not to link, for as long as they are awake.
	Crowd bool
}

// noting is a server's state of that.
type noting struct {
	guide Guide
	// untold is true if the guide has changed since the open streams were last told. In a quiet channel they are not told
	// again before guideAt, which is guidePause after the last time.
	untold     bool
	guideAt    mono.Time
	guidePause time.Duration
	// notesAt, unless 0, is when the notes that still wait leave by themselves.
	notesAt mono.Time
	// growths meters how often the log grows. It last did so at grownAt, and the last beat left at beatAt.
	growths         flow.Meter
	grownAt, beatAt mono.Time
	beating         bool
	// late is what the readers were last told in a NoteLate.
	late bool
}

// Guide returns the last that was set.
func (s *Server) Guide() Guide { return s.guide }

// Busy reports whether the log of a channel with a guide grows several times a second.
func (s *Server) Busy() bool { return s.beating || s.late }

// SetGuide has each new stream begin with a guide. The open streams are told of it too, though perhaps only after a pause.
// They are told at once of the first guide, of the last one's end, and of a change in whether their readers are to link.
func (s *Server) SetGuide(now mono.Time, guide Guide) {
	old := s.guide
	s.guide = guide
	if bytes.Equal(guide.Bytes, old.Bytes) {
		return
	}
	if guide.Crowd != old.Crowd || len(guide.Bytes) == 0 || len(old.Bytes) == 0 {
		s.guideAt, s.guidePause = now, 0
	}
	s.untold = true
	s.tickGuide(now)
	s.host.Touch()
}

// tickGuide tells the open streams of a new guide, if that is due. In a busy channel it always is, since it shares the packets of a bundle.
func (s *Server) tickGuide(now mono.Time) {
	if !s.untold {
		return
	}
	if now < s.guideAt && !s.Busy() {
		s.due = min(s.due, s.guideAt)
		return
	}
	if now.Sub(s.guideAt) >= longestGuidePause {
		s.guidePause = 0
	}
	s.guidePause = max(backoff.Next(s.guidePause, longestGuidePause), firstGuidePause)
	s.untold, s.guideAt = false, now.Add(s.guidePause)
	s.Tell(now, Note{NoteGuide, s.guide.Bytes})
}

// Tell sends a note to the readers that take notes.
func (s *Server) Tell(now mono.Time, note Note) {
	s.told = true
	for _, st := range s.streams {
		replaces := note.Kind != NoteEphemeral
		st.notes = slices.DeleteFunc(st.notes, func(old Note) bool { return replaces && old.Kind == note.Kind })
		if st.plan != nil && st.guided && (replaces || st.follows && len(st.notes) < maxNotes) {
			st.notes = append(st.notes, note)
		}
	}
	if s.notesAt == 0 && s.Streams() > 0 {
		s.notesAt = now.Add(noteDelay)
		s.due = min(s.due, s.notesAt)
		s.host.Touch()
	}
}

// greeting returns the first notes of a stream.
func (s *Server) greeting() (notes []Note) {
	if len(s.guide.Bytes) > 0 {
		notes = append(notes, Note{NoteGuide, s.guide.Bytes})
	}
	if s.beating {
		notes = append(notes, Note{NoteBeat, []byte{1}})
	}
	if s.late {
		notes = append(notes, Note{NoteLate, []byte{1}})
	}
	return notes
}

// tickNotes plans a beat if one is due, and lets the notes leave that have waited.
func (s *Server) tickNotes(now mono.Time) {
	s.tickGuide(now)
	brisk := s.beating && now.Sub(s.grownAt) < beatMemory || s.growths.Count(now, beatMemory) >= briskGrowths
	brisk = brisk && len(s.guide.Bytes) > 0
	if late := brisk && s.spacing(now) > 0; late != s.late {
		s.late = late
		s.Tell(now, Note{NoteLate, []byte{byte(flagIf(late, 1))}})
	}
	beats := brisk && !s.late
	if beats != s.beating || beats && now.Sub(max(s.grownAt, s.beatAt)) >= beatEvery {
		s.beating, s.beatAt = beats, now
		s.Tell(now, Note{NoteBeat, []byte{byte(flagIf(beats, 1))}})
		s.notesAt = 0
	}
	if s.beating {
		s.due = min(s.due, max(s.grownAt, s.beatAt).Add(beatEvery))
	}
	if s.notesAt <= now {
		s.notesAt = 0
	} else {
		s.due = min(s.due, s.notesAt)
	}
}

// addNotes ends a chunk with the notes that wait. A chunk with no bundle takes them only once they are due.
func (st *stream) addNotes(now mono.Time, c *chunk) {
	if len(st.notes) == 0 || c.size == 0 && now < st.server.notesAt && !st.turnedAway {
		return
	}
	for _, note := range st.notes {
		c.add(frameNote, append([]byte{byte(note.Kind)}, note.Body...))
	}
	if st.notes = nil; st.plan.atEnd && !st.plan.cut {
		c.add(frameEnd, nil)
	}
}

func (d *read) takeNote(now mono.Time, content []byte) {
	if len(content) == 0 {
		return
	}
	note := Note{NoteKind(content[0]), content[1:]}
	if d.holder.helper && (note.Kind == NoteGuide || note.Kind == NoteFull || note.Kind == NoteGrace) { // only keepers speak for the fleet
		return
	}
	if note.Kind == NoteFull || note.Kind == NoteGrace && d.reader.Roomy {
		d.full = true
		d.reader.wake(now)
	}
	if note.Kind == NoteLate {
		d.late = bytes.Equal(note.Body, []byte{1})
		d.reader.wake(now)
	}
	if note.Kind == NoteBeat && d == d.reader.read {
		d.reader.beats = bytes.Equal(note.Body, []byte{1})
	}
	if hear := d.reader.config.Note; hear != nil {
		hear(now, note)
	}
}
