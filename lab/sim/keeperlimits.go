package sim

import (
	"fmt"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
)

// This file gives keepers their quota and retention, and checks that they get all that those allow.

// policy returns the one that the operator wants at a time.
func (f *keeperFleet) policy(now mono.Time) fleet.Policy {
	k := f.run.chaos.Keeping
	if k.LiftAt > 0 && now >= f.run.scenario.Start().Add(k.LiftAt) {
		k.Quota = 0
	}
	return fleet.Policy{ChannelBytes: k.Quota, RetainBytes: k.RetainBytes, RetainAge: k.RetainAge}
}

// liftQuota signs a list without the quota, once that is due.
func (f *keeperFleet) liftQuota() error {
	if f.list == nil || f.list.Policy.ChannelBytes == f.policy(f.run.now).ChannelBytes {
		return nil
	}
	f.list = f.list.Next()
	f.list.Policy = f.policy(f.run.now)
	f.run.reached["a quota was lifted"] = 1
	return f.list.Sign(f.run.plan.Operator())
}

// noteLimits follows each change of a keeper's channel. It notes what its retention has removed, and what the run has reached.
func (k *keeperHost) noteLimits(room *keptRoom) {
	r := k.fleet.run
	if k.node == nil || k.node.Channel(room.id) == nil {
		return
	}
	c := k.node.Channel(room.id)
	room.reached = true
	for _, d := range slices.Concat(k.fleet.unkept, k.fleet.kept) {
		if c.First().Index > 0 && d.room == room && !room.expired.has(int(d.seq)) && c.Expired(d.id) {
			room.expired.add(int(d.seq))
			r.reached["a keeper trimmed"] = 1
		}
	}
	if room.lineage.refresh(); r.chaos.AttachAt == 0 && c.First().Index > 0 { // keepers then begin with the backlog
		for seq := range r.plan.Channels[room.index].Backlog {
			if !room.expired.has(seq) && c.Expired(room.lineage.bySeq[seq]) {
				room.expired.add(seq)
			}
		}
	}
	if gaps := c.Status().Gaps; slices.ContainsFunc(gaps, c.Holds) {
		r.reached["a keeper's hole was filled"] = 1
	} else if len(gaps) > 0 {
		r.reached["a keeper passed a message"] = 1
	}
	if quota := k.inner.List().Policy.ChannelBytes; quota > 0 && c.DiskBytes() >= quota {
		r.reached["a quota was full"] = 1
	}
}

// undeposited returns an error if an app has read a message that it still holds, and that no keeper has ever stored although it would.
func (f *keeperFleet) undeposited() error {
	r := f.run
	if !r.scenario.Sleep.Brief || f.forfeit || f.policy(mono.Never).ChannelBytes > 0 {
		return nil
	}
	for _, m := range r.members {
		for i := range m.seats {
			s := &m.seats[i]
			if m.node == nil || !r.schedule.Remains(m.index) {
				continue
			}
			for _, seq := range s.read.without(&f.rooms[s.id].stored) {
				if m.holds(s.id, s.lineage.bySeq[seq]) {
					return fmt.Errorf("phone %d holds message %d of channel %d, which no keeper has had", m.index, seq, s.index)
				}
			}
		}
	}
	return nil
}
