package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestAFollowerThatANewcomerHasDialledGoesBackToTheFeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(5, 2*followerMbit)
	members := w.followers(4)
	host, newcomer := members[1], member{phone: w.newNode()}
	if slices.ContainsFunc(members, member.linked) {
		t.Fatal("some members have links")
	}
	newcomer.phone.start()
	newcomer.phone.SetFollowFrom(1)
	settings := engine.Settings{Secret: secret(1), Invited: true}
	settings.Members = append(settings.Members, host.phone.addr)
	newcomer.phone.Join(w.now, settings, func(c *engine.Channel, err error) { newcomer.Channel = must(c, err) })
	w.within(10*time.Second, "the join", func() bool { return newcomer.Channel != nil && newcomer.Fleet() != nil && host.linked() })
	if w.run(time.Minute); host.linked() || newcomer.linked() {
		t.Errorf("a minute later the host has links: %v, and the newcomer: %v", host.linked(), newcomer.linked())
	}
}
