package channelserver

import (
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// A channel's count of commits falls under silentGrowth about 5 s after a lone message.
const silentGrowth = 0.1

// backend is a channel as its handler sees it.
type backend struct {
	Member
	*Channel
}

func (s backend) Standing(client wire.Key) (fleet.View, fleet.Refusal) {
	switch view, refusal := s.View(); {
	case refusal != 0:
		return fleet.View{}, refusal
	case s.config.Guard.MayServe(client) && s.withholds(client):
		return fleet.View{}, fleet.Opening
	case s.config.Guard.MayServe(client):
		return view, 0
	case s.config.Guard.AwaitsPass(client):
		return fleet.View{}, fleet.Opening
	}
	return fleet.View{}, fleet.Barred
}

// Summons calls nobody for a recovery in a crowd, which waits for no member in particular.
func (s backend) Summons() rpc.Summons {
	summons := rpc.Summons{All: s.Conceded() || !s.Crowd() && slices.ContainsFunc(s.recoverers, s.linked), Holders: s.Sought(rpc.MaxSought)}
	summons.Unkept, summons.Leaver, summons.RateLimit = s.listUnkept(), s.config.MemberList.Leaver(s.Now()), s.rateLimit()
	growth := s.growth.Count(s.Now(), streamMemory)
	summons.Streams = s.Busy() && (growth >= streamCommits || s.jammed()) || s.Crowded()
	// Each change wakes all watchers, which makes a keeper that lags later still. So a silent channel never says so.
	summons.Lags = s.Lags() && (s.Busy() || growth > silentGrowth && s.jammed())
	if slices.SortFunc(summons.Holders, wire.ID.Compare); s.config.Guard != nil {
		summons.Records = s.config.Guard.RecordSync().Digest()
	}
	if s.StoresRecords() { // so that a client which has them asks until they are on disk
		summons.Records = ^summons.Records
	}
	return summons
}

// jammed reports whether bundles are rarer than a stream's, because of a long round trip. It looks at many links, so it is asked last.
func (s backend) jammed() bool { return s.Trip() > streamMemory/streamCommits }

func (s backend) WithFleet(ids []link.MemberID) []link.MemberID {
	return s.config.MemberList.WithFleet(ids)
}

func (s backend) Register(from wire.Key, caller rpc.Registration) {
	id := s.config.MemberID(from, caller.Device, caller.Folder)
	s.config.MemberList.Register(s.Now(), id, from, s.config.Guard)
	s.Touch()
}

func (s backend) Void(id wire.ID) bool {
	if s.config.Guard == nil {
		return false
	}
	b := s.Bundle(id)
	return b != nil && b.Solo() && s.config.Guard.Judge(policy.HeaderOf(&b.Messages[0])).Void
}

func (s backend) Had(id wire.ID) bool { return s.config.Store.Had(id) && !s.config.Store.Unsettled() }

func (s backend) Syncing(id wire.ID) bool { return s.Packing(id) || s.config.Store.Unsynced(id) }

func (s backend) WholeFrom() uint64 { return s.config.Store.WholeFrom() }

func (s backend) Confer(from wire.Key, question []byte) []byte {
	seat := s.SeatOf(from)
	if s.pusher == nil || seat < 0 {
		return nil
	}
	return s.pusher.Confer(s.Now(), seat, question)
}
