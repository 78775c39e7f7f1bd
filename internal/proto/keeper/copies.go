package keeper

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// A refill must not renew a message's age. So under an age limit a keeper asks its siblings about the entries that it has copied.
// One expires once a sibling has trimmed it, unless the other still holds it under a true date. So one wrong clock beside a right
// one deletes nothing here.
//
//	question  kind | channel[16] | count | the IDs, in the log's order
//	answer    an engine.AgeWord for each

const (
	// All channels are gone through roundsPerAge times within the age limit, and channelsAtOnce of them at each review.
	roundsPerAge, channelsAtOnce = 16, 64
	// copiesAtOnce bounds the IDs of one question.
	copiesAtOnce = 256
)

// copyRounds is the state of that.
type copyRounds struct {
	// unasked holds the channels that are left of this round. The next begins at roundAt, and ends the calls that are still out.
	unasked []wire.ChannelID
	roundAt mono.Time
	cancels map[wire.ChannelID][]func()
}

func (k *Keeper) reviewCopies(now mono.Time) {
	r, age := &k.copyRounds, k.List().Policy.RetainAge
	if age > 0 && len(r.unasked) == 0 && now >= r.roundAt {
		r.roundAt = now.Add(max(age/roundsPerAge, time.Second))
		for _, c := range k.node.Channels() {
			r.unasked = append(r.unasked, c.ID())
		}
	}
	due := r.unasked[:min(len(r.unasked), channelsAtOnce)]
	r.unasked = r.unasked[len(due):]
	for _, id := range due {
		k.askAboutCopies(id)
	}
}

func (k *Keeper) askAboutCopies(id wire.ChannelID) {
	k.stopAskingAboutCopies(id)
	c, view, _ := k.Seat(id)
	if view == (fleet.View{}) {
		return
	}
	if c.Settings().Copies == engine.Refilling {
		c.Amend(func(s *engine.Settings) { s.Copies = c.End().Index }, func(error) {}) // after a failure, a later start notes it
	}
	copies := c.OldestCopies(copiesAtOnce)
	if len(copies) == 0 {
		return
	}
	ids, answers := make([]wire.ID, len(copies)), [][]byte(nil)
	for i, entry := range copies {
		ids[i] = entry.Message.ID
	}
	answered := func(_ mono.Time, answer []byte) {
		answers = append(answers, answer)
		if open, _, _ := k.Seat(id); len(answers) < fleet.Seats-1 || open != c {
			return
		}
		k.stopAskingAboutCopies(id)
		count := countExpired(answers[0], answers[1], len(ids))
		if count > 0 {
			c.ExpireCopies(copies[count-1].Position, ids[count-1])
		}
		if count == len(ids) {
			k.unasked = append(k.unasked, id)
		}
	}
	if k.cancels == nil {
		k.cancels = map[wire.ChannelID][]func(){}
	}
	question := binary.AppendUvarint(slices.Concat([]byte{replica.KindAges}, id[:]), uint64(len(ids)))
	for _, message := range ids {
		question = wire.AppendID(question, message)
	}
	for _, sibling := range k.List().Seats(id) {
		if sibling.Key != k.node.Key() {
			k.cancels[id] = append(k.cancels[id], (*host)(k).Call(sibling, question, answered))
		}
	}
}

func (k *Keeper) stopAskingAboutCopies(id wire.ChannelID) {
	for _, cancel := range k.cancels[id] {
		cancel()
	}
	delete(k.cancels, id)
}

// countExpired returns how many of the first IDs have, by both siblings' answers. A keeper of an earlier release answers nothing.
func countExpired(a, b []byte, asked int) (count int) {
	for ; count < min(len(a), len(b), asked); count++ {
		words := []engine.AgeWord{engine.AgeWord(a[count]), engine.AgeWord(b[count])}
		if slices.Contains(words, engine.AgeYoung) || !slices.Contains(words, engine.AgeExpired) {
			break
		}
	}
	return count
}

// tellAges answers that question.
func (k *Keeper) tellAges(from wire.Key, question []byte) (words []byte) {
	var id wire.ChannelID
	r := wire.NewReader(question)
	r.Fill(id[:])
	ids := make([]wire.ID, r.Count(copiesAtOnce))
	for i := range ids {
		ids[i] = r.ID()
	}
	c, _, refusal := k.Seat(id)
	if r.Err() != nil || refusal != 0 || k.List().Index(from) < 0 {
		return nil
	}
	for _, message := range ids {
		words = append(words, byte(c.AgeOf(message)))
	}
	return words
}
