package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestModeration(t *testing.T) {
	t.Parallel()
	open := Found(t)
	c, ownerKey := serve(t, open.Node), strings.Repeat("5a", 32)
	c.want(400, "POST /v1/channels", `{"owner_key": ""}`)
	equal(t, c.want(403, "GET "+pathOf(open)+"/members", "")["code"], "not_allowed")
	created := c.want(201, "POST /v1/channels", fmt.Sprintf(`{"owner_key": %q}`, ownerKey))
	equal(t, created["role"], "moderator")
	path := fmt.Sprint("/v1/channels/", created["id"])
	c.want(403, "POST "+path+"/invites", `{"role": "moderator"}`)
	invite := c.want(201, "POST "+path+"/invites", `{"role": "writer"}`)
	bob := Join(t, Must(skein.ParseInvite(invite["invite"].(string))))
	member, next := fmt.Sprint("PUT ", path, "/members/", bob.Node.Key()), c.follow(path+"/stream")
	bob.Say("one", "two")
	first, second := next().data, next().data
	equal(t, len(c.want(200, "GET "+path+"/members", "")["members"].([]any)), 2)

	c.want(204, fmt.Sprint("POST ", path, "/invites/", invite["key"], "/revoke"), "{}")
	c.want(404, fmt.Sprint("POST ", path, "/invites/", bob.Node.Key(), "/revoke"), "{}")
	equal(t, len(c.want(200, "GET "+path+"/invites", "")["invites"].([]any)), 1)
	next()
	equal(t, serve(t, bob.Node).want(403, "GET "+path+"/invite", "")["code"], "not_allowed")
	c.want(204, "POST "+path+"/redactions", fmt.Sprintf(`{"posts": [%q]}`, first["post"]))
	equal(t, fmt.Sprint(next().data["change"]), fmt.Sprint(object{"keys": []any{}, "posts": []any{first["post"]}}))

	c.want(400, member, "{}")
	c.want(403, member, `{"role": "moderator"}`)
	c.want(204, member, fmt.Sprintf(`{"role": "moderator", "owner_key": %q}`, ownerKey))
	c.want(204, member, fmt.Sprintf(`{"role": "reader", "owner_key": %q, "drop": [%q]}`, ownerKey, second["post"]))
	change := next()
	equal(t, fmt.Sprint(change.data["change"].(object)["keys"]), fmt.Sprint([]any{bob.Node.Key()}))
	equal(t, len(c.want(200, "GET "+path+"/messages?after="+change.id, "")["messages"].([]any)), 0)
	verdicts := c.want(200, "POST "+path+"/verdicts", fmt.Sprintf(`{"messages": [{"post": %q, "author": %q, "under": %q}]}`, second["post"], second["author"], second["under"]))
	equal(t, fmt.Sprint(verdicts["verdicts"]), "[map[erased:false unknown:false void:true]]")
	page := c.want(200, "GET "+path+"/messages", "")["messages"].([]any)
	equal(t, fmt.Sprint(len(page), page[0].(object)["erased"], page[1].(object)["void"], page[0].(object)["payload"], page[1].(object)["payload"]), "5 true true")
	equal(t, len(c.want(200, "GET "+path+"/messages?before=end", "")["messages"].([]any)), 2)

	Eventually(t, "the mute", func() bool { return bob.Status().Role == skein.Reader })
	equal(t, serve(t, bob.Node).want(403, "POST "+path+"/messages", "three")["code"], "not_allowed")
	bob.Stop()
	Eventually(t, "the link's end", func() bool { return c.want(200, "GET "+path, "")["synced"] == false })
	equal(t, c.want(409, member, `{"role": "none"}`)["code"], "partial")
	c.want(204, member, `{"role": "none", "keep": []}`)
	equal(t, fmt.Sprint(c.want(200, "GET "+path+"/members?banned=true", "")["members"]), fmt.Sprintf("[map[key:%v role:none]]", bob.Node.Key()))
}

func TestAnAuthorGetsItsVoidMessageAndItsInvitesRole(t *testing.T) {
	t.Parallel()
	ctx, mod := Context(t), FoundOwned(t)
	bob := Join(t, mod.Invite())
	c, path, id := serve(t, bob.Node), pathOf(bob), bob.Say("draft")
	Check(mod.Admin().SetRole(ctx, bob.Node.Key(), skein.Reader, skein.Drop(mod.Hear(1)[0].Post), skein.Keep()))
	Eventually(t, "the mute", func() bool { return bob.State(id) == skein.Void })
	void := c.want(200, fmt.Sprint("GET ", path, "/messages/", id), "")
	equal(t, fmt.Sprint(void["state"], " ", void["payload"], void["void_text"]), "void ZHJhZnQ=")
	equal(t, c.want(200, "GET "+path+"/invite", "")["role"], "writer")
}

func TestBodiesThatWouldBeMisreadAreRefused(t *testing.T) {
	t.Parallel()
	mod := FoundOwned(t)
	mod.Say("hello")
	c, path, m := serve(t, mod.Node), pathOf(mod), mod.Hear(1)[0]
	c.want(400, "POST "+path+"/verdicts", "{}")
	c.want(400, "POST "+path+"/verdicts", fmt.Sprintf(`{"messages": [{"post": "%v", "author": "%v"}]}`, m.Post, m.Author))
	c.want(400, "DELETE "+path, `{"discard": true}`)
}
