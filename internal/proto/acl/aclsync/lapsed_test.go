package aclsync_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/aclsync"
)

func TestRunsOfASecondGetPastPostsThatAVoidRedactHasErased(t *testing.T) {
	w, rogue := newWorld(t, 1), keyOf(9)
	grant := record.Draft{Kind: record.Grant, Subject: wire.KeyOf(rogue), Role: record.Moderator}.Sign(channel, owner)
	redact := record.Draft{Kind: record.Redact, Under: grant.ID}
	var backlog []*wire.Bundle
	for i := range 2000 {
		whole := wire.Draft{Under: invite.ID.Ref(), Payload: []byte{byte(i), byte(i >> 8)}}.Sign(channel, keyOf(0))
		backlog = append(backlog, whole.Erase(channel, func(*wire.Message) bool { return true }))
		redact.List = append(redact.List, whole.ID.Hash)
	}
	w.give(0, grant, redact.Sign(channel, rogue), record.Draft{Kind: record.Lower, Subject: grant.Subject, Role: record.Writer}.Sign(channel, owner))
	config := w.members[0].exchange.Config
	config.StoreAwaited = func(redacts []record.ID) { config.Awaited = redacts }
	for run := range 10 {
		exchange, logged := aclsync.New(config), 0
		for i, b := range backlog {
			if exchange.Accepts(w.now, b, nil) && logged == i {
				logged++
			}
		}
		if run == 0 && logged > 0 {
			t.Error("no whole copy was waited for")
		}
		backlog, w.now = backlog[logged:], w.now.Add(time.Second)
	}
	if len(backlog) > 0 {
		t.Errorf("%d posts are still refused", len(backlog))
	}
}
