package swarm

import (
	"errors"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

// replay turns one node's files into a log for the judge, and adds its late packets to load.
func replay(records string, notes *Notes, node int, used usage, load *Load) ([]byte, error) {
	s, path := notes.Scenario, recordPath(records, node)
	r := judge.NewRecorder(s.Start(), s.End())
	// A confirmation names an ID, and may be recorded before the ID is known to the app.
	// One for a message of the backlog is about no send.
	seqs, sent := map[wire.ID]plan.Seq{}, map[message]bool{}
	_, firstErr := record.Read(path, 0, func(e record.Event) {
		if m := (message{e.Channel, e.Seq}); e.Kind == record.Sending {
			sent[m] = true
		} else if sent[m] && (e.Kind == record.Saved || e.Kind == record.Got) {
			seqs[e.ID] = e.Seq
		}
	})
	_, secondErr := record.Read(path, 0, func(e record.Event) { enter(r, e, seqs) })
	meter, err := openMeter(s, records, node)
	if err := errors.Join(firstErr, secondErr, err); err != nil {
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

func enter(r *judge.Recorder, e record.Event, seqs map[wire.ID]plan.Seq) {
	channel := int(e.Channel)
	switch e.Kind {
	case record.Sending:
		r.Sending(e.At, plan.Send{Channel: channel, Seq: e.Seq, Due: e.Then})
	case record.Saved:
		r.Sent(e.At, channel, e.Seq, e.ID.Prefix())
	case record.Refused:
		r.Refused(e.At, channel, e.Seq)
	case record.Got:
		r.Got(e.At, channel, e.Seq)
	case record.Stored:
		r.Stored(e.At, channel, e.Seq)
	case record.Confirmed:
		if seq, known := seqs[e.ID]; known {
			r.Confirmed(e.At, channel, seq, judge.Unseen)
		}
	case record.Missing:
		r.Missing(e.At, channel, e.ID.Prefix(), nil, false)
	case record.SetBack:
		r.SetBack(e.At, e.Then)
	case record.Began:
		r.Began(e.At, channel)
	case record.Gap:
		r.Gap(e.At, channel)
	case record.Trimmed:
		r.Trimmed(e.At, channel, int(e.Seq))
	case record.Repaired: // only shown, not judged
	}
}
