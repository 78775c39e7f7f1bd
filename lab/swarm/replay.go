package swarm

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

// replay turns one node's files into a log for the judge, and adds its late packets to load.
func replay(records string, notes *Notes, p *plan.Plan, node int, used usage, load *Load) ([]byte, error) {
	s, path := notes.Scenario, recordPath(records, node)
	r := judge.NewRecorder(s.Start(), s.End())
	// A confirmation or a gap names an ID, and may be recorded before the ID is known to the app.
	// A confirmation for a message of the backlog is about no send.
	entry, sent := entering{r, map[wire.ID]plan.Seq{}, map[wire.ID]plan.Seq{}, map[int32]uint64{}, map[int32]judge.Marker{}, map[int32][]plan.Seq{}, map[message]uint64{}, new(mono.Time)}, map[message]bool{}
	_, firstErr := record.Read(path, 0, func(e record.Event) {
		if m := (message{e.Channel, e.Seq}); e.Kind == record.Sending {
			sent[m] = true
		} else if sent[m] && (e.Kind == record.Saved || e.Kind == record.Got) {
			entry.own[e.ID], entry.heights[m] = e.Seq, e.ID.Height
		}
		if e.Kind == record.Got {
			entry.got[e.ID] = e.Seq
		}
	})
	_, secondErr := record.Read(path, 0, entry.enter)
	meter, err := openMeter(s, records, node)
	if err := errors.Join(firstErr, secondErr, err, replayWaste(r, p, records, node)); err != nil {
		return nil, err
	}
	for at := s.Start(); at < s.End(); at = at.Add(time.Second) {
		second := meter.At(at)
		r.Traffic(at, int(second.BytesOut.Load()), int(second.BytesIn.Load()), int(second.PacketsOut.Load()))
		load.Late += time.Duration(second.Late.Load())
		load.Packets += int64(second.PacketsIn.Load())
	}
	r.Usage(used.CPU, used.RSS)
	return r.Take(), meter.Close()
}

// entering passes one node's events to its recorder.
type entering struct {
	recorder *judge.Recorder
	// own holds the messages that the app ever sent, and got those that it ever got.
	own, got map[wire.ID]plan.Seq
	// read holds, by channel, the index of the entry that the app read last.
	read    map[int32]uint64
	markers map[int32]judge.Marker
	// unkept holds, by channel, the sends since the last set-back that are not known to be kept, and heights those of their IDs.
	unkept  map[int32][]plan.Seq
	heights map[message]uint64
	sleptAt *mono.Time
}

func (n entering) kept(e record.Event) {
	n.unkept[e.Channel] = slices.DeleteFunc(n.unkept[e.Channel], func(seq plan.Seq) bool {
		height, saved := n.heights[message{e.Channel, seq}]
		covered := saved && height <= e.ID.Height
		if covered {
			n.recorder.Kept(e.At, int(e.Channel), seq)
		}
		return covered
	})
}

func (n entering) enter(e record.Event) {
	r, channel := n.recorder, int(e.Channel)
	switch e.Kind {
	case record.Sending:
		n.unkept[e.Channel] = append(n.unkept[e.Channel], e.Seq)
		r.Sending(e.At, plan.Send{Channel: channel, Seq: e.Seq, Due: e.Then})
	case record.Saved:
		r.Sent(e.At, channel, e.Seq, e.ID.Prefix())
	case record.Refused:
		r.Refused(e.At, channel, e.Seq)
	case record.Got:
		n.read[e.Channel] = e.Position.Index
		marker := n.markers[e.Channel]
		r.GotMarked(e.At, channel, e.Seq, marker.Next(e.ID.Height, e.Late, e.Repeat))
		n.markers[e.Channel] = marker
		if e.Size > 0 && e.Seq != plan.Corrupt {
			r.Encoded(e.At, channel, e.Seq, int(e.Size))
		}
	case record.Stored:
		r.Stored(e.At, channel, e.Seq)
	case record.Confirmed:
		if seq, known := n.own[e.ID]; known {
			r.Confirmed(e.At, channel, seq, judge.Unseen)
		}
	case record.Missing:
		r.Missing(e.At, channel, e.ID.Prefix(), nil, false)
	case record.SetBack:
		clear(n.unkept)
		if clear(n.read); e.Then == judge.Wiped {
			clear(n.markers)
		}
		r.SetBack(e.At, e.Then)
	case record.Began:
		r.Began(e.At, channel)
	case record.Gap:
		seq, known := n.got[e.ID]
		if !known {
			seq = plan.Corrupt
		}
		r.GaveUp(e.At, channel, seq)
		r.Gap(e.At, channel, e.ID.Prefix())
	case record.Keeps:
		r.Keeps(e.At, channel, max(0, int(n.read[e.Channel])-int(e.Position.Index)))
	case record.Trimmed:
		r.Trimmed(e.At, channel, int(e.Seq))
	case record.Slept:
		*n.sleptAt = e.At
		r.Slept(e.At)
	case record.EndedAsleep:
		if *n.sleptAt < e.Then { // on a busy machine the app may not have got so far
			r.Slept(e.At)
		}
	case record.Woke:
		r.Woke(e.At)
	case record.Looked, record.LookedInVain:
		if r.Looked(e.At, channel, e.Then, e.Kind == record.Looked); e.Kind == record.Looked && e.ByKeepers {
			r.SyncedByKeepers(e.At, channel, e.Then)
		}
	case record.Pushed:
		r.Pushed(e.At, channel, int(e.Phone), e.Seq, e.Then.Sub(e.At))
	case record.Subscribed:
		r.Subscribed(e.At, channel)
	case record.PushWoke:
		r.PushWoke()
	case record.Kept:
		n.kept(e)
	case record.LookCost:
		r.LookCost(e.At, e.Then, int64(e.Seq))
	case record.Repaired, record.Joined: // only shown, not judged
	}
}
