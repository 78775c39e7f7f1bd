package judge

// ledger is all that is known of one channel's messages once every log has been read.
type ledger struct {
	*channelFacts
	messages, backlog int
	bySeq             []uint32 // ranks
	byRank            []message
	// excused is a set of Seqs. attempted and owed are sets of ranks: the messages for which send was
	// called, and those that every remaining member must end up with.
	excused, attempted, owed set
	// bytes is the encoded size of all its messages.
	bytes int64
	// declared lists the declarations of missing that are about a known message.
	declared []charge
}

// message is what the last round needs for each delivery.
type message struct {
	past
	due       int64
	seq, post uint32
	author    int32 // or -1, if it is of the backlog or was never sent
	step      int32 // of the timeline
	// live says that its author is not out, and unhit that at most its sleep makes it so.
	// refused says that its wait is endless whatever happens.
	live, unhit, refused bool
}

// charge links an index into the list of declarations to a message.
type charge struct {
	index int
	seq   uint32
}

func (x *Examiner) newLedger(channel int) *ledger {
	spec := &x.plan.Channels[channel]
	c := &ledger{channelFacts: x.facts.Channels[channel], messages: spec.Messages(), backlog: spec.Backlog}
	for _, bytes := range c.Sizes {
		c.bytes += int64(bytes)
	}
	c.rank()
	c.tracePasts()
	c.excuse(x.options.Traced)
	c.attempted, c.owed = c.attempted.empty(c.messages), c.owed.empty(c.messages)
	for seq := range uint32(c.backlog) {
		if !c.excused.has(seq) {
			c.owed.add(seq)
		}
	}
	for i := range c.Sends {
		s := &c.Sends[i]
		rank := c.bySeq[s.Seq]
		m := &c.byRank[rank]
		m.due, m.step, m.refused = s.Due, int32(x.stepOf(s.Due)), s.Refused && !s.Returned
		m.author, m.post = int32(s.Author), s.Post
		c.attempted.add(rank)
		if s.Returned && !c.excused.has(s.Seq) {
			c.owed.add(rank)
		}
	}
	return c
}

// excuse finds the messages of which no copy is left and, unless the run is traced, those that depend on one.
// An app forgets only when its disk is destroyed, so a message that no remaining app or disk has was destroyed by a fault.
func (c *ledger) excuse(traced bool) {
	c.excused = c.excused.empty(c.messages)
	destroyed := false
	for seq := range uint32(c.backlog) {
		// The backlog is a chain, so all that follows a destroyed message depends on it.
		if destroyed = destroyed && !traced || !c.Holdings[seq].survives && !c.Holdings[c.messages].survives; destroyed {
			c.excused.add(seq)
		}
	}
	for i := range c.Sends {
		s := &c.Sends[i]
		if h := c.Holdings[s.Seq]; !h.survives && (s.Returned || h.first != never) {
			c.excused.add(s.Seq)
			destroyed = true
		}
	}
	for destroyed && !traced {
		destroyed = c.excuseDependents()
	}
}

// excuseDependents reports whether it found any.
func (c *ledger) excuseDependents() (found bool) {
	depends := false
	for i := range c.Sends {
		s := &c.Sends[i]
		depends = depends && !s.Afresh
		for w, bits := range s.Learnt {
			depends = depends || bits&c.excused[s.LearntFrom+w] != 0
		}
		if depends && !c.excused.has(s.Seq) {
			c.excused.add(s.Seq)
			found = true
		}
	}
	return found
}

// due reports whether a phone that comes back on the given side at a time has to catch up with a message.
func (c *ledger) due(seq uint32, side uint64, at int64) bool {
	return !c.excused.has(seq) &&
		(c.within(seq, side, at) || int(seq) < c.backlog && c.within(uint32(c.messages), side, at))
}

// charge ties a declaration of missing to the message that it names, and reports whether there is one.
func (c *ledger) charge(index int, d *declaration) bool {
	seq, known := c.named(d.ID)
	if known {
		c.declared = append(c.declared, charge{index, seq})
	}
	return known
}

// named returns the message that the product calls ref.
func (c *ledger) named(ref int64) (seq uint32, known bool) {
	for i := 0; ref != 0 && i < len(c.Sends); i++ {
		if c.Sends[i].ID == ref {
			return c.Sends[i].Seq, true
		}
	}
	return 0, false
}
