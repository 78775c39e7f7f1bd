package channelserver

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/membership"
)

// overloaded is a channel that is not busy, at a keeper that lags.
type overloaded struct {
	Member
	now mono.Time
}

func (o overloaded) Now() mono.Time     { return o.now }
func (overloaded) Lags() bool           { return true }
func (overloaded) Trip() time.Duration  { return time.Second }
func (overloaded) Crowd() bool          { return true }
func (overloaded) Busy() bool           { return false }
func (overloaded) Crowded() bool        { return false }
func (overloaded) Conceded() bool       { return false }
func (overloaded) Full() bool           { return false }
func (overloaded) StoresRecords() bool  { return false }
func (overloaded) Sought(int) []wire.ID { return nil }

func TestASilentChannelDoesNotSayThatItsKeeperLags(t *testing.T) {
	for silence, says := range map[time.Duration]bool{time.Second: true, 10 * time.Second: false} {
		c := &Channel{config: Config{MemberList: new(membership.Tracker)}}
		c.growth.Add(1, streamMemory, 1)
		if got := (backend{overloaded{now: mono.Time(silence)}, c}).Summons().Lags; got != says {
			t.Errorf("%v after a message, it says so: %v", silence, got)
		}
	}
}
